package coverage

import "cmp"

// Schedule is what a round's descriptor says about its time.
type Schedule struct {
	Start, End int64
	// Allowance is max_source_gap. Margin is further downtime that is tolerated.
	Allowance, Margin int64
	// MaxStaleTime is the longest time for which a node of the tally can state a time that precedes a pause of its machine, without
	// saying that it may be stale.
	MaxStaleTime int64
	// Intervals has the lengths of those into which the relay's statistics divide the round.
	Intervals []int64
}

func (s Schedule) getDuration() int64 { return s.End - s.Start }

// computeOverlap returns the part of the time between two collectors' times that is in the round. It is negative if there is none.
func (s Schedule) computeOverlap(from, until int64) int64 {
	return min(until, s.End) - max(from, s.Start)
}

// Round is the progress of the sources in one round. It is saved and discarded only together with the round's vector.
type Round struct {
	Schedule `cbor:"-"`
	// Sources has an element for each declared NAME@KEY.
	Sources map[string]*sourceProgress `cbor:"sources"`
	// HasHeartbeat is set once a valid heartbeat is dated in the round.
	HasHeartbeat bool `cbor:"has_heartbeat"`
	// UnenteredRuns has the source of each run with such a heartbeat that no cursor of this round or a later one has entered.
	UnenteredRuns map[string]string `cbor:"unentered_runs"`
	// Failure is the first problem that no later input can undo.
	Failure *Problem `cbor:"failure"`
	// Origin is the start of a run of the relay that does not know all earlier runs. One of those may have reported the previous
	// round with another cut, unless a reading shows that Origin precedes this round. It is then set to nil.
	Origin *Instant `cbor:"origin"`
	// Reference is the last reading before the round, or else the first. LatestReading is the time of the latest.
	Reference     *anchor `cbor:"reference"`
	LatestReading int64   `cbor:"latest_reading"`
	// EndReference is the last reading before the round's end, and EndedBy the arrival of the next.
	EndReference *anchor  `cbor:"end_reference,omitempty"`
	EndedBy      *Instant `cbor:"ended_by,omitempty"`
	// HasEnded is set once a reading and the wall clock have both shown the end.
	HasEnded bool `cbor:"has_ended"`
	// Opening is the first instant at which a batch could have committed.
	Opening *anchor `cbor:"opening,omitempty"`
	// SustainedPeak is the highest lower bound that readings in the round have agreed on for MaxStaleTime.
	SustainedPeak *anchor `cbor:"sustained_peak,omitempty"`
	// HasBatch is set once a batch has committed. The relay restores it from its batch IDs.
	HasBatch bool `cbor:"-"`
	// SlowReadingsAreFinal is set once the relay has repeatedly asked for the time after the end. Until then, a faster answer is expected.
	SlowReadingsAreFinal bool `cbor:"-"`
	// Stalled is the time of a round without sources in which the relay's machine may have been reverted.
	Stalled int64 `cbor:"stalled,omitempty"`
	// HasStarted is set once a reading has shown the round's start.
	HasStarted bool `cbor:"has_started"`
}

// cut is the heartbeat at which a source passes a boundary. Without one, Rejection says why the latest candidate was none.
// With one, it is set if a later reading has refuted that heartbeat.
type cut struct {
	Heartbeat Heartbeat `cbor:"heartbeat"`
	Anchor    anchor    `cbor:"anchor"`
	Rejection *Problem  `cbor:"rejection"`
}

// sequenceRange is the heartbeats of one run that a cursor has passed.
type sequenceRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last int64
}

type sourceProgress struct {
	StartCut cut `cbor:"start_cut"`
	EndCut   cut `cbor:"end_cut"`
	// Cursor is the heartbeat up to which every frame since StartCut has been added.
	Cursor Heartbeat                `cbor:"cursor"`
	Runs   map[string]sequenceRange `cbor:"runs"`
	// Covered is the uptime within the added frames, the last of which ends at LastFrameEnd.
	Covered      int64    `cbor:"covered"`
	LastFrameEnd *Instant `cbor:"last_frame_end"`
	// LastFrameDuration is the uptime of that frame.
	LastFrameDuration int64 `cbor:"last_frame_duration"`
	// Break describes the first heartbeat beyond Cursor that has not followed it.
	Break *Problem `cbor:"break"`
}

func (s *sourceProgress) isComplete() bool { return s.Cursor.isSameAs(s.EndCut.Heartbeat) }

func (s *sourceProgress) hasPassed(h Heartbeat) bool {
	passed, isEntered := s.Runs[h.Run]
	return isEntered && passed.First <= h.Sequence && h.Sequence <= passed.Last
}

// NewRound returns a round that needs the given sources, each as NAME@KEY.
func NewRound(sources []string) *Round {
	round := &Round{Sources: map[string]*sourceProgress{}, UnenteredRuns: map[string]string{}}
	for _, source := range sources {
		round.Sources[source] = &sourceProgress{Runs: map[string]sequenceRange{}}
	}
	return round
}

// Fail records a problem that costs the round whatever follows.
func (r *Round) Fail(problem *Problem) { r.Failure = cmp.Or(r.Failure, problem) }

// HasRun reports whether the source's cursor has entered run.
func (r *Round) HasRun(source, run string) (isEntered bool) {
	if progress := r.Sources[source]; progress != nil {
		_, isEntered = progress.Runs[run]
	}
	return isEntered
}

// GetFirstSequence returns the first heartbeat of run that the source's cursor has passed. The round must have that source.
func (r *Round) GetFirstSequence(source, run string) int64 { return r.Sources[source].Runs[run].First }

// ListCursors returns the cursor of each source that has passed the round's start, in no particular order.
func (r *Round) ListCursors() (cursors []Heartbeat) {
	for _, source := range r.Sources {
		if source.Cursor.exists() {
			cursors = append(cursors, source.Cursor)
		}
	}
	return cursors
}

// AwaitsSource reports whether the round needs further heartbeats of source.
func (r *Round) AwaitsSource(source string) bool {
	return r.Sources[source] != nil && !r.Sources[source].isComplete()
}

// IsComplete reports whether every cursor is at its ending cut.
func (r *Round) IsComplete() bool {
	for _, source := range r.Sources {
		if !source.isComplete() {
			return false
		}
	}
	return true
}

// findCut returns nil unless boundary is one of the round's, and the round needs source.
func (r *Round) findCut(source string, boundary int64) *cut {
	switch progress := r.Sources[source]; {
	case progress == nil:
	case boundary == r.Start:
		return &progress.StartCut
	case boundary == r.End:
		return &progress.EndCut
	}
	return nil
}

func (r *Round) shareCuts(other *Round) {
	for source := range r.Sources {
		for _, boundary := range []int64{r.Start, r.End} {
			if own, shared := r.findCut(source, boundary), other.findCut(source, boundary); shared != nil && !own.Heartbeat.exists() {
				*own = *shared
			}
		}
	}
}

// recordRun takes h for evidence of a producer in the round.
func (r *Round) recordRun(h Heartbeat, isEntered bool) {
	r.HasHeartbeat = true
	switch {
	case r.Sources[h.Source] == nil:
		r.Fail(newUnknownSourceProblem(h))
	case isEntered:
	case len(r.UnenteredRuns) >= maxRunCount:
		r.Fail(newRunLimitProblem(h))
	default:
		r.UnenteredRuns[h.Run] = h.Source
	}
}

// recordBreak notes a heartbeat that the cursor has not reached. It only informs the operator: missing frames may still arrive.
// A repeated heartbeat from before the first cut is none, although a clock that was ahead can have dated it in the round.
func (r *Round) recordBreak(h Heartbeat) {
	if !r.AwaitsSource(h.Source) {
		return
	}
	source := r.Sources[h.Source]
	firstCut := source.StartCut.Heartbeat
	precedesRound := firstCut.exists() && h.Instant.Boot == firstCut.Instant.Boot && h.Instant.Uptime < firstCut.Instant.Uptime
	if source.Break == nil && !source.hasPassed(h) && !precedesRound {
		source.Break = newBreakProblem(source.Cursor, h)
	}
}
