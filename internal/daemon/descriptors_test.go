package daemon

import "testing"

func TestEveryListenerHasAShareOfTheOpenFileLimit(t *testing.T) {
	for _, test := range []struct {
		openFileLimit      int
		hasMetricsListener bool
		expected           descriptorBudget
	}{
		{64, false, descriptorBudget{reserved: 32, http: 8, handshakes: 8, relays: 16}},
		{64, true, descriptorBudget{reserved: 32, metrics: 2, http: 8, handshakes: 8, relays: 14}},
		{1024, true, descriptorBudget{reserved: 256, metrics: 16, http: 128, handshakes: 128, relays: 496}},
		{20_000, false, descriptorBudget{reserved: 625, http: 512, handshakes: 1024, relays: 17_839}},
		{20_000, true, descriptorBudget{reserved: 625, metrics: 16, http: 512, handshakes: 1024, relays: 17_823}},
	} {
		if budget := computeDescriptorBudget(test.openFileLimit, test.hasMetricsListener); budget != test.expected {
			t.Errorf("limit %d, metrics listener %t: budget is %+v, expected %+v", test.openFileLimit, test.hasMetricsListener, budget, test.expected)
		}
	}
}
