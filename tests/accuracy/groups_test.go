package accuracy

import (
	"maps"
	"math"
	"slices"
	"testing"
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
	trueCounts := map[string]float64{
		"by_country/": 12_000, "by_country/xa": 8000, "by_country/xb": 3000, "by_country/other": 1000,
		"by_transport/obfs4": 12_000, "by_transport/snowflake": 6000, "by_transport/other": 0,
	}
	countrySum, published := 0.0, n.waitForTotals(t, roundID).Distinct
	for _, distinct := range published {
		key := distinct.Statistic + "/" + distinct.Bin
		trueCount, isExpected := trueCounts[key]
		delete(trueCounts, key)
		isAccurate := math.Abs(distinct.Estimate-trueCount) <= maxZScore*distinct.StandardError && distinct.StandardError < 1000
		hasInterval := distinct.High != nil && math.Abs((*distinct.High-distinct.Low)/distinct.StandardError-2*1.96) < 0.2
		if !isExpected || !isAccurate || !hasInterval {
			t.Errorf("%s is %+v, expected %.0f with a standard error below 1,000 and its interval", key, distinct, trueCount)
		}
		if distinct.Statistic == "by_country" && distinct.Bin != "" {
			countrySum += distinct.Estimate
		}
	}
	if len(trueCounts) > 0 || math.Abs(countrySum-published[0].Estimate) > 2 {
		t.Errorf("the result lacks %q, or the countries' sum %.0f is not the first entry: %+v", slices.Sorted(maps.Keys(trueCounts)), countrySum, published)
	}
}
