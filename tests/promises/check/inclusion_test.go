package check

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

func TestLateCollectorExemptsRelayOnlyIfTallyWaitsLessThanSettleTime(t *testing.T) {
	const expirySeconds = 2000
	for _, test := range []struct {
		graceSeconds, secondsBeforeExpiry int
		expected                          bool
	}{
		{10, 10, false}, {10, 9, true},
		{40, 20, false}, {40, 15, false}, {40, 14, true},
		{600, 35, false}, {600, 34, true},
	} {
		r := round{id: getRoundID(0), end: getTime(20), deadline: getTime(20 + test.graceSeconds), expiry: getTime(expirySeconds)}
		c := &checker{
			Record: &record.Record{Setup: &record.Setup{}}, collectors: []string{"tally"},
			partyFaults: faultList{newFault("tally", record.Kill, 17, expirySeconds-test.secondsBeforeExpiry)},
			grace:       time.Duration(test.graceSeconds) * time.Second, settle: 5 * time.Second,
			totals:       map[string]*api.Totals{r.id: {Excluded: []api.Exclusion{{Relay: "relay-7", Reason: "no_report"}}}},
			firstResults: map[string]record.Result{r.id: {Time: r.expiry}},
		}
		if actual := c.isExcludedByLateCollector("relay-7", r); actual != test.expected {
			t.Errorf("%+v: isExcludedByLateCollector returned %t", test, actual)
		}
	}
}

// The round expires in second 50, and the tally stops waiting in second 45.
func TestLateKeeperExemptsRelayOnlyIfItsSealCouldNotBeHeld(t *testing.T) {
	for name, test := range map[string]struct {
		fault        record.Fault
		resultSecond int
		expected     bool
	}{
		"back 2 s before the limit": {newFault("keeper-0", record.Kill, 17, 43), 45, true},
		"back 3 s before the limit": {newFault("keeper-0", record.Kill, 17, 42), 45, false},
		"result before the limit":   {newFault("keeper-0", record.Kill, 17, 43), 44, false},
		"down only after the seal":  {newFault("keeper-0", record.Kill, 26, 43), 45, false},
		"wrong clock":               {newFault("keeper-0", record.WrongClock, 17, 43), 45, false},
	} {
		r := round{id: getRoundID(0), end: getTime(20), deadline: getTime(30), expiry: getTime(50)}
		c := &checker{
			Record: &record.Record{Setup: &record.Setup{}}, collectors: []string{"tally", "keeper-0"}, partyFaults: faultList{test.fault},
			grace: 10 * time.Second, settle: 5 * time.Second,
			totals:       map[string]*api.Totals{r.id: {Excluded: []api.Exclusion{{Relay: "relay-7", Reason: "no_report"}}}},
			firstResults: map[string]record.Result{r.id: {Time: getTime(test.resultSecond)}},
		}
		if actual := c.isExcludedByLateCollector("relay-7", r); actual != test.expected {
			t.Errorf("%s: isExcludedByLateCollector returned %t", name, actual)
		}
	}
}
