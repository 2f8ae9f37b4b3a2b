package accuracy

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/tests/harness/api"
)

const groupedMeasurement = `[privacy]
epsilon = 0.3
delta = 1e-11
[[distinct]]
name = "by_country"
event = "visit"
field = "client"
epsilon = 4
expected_total = 12_000
group_by = "client"
match = "cidr"
classes = { xa = ["2001:db8:0::/48"], xb = ["2001:db8:1::/48"] }
expected_totals = { xa = 8000 }
[[distinct]]
name = "by_transport"
event = "visit"
field = "client"
epsilon = 4
expected_total = 18_000
group_by = "transport"
values = ["obfs4", "snowflake"]
`

// Every client uses obfs4 at one relay, and every second one also snowflake at another.
func TestGroupedCountsMatchTheirClients(t *testing.T) {
	n := startNetwork(t, groupedMeasurement, slices.Repeat([]string{"guard exit"}, 6))
	roundID := waitForNextRound()
	for country, clientCount := range []int{8000, 3000, 1000} {
		for client := range clientCount {
			for index, transport := range []string{"obfs4", "snowflake"}[:1+client%2] {
				n.relays[(client+index)%len(n.relays)].sendEvent(t, `{"type":"visit","client":"2001:db8:%d::%x","transport":%q}`, country, client, transport)
			}
		}
	}
	// Each deviation is the standard error at the true count. A declared one follows the estimate, which skews the ratio of error to
	// declared error. Together the checks fail falsely with a probability below 5e-7.
	expectations := map[string]struct{ count, deviation float64 }{
		"by_country/": {12_000, 203}, "by_country/xa": {8000, 158}, "by_country/xb": {3000, 119}, "by_country/other": {1000, 46},
		"by_transport/obfs4": {12_000, 550}, "by_transport/snowflake": {6000, 261}, "by_transport/other": {0, 43},
	}
	countrySum := 0.0
	published := n.waitForTotals(t, roundID).Distinct
	for _, distinct := range published {
		key := distinct.Statistic + "/" + distinct.Bin
		expected, isExpected := expectations[key]
		delete(expectations, key)
		isAccurate := math.Abs(distinct.Estimate-expected.count) <= maxZScore*expected.deviation
		isErrorDeclared := math.Abs(distinct.StandardError/expected.deviation-1) < 0.5
		if !isExpected || !isAccurate || !isErrorDeclared || !hasInterval(distinct, expected.count == 0) {
			t.Errorf("%s is %+v, expected %+v and a 95%% interval", key, distinct, expected)
		}
		if distinct.Statistic == "by_country" && distinct.Bin != "" {
			countrySum += distinct.Estimate
		}
	}
	if len(expectations) > 0 || math.Abs(countrySum-published[0].Estimate) > 2 {
		t.Errorf("the result lacks %q, or the countries' sum %.0f is not the first entry: %+v", slices.Sorted(maps.Keys(expectations)), countrySum, published)
	}
}

// hasInterval reports whether the interval of distinct contains its estimate and spans 2 * 1.96 standard errors. That of an empty group
// may be narrower: a negative estimate has the standard error of 0, but its bits have less variance.
func hasInterval(distinct api.Distinct, isEmpty bool) bool {
	if distinct.High == nil || distinct.Estimate <= distinct.Low || distinct.Estimate >= *distinct.High {
		return false
	}
	width := (*distinct.High - distinct.Low) / distinct.StandardError
	return math.Abs(width-2*1.96) < 0.2 || isEmpty && width > 1 && width < 2*1.96
}
