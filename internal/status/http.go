package status

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// RegisterHandlers adds /healthz and /metrics to mux. Both may be public, so they give the kind of each problem
// but not its description, which can name local files.
func RegisterHandlers(mux *http.ServeMux, getReport func() *Report) {
	limits := newThrottle(getReport)
	mux.Handle("GET /healthz", limits.createHandler("text/plain; charset=utf-8", func(response http.ResponseWriter, report *Report) {
		if len(report.Problems) == 0 {
			fmt.Fprintln(response, "ok")
			return
		}
		response.WriteHeader(http.StatusServiceUnavailable)
		for _, problem := range report.Problems {
			fmt.Fprintln(response, problem.Kind)
		}
	}))
	mux.Handle("GET /metrics", limits.createHandler("text/plain; version=0.0.4; charset=utf-8", func(response http.ResponseWriter, report *Report) {
		report.WriteMetrics(response)
	}))
}

var processStartTime = time.Now()

// labelEscaper quotes a label value that an operator has chosen. The others are ASCII identifiers, for which %q suffices.
var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// gauge writes one metric family in the Prometheus text format.
type gauge struct {
	output io.Writer
	name   string
}

func declareGauge(output io.Writer, name, help string) gauge {
	fmt.Fprintf(output, "# HELP kalcount_%s %s\n# TYPE kalcount_%[1]s gauge\n", name, help)
	return gauge{output, "kalcount_" + name}
}

func (g gauge) writeValue(value int64) { fmt.Fprintf(g.output, "%s %d\n", g.name, value) }

func (g gauge) writeSample(value int, labelFormat string, labelValues ...any) {
	fmt.Fprintf(g.output, "%s{%s} %d\n", g.name, fmt.Sprintf(labelFormat, labelValues...), value)
}

// WriteMetrics writes the report in the Prometheus text format. It has no process or Go runtime metrics: on a
// relay, CPU time and allocations would reveal the number of events.
func (r *Report) WriteMetrics(output io.Writer) {
	declareGauge(output, "node_info", "Role and version of the node.").writeSample(1, "role=%q,version=%q", r.Role, r.Version)
	declareGauge(output, "start_timestamp_seconds", "Start of this run of the node.").writeValue(processStartTime.Unix())

	problemCounts := map[node.ProblemKind]int{}
	for _, kind := range node.ProblemKinds {
		problemCounts[kind] = 0
	}
	for _, problem := range r.Problems {
		problemCounts[problem.Kind]++
	}
	problems := declareGauge(output, "problems", "Conditions that put a round at risk; kalcount status describes them.")
	for _, kind := range slices.Sorted(maps.Keys(problemCounts)) {
		problems.writeSample(problemCounts[kind], "kind=%q", kind)
	}

	declareGauge(output, "corrupt_logs", "Logs from which this run has removed corrupt records.").writeValue(r.CorruptLogCount)

	rounds := declareGauge(output, "open_round_start_timestamp_seconds", "Start of each round that has no outcome yet.")
	for _, round := range r.Rounds {
		if id, err := protocol.ParseRoundID(round.ID); err == nil {
			rounds.writeSample(int(id), "round=%q,state=%q", round.ID, round.State)
		}
	}
	if r.Role != config.Relay {
		r.writeRelayCounts(output)
		r.writeNodeCounts(output)
	}
	if r.History != nil {
		r.History.writeMetrics(output)
	}
}

func (r *Report) writeRelayCounts(output io.Writer) {
	writeCounts := func(family gauge, round node.RoundProgress, counts node.RoleProgress, extraLabel string) {
		// An unknown count has no sample, because an alert would take it for 0.
		if counts.ListedCount == 0 {
			return
		}
		writeCount := func(set string, count int) {
			family.writeSample(count, "%sround=%q,set=%q,state=%q", extraLabel, round.ID, set, round.State)
		}
		writeCount("listed", counts.ListedCount)
		writeCount("required", counts.RequiredCount)
		writeCount("enrolled", counts.EnrolledCount)
		if r.Role == config.Tally {
			writeCount("reported", counts.ReportedCount)
		}
	}
	relays := declareGauge(output, "open_round_relays", "Relays that are listed, required, enrolled or have reported in a round that has no outcome yet.")
	for _, round := range r.Rounds {
		writeCounts(relays, round, node.RoleProgress{
			ListedCount: round.ListedCount, RequiredCount: round.RequiredCount, EnrolledCount: round.EnrolledCount, ReportedCount: round.ReportedCount,
		}, "")
	}
	byRole := declareGauge(output, "open_round_role_relays", "The counts of kalcount_open_round_relays for each role with a threshold, at the tally.")
	for _, round := range r.Rounds {
		for _, counts := range round.Roles {
			writeCounts(byRole, round, counts, fmt.Sprintf("relay_role=%q,", counts.Role))
		}
	}
}

func (r *Report) writeNodeCounts(output io.Writer) {
	info := declareGauge(output, "collector_info", "Network and public key of this node's collector.")
	info.writeSample(1, `network="%s",public_key="%s"`, labelEscaper.Replace(r.Network), r.PublicKey)
	counts := declareGauge(output, "collector_nodes", "Nodes of each collector that are listed, and that answer this node.")
	isWritten := map[string]bool{}
	for _, nodes := range r.Nodes {
		// While a collector is re-keyed, two keys have its name.
		name := nodes.Name
		if isWritten[name] {
			name = fmt.Sprintf("%s (%.12s)", name, nodes.PublicKey)
		}
		isWritten[name] = true
		writeCount := func(set string, count int) {
			counts.writeSample(count, `collector="%s",own="%t",set=%q`, labelEscaper.Replace(name), nodes.IsOwn, set)
		}
		writeCount("listed", len(nodes.Addresses))
		writeCount("reachable", len(nodes.Addresses)-len(nodes.Unreachable))
	}
}

func (h *History) writeMetrics(output io.Writer) {
	rounds := declareGauge(output, "rounds", "Rounds in the ledger by state.")
	for _, state := range slices.Sorted(maps.Keys(h.RoundCounts)) {
		rounds.writeSample(h.RoundCounts[state], "state=%q", state)
	}
	getEnd := func(round *Round) int64 {
		if round == nil {
			return 0
		}
		return round.End.Unix()
	}
	declareGauge(output, "latest_closed_round_end_timestamp_seconds",
		"End of the latest round that is published, aborted or unconfirmed; 0 if there is none.").writeValue(getEnd(h.LatestClosed))
	declareGauge(output, "latest_published_round_end_timestamp_seconds",
		"End of the latest published round; 0 if there is none.").writeValue(getEnd(h.LatestPublished))
}
