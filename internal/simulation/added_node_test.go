package simulation

import (
	"errors"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// The seed cuts off an added node 6 ms after its first start, and stops a sibling just before its return.
func TestAddedNodeThatIsCutOffAtItsFirstStartObtainsItsShare(t *testing.T) {
	var violation error
	if s := checkSeed(t, 22002170, fakeDefects{}); strings.Contains(s.violation, "round 20s is not published") {
		violation = errors.New(s.violation)
	} else if s.violation != "" {
		t.Fatal(s.violation)
	}
	knownissue.ExpectFailure(t, "added-node-misses-its-share", violation)
}
