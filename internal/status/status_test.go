package status

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

func newTallyReport() *Report {
	closed := &Round{ID: "20270105T000000Z", End: time.Unix(1799193600, 0).UTC(), State: "aborted", Reason: "keeper-a lost its key"}
	return &Report{
		Role: config.Tally, PublicKey: configtest.NewKey(0).Public(), Version: "v1.0.0",
		Health: node.Health{
			Headline: "The tally is counting.",
			Problems: []node.Problem{{Kind: node.SettingsInvalid, Description: "/private/roster.csv:3: bad", Action: "correct it"}},
			Rounds:   []node.RoundProgress{{ID: "20270106T000000Z", State: "counting", ListedCount: 12, RequiredCount: 11, EnrolledCount: 10}},
			Nodes: []node.CollectorNodes{
				{Name: "tally", IsOwn: true, Addresses: []string{"t0:1", "t1:1", "t2:1"}, Unreachable: []string{"t2:1"}},
				{Name: "keeper \"é\"", Addresses: []string{"a0:1", "a1:1"}, Unreachable: []string{}},
			},
		},
		History: &History{RoundCounts: map[string]int{"aborted": 1}, LatestClosed: closed},
	}
}

func requestPath(report *Report, path string) *httptest.ResponseRecorder {
	mux := http.NewServeMux()
	response := httptest.NewRecorder()
	RegisterHandlers(mux, func() *Report { return report })
	mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestFetchDistinguishesStoppedSilentAndRunningNodes(t *testing.T) {
	cfg := configtest.NewNode(t, config.Tally, 0)
	fetchText := func() (*Report, string) {
		report, err := Fetch(t.Context(), cfg)
		assert.RequireNoError(t, err)
		var text strings.Builder
		assert.RequireNoError(t, report.WriteText(&text))
		return report, text.String()
	}
	_, text := fetchText()
	assert.ExpectText(t, text, "The tally is not running", "kalcount tally --config "+cfg.Path)

	assert.RequireNoError(t, os.Mkdir(cfg.StateDirectory, 0o700))
	listener, err := unixsocket.Listen(t.Context(), cfg.GetStatusSocket(), 0o600, -1)
	assert.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			connection.Close()
		}
		if connection, err := listener.Accept(); err == nil {
			Send(connection, newTallyReport())
		}
	}()
	_, text = fetchText()
	assert.ExpectText(t, text, "The tally does not respond")

	report, text := fetchText()
	if !reflect.DeepEqual(report, newTallyReport()) {
		t.Errorf("report is %+v, expected %+v", report, newTallyReport())
	}
	assert.ExpectText(t, text, "The tally is counting.\n", "Action: correct it", "keeper-a lost its key", "12 listed, 11 required, 10 enrolled, 0 reported",
		"Nodes of tally: 2 of 3 answer\n  Node 0 at t0:1: this node\n  Node 1 at t1:1: answers\n  Node 2 at t2:1: does not answer\n", "rounds use only node 0")
}

func TestHealthzGivesProblemKindsOnly(t *testing.T) {
	if response := requestPath(newTallyReport(), "/healthz"); response.Code != http.StatusServiceUnavailable || response.Body.String() != "settings_invalid\n" {
		t.Errorf("response is %d %q, expected 503 and the kind", response.Code, response.Body)
	}
	if response := requestPath(&Report{}, "/healthz"); response.Code != http.StatusOK {
		t.Errorf("status without problems is %d, expected 200", response.Code)
	}
}

func TestMetricsHaveTheSeriesThatAlertRulesUse(t *testing.T) {
	metrics := requestPath(newTallyReport(), "/metrics").Body.String()
	assert.ExpectText(t, metrics,
		`kalcount_problems{kind="settings_invalid"} 1`, `kalcount_problems{kind="no_descriptor"} 0`,
		`kalcount_open_round_relays{round="20270106T000000Z",set="enrolled",state="counting"} 10`,
		`kalcount_open_round_relays{round="20270106T000000Z",set="required",state="counting"} 11`,
		`kalcount_collector_nodes{collector="tally",own="true",set="reachable"} 2`, `kalcount_collector_nodes{collector="keeper \"é\"",own="false",set="listed"} 2`,
		"kalcount_latest_closed_round_end_timestamp_seconds 1799193600\n", "kalcount_latest_published_round_end_timestamp_seconds 0\n")
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	command := exec.CommandContext(t.Context(), "promtool", "check", "metrics")
	command.Stdin = strings.NewReader(metrics)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool check metrics: %v\n%s", err, output)
	}
}

func TestRelayMetricsAreOnlyThoseKnownToBeIndependentOfEvents(t *testing.T) {
	var families []string
	for line := range strings.Lines(requestPath(&Report{Role: config.Relay}, "/metrics").Body.String()) {
		if strings.HasPrefix(line, "# TYPE") {
			families = append(families, strings.Fields(line)[2])
		}
	}
	if expected := []string{"kalcount_node_info", "kalcount_start_timestamp_seconds", "kalcount_problems", "kalcount_corrupt_logs", "kalcount_open_round_start_timestamp_seconds"}; !reflect.DeepEqual(families, expected) {
		t.Errorf("metric families are %v, expected %v", families, expected)
	}
}

func TestUnconfirmedRoundIsListedOnce(t *testing.T) {
	const id = "20270106T000000Z"
	report := Report{Role: config.Tally, Version: "v1", History: &History{LatestClosed: &Round{ID: id, State: "unconfirmed"}}}
	report.Rounds = []node.RoundProgress{{ID: id, State: "unconfirmed"}}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil || strings.Count(text.String(), id) != 1 {
		t.Errorf("text is %q with error %v, expected one line for round %s", &text, err, id)
	}
}

func TestMetricsHaveEachKnownCountOnce(t *testing.T) {
	report := newTallyReport()
	report.Rounds = append(report.Rounds, node.RoundProgress{ID: "20270107T000000Z", State: "counting", Detail: "run by another tally"})
	report.Rounds[0].Roles = []node.RoleProgress{{Role: "exit", ListedCount: 10, RequiredCount: 6, EnrolledCount: 6}}
	rekeyed := report.Nodes[1]
	rekeyed.PublicKey[0]++
	report.Nodes = append(report.Nodes, rekeyed)
	metrics := requestPath(report, "/metrics").Body.String()
	isWritten := map[string]bool{}
	assert.ExpectText(t, metrics, `kalcount_open_round_role_relays{relay_role="exit",round="20270106T000000Z",set="enrolled",state="counting"} 6`)
	for line := range strings.Lines(metrics) {
		series := line[:strings.LastIndex(line, " ")]
		if isWritten[series] || strings.HasPrefix(line, `kalcount_open_round_relays{round="20270107T000000Z"`) {
			t.Errorf("%s is repeated, or has an unknown count", series)
		}
		isWritten[series] = true
	}
}

func TestEmptyListsAreEncodedAsArrays(t *testing.T) {
	text, err := json.Marshal(&Report{Role: config.Keeper})
	assert.RequireNoError(t, err)
	assert.ExpectText(t, string(text), `"problems":[]`, `"rounds":[]`)
}
