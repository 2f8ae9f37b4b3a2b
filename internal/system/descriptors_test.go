package system

import "testing"

func TestEveryListenerHasAShareOfTheOpenFileLimit(t *testing.T) {
	for _, test := range []struct {
		openFileLimit      int
		hasMetricsListener bool
		expected           DescriptorBudget
	}{
		{64, false, DescriptorBudget{reserved: 32, HTTP: 8, Handshakes: 8, Relays: 16}},
		{64, true, DescriptorBudget{reserved: 32, Metrics: 2, HTTP: 8, Handshakes: 8, Relays: 14}},
		{1024, true, DescriptorBudget{reserved: 256, Metrics: 16, HTTP: 128, Handshakes: 128, Relays: 496}},
		{20_000, false, DescriptorBudget{reserved: 625, HTTP: 512, Handshakes: 1024, Relays: 17_839}},
		{20_000, true, DescriptorBudget{reserved: 625, Metrics: 16, HTTP: 512, Handshakes: 1024, Relays: 17_823}},
	} {
		if budget := computeDescriptorBudget(test.openFileLimit, test.hasMetricsListener); budget != test.expected {
			t.Errorf("limit %d, metrics listener %t: budget is %+v, expected %+v", test.openFileLimit, test.hasMetricsListener, budget, test.expected)
		}
	}
}
