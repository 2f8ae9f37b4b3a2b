package tick

import "time"

// BatchState says what can still become of a batch that the relay has not confirmed.
type BatchState int

const (
	// BatchUnsent is a file of which nothing has been sent, so that a repetition can replace the attempt.
	BatchUnsent BatchState = iota
	// BatchRunning is a batch whose sender is alive.
	BatchRunning
	// BatchAbandoned is a batch whose sender has ended, and that no repetition can replace.
	BatchAbandoned
)

// BatchRecord is the file in the run directory that stands for a batch until the relay has confirmed it.
type BatchRecord struct {
	Name  string
	State BatchState
	// The events were due from StartedAt to EndedAt.
	StartedAt, EndedAt time.Time
	// Source is the ID of a running batch, or the one whose goodbye completes it. No source has that of a batch that has failed.
	Source string
}
