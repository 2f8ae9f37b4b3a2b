package simulation

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// The seed's tally node fails 25 ms after it has described the first round. A change of any role's messages can shift the schedule.
func TestRoundSurvivesFailureOfNodeThatHasJustDescribedIt(t *testing.T) {
	var violation error
	if s := runSchedule(t, runOptions{seed: 13_012_838}); s.violation != "" {
		violation = errors.New(s.violation)
	}
	knownissue.ExpectFailure(t, "unshared-descriptor-loses-round", violation)
}
