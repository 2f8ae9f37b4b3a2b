package wire

import "testing"

func TestOnlyAnAllowedCongestionControlMayBeSelected(t *testing.T) {
	for name, expected := range map[string]bool{"reno": true, "none-such": false} {
		if actual := maySelectCongestionControl(name); actual != expected {
			t.Errorf("maySelectCongestionControl(%q) is %t, expected %t", name, actual, expected)
		}
	}
}
