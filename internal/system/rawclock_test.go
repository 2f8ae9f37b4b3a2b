package system

import "testing"

func TestClockIDDiffersBetweenTimeNamespaces(t *testing.T) {
	for offsets, expected := range map[string]string{
		"": "boot",
		"monotonic           0         0\nboottime           7         0\n": "boot",
		"monotonic      -86400       500\nboottime           0         0\n": "boot#-86400,500",
	} {
		if actual := formatClockID("boot", offsets); actual != expected {
			t.Errorf("the offsets %q give the ID %q, expected %q", offsets, actual, expected)
		}
	}
}
