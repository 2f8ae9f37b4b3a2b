package measurement

import "fmt"

// maxUnestimatedUserBound is the user_bound at which 2^24 users take a total to 2^63.
const maxUnestimatedUserBound = 1 << 39

// CheckCounterRange fails if honest sources could plausibly wrap a 64-bit total, which no collector can detect.
// A statistic with a large user_bound must state its expected_total, which Validate limits to a ninth of 2^63.
//
// Validate does not include this check, because descriptors and approvals of earlier releases must stay valid.
func (m *Measurement) CheckCounterRange() error {
	for index := range m.Statistics {
		if s := &m.Statistics[index]; len(s.Sum) > 0 && s.UserBound >= maxUnestimatedUserBound && s.ExpectedTotal == "" {
			return fmt.Errorf("statistic %q: %d users at user_bound %d could overflow its 64-bit total; "+
				"set expected_total (at most %g), or sum a field with a larger unit", s.Name, (1<<63-1)/s.UserBound+1, s.UserBound, maxParameter)
		}
	}
	return nil
}
