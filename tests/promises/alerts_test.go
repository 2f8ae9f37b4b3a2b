package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const alertRulesFile = "../../packaging/prometheus/alerts.yml"

var metricSample = regexp.MustCompile(`(?m)^(\w+)(?:\{(.*)\})? (\S+)$`)

// listAlertScenarios returns scenarios with the alerts that must fire if their final state lasts for an hour.
func listAlertScenarios() []scenario {
	expectAlerts := func(s scenario, names ...string) scenario {
		s.name = "alerts_" + s.name
		s.checksAlerts = true
		s.expectedAlerts = names
		return s
	}
	oneRound, twoRounds := []expectation{published}, []expectation{published, noResult}
	return []scenario{
		expectAlerts(newReplicatedScenario("after_a_replacement", oneRound, failEachCollector(3, 0, replaceElsewhere, 7))),
		expectAlerts(newReplicatedScenario("of_destroyed_nodes", oneRound, failEachCollector(3, 0, record.Wipe, permanent)), "KalcountRedundancyLost"),
		// Prometheus still reaches these nodes.
		expectAlerts(newReplicatedScenario("of_partitioned_nodes", oneRound, failEachCollector(3, 0, record.Partition, permanent)), "KalcountRedundancyLost"),
		expectAlerts(newReplicatedScenario("of_a_lost_majority", twoRounds, failNodes(36, "keeper-1", record.Kill, permanent, 0, 2)),
			"KalcountRedundancyLost", "KalcountCollectorDown", "KalcountRoundAtRisk", "KalcountRoundNotPublished"),
		expectAlerts(newScenario("of_a_lost_keeper", twoRounds, fault{36, "keeper-1", record.Kill, permanent}),
			"KalcountNodeDown", "KalcountRoundAtRisk", "KalcountRoundNotPublished"),
	}
}

// scrapeMetrics returns the samples of all collectors' nodes by series, as Prometheus labels them.
func (r *run) scrapeMetrics() map[string]string {
	samples := map[string]string{}
	for _, node := range r.network.ListCollectors() {
		body, err := api.FetchBytes(node.URL + record.MetricsPath)
		labels := fmt.Sprintf(`job="kalcount",instance=%q`, node.Name)
		samples["up{"+labels+"}"] = map[bool]string{true: "1", false: "0"}[err == nil]
		for _, match := range metricSample.FindAllStringSubmatch(string(body), -1) {
			samples[match[1]+"{"+strings.TrimSuffix(labels+","+match[2], ",")+"}"] = match[3]
		}
	}
	return samples
}

// checkAlerts evaluates the shipped rules with promtool on one minute of initialSamples and one hour of the current ones.
// Apart from the expected alerts, only warnings may fire, and none if no alert is expected.
func (r *run) checkAlerts(initialSamples map[string]string) {
	finalSamples := r.scrapeMetrics()
	var inputs, expected []map[string]any
	for series, value := range initialSamples {
		if _, isCurrent := finalSamples[series]; !isCurrent {
			inputs = append(inputs, map[string]any{"series": series, "values": value + " stale"})
		}
	}
	for series, value := range finalSamples {
		inputs = append(inputs, map[string]any{"series": series, "values": cmp.Or(initialSamples[series], "_") + " " + value + "x60"})
	}
	selector := `ALERTS{alertstate="firing"}`
	if names := r.scenario.expectedAlerts; len(names) > 0 {
		selector = fmt.Sprintf(`ALERTS{alertstate="firing",severity="critical"} or ALERTS{alertstate="firing",alertname=~%q}`, strings.Join(names, "|"))
	}
	for _, name := range r.scenario.expectedAlerts {
		expected = append(expected, map[string]any{"labels": fmt.Sprintf("{alertname=%q}", name), "value": 1})
	}
	rulesFile, err := filepath.Abs(alertRulesFile)
	requireNoError(r.t, err)
	// JSON is YAML.
	content, err := json.Marshal(map[string]any{"rule_files": []string{rulesFile}, "tests": []any{map[string]any{
		"interval": "1m", "input_series": inputs,
		"promql_expr_test": []any{map[string]any{"expr": "group by (alertname) (" + selector + ")", "eval_time": "1h", "exp_samples": expected}},
	}}})
	requireNoError(r.t, err)
	testFile := filepath.Join(r.network.Directory, "alerts_test.yml")
	requireNoError(r.t, os.WriteFile(testFile, content, 0o600))
	if output, err := exec.Command("promtool", "test", "rules", testFile).CombinedOutput(); err != nil {
		r.writer.AppendFailure("alerts", "promtool test rules %s: %v: %s", testFile, err, output)
	}
}
