package probe

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	pollInterval = time.Second
	// downloadInterval limits repeated downloads of results while a collector's listing is unchanged.
	downloadInterval = 10 * time.Second
)

// Reader records what one collector serves.
type Reader struct {
	Collector   string
	URL         string
	Kalcount    string
	NetworkFile string
	// KeyDirectory is a keeper's round key directory, if the reader runs on its machine.
	KeyDirectory string
	Writer       *record.Writer

	lastListing   []api.Round
	lastDownload  time.Time
	recordedTotal map[string]bool
}

// Run polls the collector until ctx ends. It then makes the final read, which also runs `kalcount
// verify` and `kalcount results` on every published round.
func (r *Reader) Run(ctx context.Context) {
	r.recordedTotal = map[string]bool{}
	for ctx.Err() == nil {
		r.readCollector(false)
		select {
		case <-ctx.Done():
		case <-time.After(pollInterval):
		}
	}
	r.readCollector(true)
}

func (r *Reader) readCollector(isFinal bool) {
	r.scanKeys()
	rounds, err := api.FetchRounds(r.URL)
	if err == nil && (isFinal || !slices.Equal(rounds, r.lastListing)) {
		listing := record.Listing{Collector: r.Collector, Time: time.Now(), Final: isFinal, Rounds: rounds}
		r.Writer.Append(record.Record{Listings: []record.Listing{listing}})
		r.lastDownload = time.Time{}
	}
	r.lastListing = rounds
	if time.Since(r.lastDownload) < downloadInterval {
		return
	}
	r.lastDownload = time.Now()
	// Rounds in every state are requested, because only a published one may have a result.
	for _, round := range rounds {
		r.downloadResult(round.ID, isFinal)
	}
}

func (r *Reader) scanKeys() {
	scan := record.KeyScan{Keeper: r.Collector, Time: time.Now()}
	entries, err := os.ReadDir(r.KeyDirectory)
	if err != nil {
		return
	}
	for _, entry := range entries {
		scan.Files = append(scan.Files, entry.Name())
	}
	r.Writer.Append(record.Record{KeyScans: []record.KeyScan{scan}})
}

func (r *Reader) downloadResult(roundID string, isFinal bool) {
	prefix := r.URL + "/v1/rounds/" + roundID
	resultBytes, err := api.FetchBytes(prefix + "/result")
	if err != nil {
		return
	}
	totalsBytes, err := api.FetchBytes(prefix + "/totals.json")
	if err != nil {
		return
	}
	var totals api.Totals
	if err := json.Unmarshal(totalsBytes, &totals); err != nil {
		r.Writer.AppendFailure("exact", "%s/totals.json: %v", prefix, err)
		return
	}
	result := record.Result{
		Collector: r.Collector, Round: roundID, Time: time.Now(), Final: isFinal,
		Digest: fmt.Sprintf("%x", sha256.Sum256(resultBytes)), TotalsDigest: fmt.Sprintf("%x", sha256.Sum256(totalsBytes)),
	}
	if !r.recordedTotal[result.TotalsDigest] {
		r.recordedTotal[result.TotalsDigest], result.Totals = true, &totals
	}
	line := record.Record{Results: []record.Result{result}}
	if isFinal {
		verify, _ := r.runCommand(roundID, resultBytes, "verify", "/dev/stdin")
		results, output := r.runCommand(roundID, nil, "results", "--url", r.URL, "--round", roundID, "--format", "json")
		var printed api.Totals
		results.MatchesTotals = json.Unmarshal(output, &printed) == nil && reflect.DeepEqual(printed, totals)
		line.Commands = []record.Command{verify, results}
	}
	r.Writer.Append(line)
}

func (r *Reader) runCommand(roundID string, input []byte, name string, arguments ...string) (record.Command, []byte) {
	entry := record.Command{Name: name, Collector: r.Collector, Round: roundID}
	command := exec.Command(r.Kalcount, append([]string{name, "--network", r.NetworkFile}, arguments...)...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.Output()
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		entry.Error = fmt.Sprintf("%v: %s", err, exitError.Stderr)
	} else if err != nil {
		entry.Error = err.Error()
	}
	return entry, output
}
