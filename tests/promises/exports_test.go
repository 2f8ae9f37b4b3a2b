package promises

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// resultSuffix ends the name of a downloaded result.
const resultSuffix = ".result"

// auditsPerRound lets the checker compare the exports of different nodes.
const auditsPerRound = 2

var (
	publicKeyPattern  = regexp.MustCompile(`[0-9a-f]{64}`)
	erasedFilePattern = regexp.MustCompile(`round-keys/|checkpoint|audit/`)
)

// saveExports stores the backups, statuses and metrics of random nodes where the scanner reads them. A node with a fault may give none.
func (r *run) saveExports() error {
	nodes := r.network.ListNodes()
	for offset := 0.0; offset < float64(r.scenario.roundCount*roundSeconds); offset += 2 {
		r.sleepUntil(offset)
		node := nodes[rand.IntN(len(nodes))]
		if node.GetProcessID() == 0 {
			continue
		}
		prefix := r.getPath(fmt.Sprint("export-", offset, "-", node.Name))
		if _, err := node.RunCommand("backup", "--output", prefix+".tar.gz"); err == nil {
			r.checkBackup(prefix + ".tar.gz")
		}
		status, _ := node.RunCommand("status", "--format", "json")
		metrics, _ := api.FetchBytes(cmp.Or(node.URL, r.relayMetricsURLs[node.Name]) + record.MetricsPath)
		if err := harness.ReplaceFile(prefix+".txt", append(metrics, status...)); err != nil {
			return err
		}
	}
	return nil
}

// checkBackup checks that an archive has no file that must not outlive its erasure.
func (r *run) checkBackup(path string) {
	names, err := exec.Command("tar", "--list", "--file", path).Output()
	if erasedFilePattern.Match(names) || err != nil || !bytes.Contains(names, []byte("config.toml")) {
		r.writer.AppendFailure("erasure", "%s holds %q, expected config.toml and no round key, checkpoint or audit record (error: %v)", path, names, err)
	}
}

// exportRelayMetrics gives each relay a metrics_listen.
func (r *run) exportRelayMetrics() {
	r.relayMetricsURLs = map[string]string{}
	for _, relay := range r.network.Relays {
		address := r.network.AllocateAddress()
		requireNoError(r.t, relay.SetConfigValue("metrics_listen", address))
		r.relayMetricsURLs[relay.Name] = "http://" + address
	}
}

// auditRounds audits each round a settle time after its result.
func (r *run) auditRounds() error {
	for index := range r.scenario.roundCount {
		r.sleepUntil(float64((index+1)*roundSeconds + graceSeconds))
		roundID := api.FormatRoundID(r.setup.FirstRound.Add(r.scenario.scaleSeconds(float64(index * roundSeconds))))
		var result []byte
		if harness.WaitUntil(r.scenario.scaleSeconds(timeoutSeconds), "round "+roundID+" has a result", func() bool {
			return slices.ContainsFunc(r.network.ListCollectors(), func(node *harness.Node) bool {
				result, _ = api.FetchBytes(node.URL + "/v1/rounds/" + roundID + "/result")
				return len(result) > 0
			})
		}) != nil {
			continue
		}
		resultFile := r.getPath(roundID + resultSuffix)
		if err := harness.ReplaceFile(resultFile, result); err != nil {
			return err
		}
		time.Sleep(r.scenario.scaleSeconds(settleSeconds))
		for range auditsPerRound {
			audit := record.Audit{Round: roundID}
			if err := r.runAudit(&audit, resultFile); err != nil {
				audit.Error = err.Error()
			}
			audit.Time = time.Now()
			r.writer.Append(record.Record{Audits: []record.Audit{audit}})
		}
	}
	return nil
}

func (r *run) runAudit(audit *record.Audit, resultFile string) error {
	arguments := []string{"audit", "combine", "--format", "json", "--network", r.network.GetNetworkFile(), resultFile}
	var exportError error
	for _, collector := range collectorNames {
		nodes := r.network.FindNode(collector).Siblings
		node := nodes[rand.IntN(len(nodes))]
		path := r.getPath(fmt.Sprint("export-", rand.Uint64(), ".audit"))
		_, err := node.RunCommand("audit", "export", "--yes", "--round", audit.Round, "--statistic", fmt.Sprint(record.PooledPrefix, r.scenario.firstVersion), "--output", path)
		audit.Nodes = append(audit.Nodes, node.Name)
		arguments = append(arguments, path)
		exportError = errors.Join(exportError, err)
	}
	if exportError != nil {
		return exportError
	}
	output, err := r.network.Tally.NewCommand(arguments...).Output()
	var report struct {
		RelayCount   int `json:"relay_count"`
		OmittedCount int `json:"omitted_count"`
		Findings     []struct{ Verdict, Name string }
	}
	err = errors.Join(err, json.Unmarshal(output, &report), harness.ReplaceFile(resultFile+".json", output))
	audit.RelayCount, audit.OmittedCount = report.RelayCount, report.OmittedCount
	for _, finding := range report.Findings {
		if finding.Verdict == "named" {
			audit.Named = append(audit.Named, finding.Name)
		}
	}
	slices.Sort(audit.Named)
	return err
}
