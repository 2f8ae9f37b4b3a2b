package record

import "time"

// Roster is one version of the roster. It lists all relays but one, each with the roles guard and exit, so every version has the same thresholds.
type Roster struct {
	// Unlisted differs between the versions, and thus shows which one a result has used.
	Unlisted string   `json:"unlisted"`
	Bridges  []string `json:"bridges,omitempty"`
}

// CountListedRelays returns the number of relays in each roster.
func (s *Setup) CountListedRelays() int { return s.RelayCount - min(len(s.Rosters), 1) }

// FileKind is a kind of file that collectors approve.
type FileKind string

// The values of FileKind.
const (
	MeasurementFile FileKind = "measurement"
	RosterFile      FileKind = "roster"
)

// Approval is a collector's approval of a file, by a command or by following a signature. It can be in force
// from Begin on, and must be from End on. One that was withdrawn before the last collector's approval is not recorded.
type Approval struct {
	Collector string    `json:"collector"`
	Kind      FileKind  `json:"kind"`
	Version   int       `json:"version"`
	Begin     time.Time `json:"begin"`
	End       time.Time `json:"end"`
}

// Audit is `kalcount audit export` of the pooled statistic at one node of each collector, and `kalcount audit combine`.
type Audit struct {
	Round string    `json:"round"`
	Nodes []string  `json:"nodes"`
	Time  time.Time `json:"time"`
	Error string    `json:"error,omitempty"`
	// Named holds the relays with the verdict `named`.
	Named        []string `json:"named,omitempty"`
	RelayCount   int      `json:"relay_count"`
	OmittedCount int      `json:"omitted_count"`
}

// Sighting is a number in a file that is Multiple * PooledUnit, apart from noise.
type Sighting struct {
	File     string `json:"file"`
	Multiple int64  `json:"multiple"`
}
