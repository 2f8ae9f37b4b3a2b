package relay

import (
	"errors"

	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/vector"
)

// stage holds the unmasked counts of one frame or batch, until they are added to a round's masked vector or dropped.
type stage struct {
	session *Session
	// round and classifier are nil while the events are dropped.
	round      *roundState
	classifier *event.Classifier
	// counts holds the increments, and the sketch bits that have been touched. Without a round it is zero.
	counts vector.Vector
	// counters and touched are the parts of counts.
	counters, touched []uint64
	// sequence is that of the heartbeat before the events.
	sequence, lineIndex int64
	// second is the events' second of the round, or event.Undated. lacksDate is set if a statistic has needed it in that case.
	second    int
	lacksDate bool
	// warn is nil unless the source has asked for warnings. warned holds the causes of those since the latest erase.
	warn   func(cause string)
	warned map[string]bool
}

// prepareCounting reports whether events can be staged for round, which may be nil. It creates the vector if that is still missing.
func (r *Relay) prepareCounting(round *roundState) bool {
	if round == nil || round.Phase == described && r.createVector(round, maskedVector{}) != nil || !round.Phase.isCounting() || round.awaitsTable() {
		return false
	}
	if round.classifier == nil {
		r.compileClassifier(round)
	}
	return true
}

// open makes an erased stage count for a round for which prepareCounting has succeeded.
func (s *stage) open(round *roundState, second int) {
	s.second = second
	s.round = round
	s.classifier = round.classifier
	if shape := round.GetShape(round.Roles); !s.counts.IsAllocated() || !s.counts.GetShape().Equal(shape) {
		s.counts = vector.New(shape)
		s.counters = s.counts.GetCounters()
		s.touched = s.counts.GetSketch()
	}
}

func (s *stage) countLine(line []byte) {
	if s.classifier == nil {
		return
	}
	if err := s.classifier.CountEventAt(line, s.second, s.counters, s.touched, s.warn); err != nil {
		s.lacksDate = s.lacksDate || errors.Is(err, event.ErrUndated)
		s.session.appendOutput(func(output []byte) []byte {
			return stream.AppendEventError(output, stream.EventError{Sequence: s.sequence, Line: s.lineIndex, Cause: err.Error()})
		})
	}
	s.lineIndex++
}

func (s *stage) enableWarnings() {
	s.warned = map[string]bool{}
	s.warn = func(cause string) {
		if !s.warned[cause] {
			s.warned[cause] = true
			s.session.appendOutput(func(output []byte) []byte {
				return stream.AppendWarning(output, stream.Warning{Sequence: s.sequence, Line: s.lineIndex, Cause: cause})
			})
		}
	}
}

// addToRound needs the relay's mutex. It does the same work for an empty stage as for a full one.
func (s *stage) addToRound() {
	if s.round != nil && s.round.Phase.isCounting() {
		sketch.Randomize(s.touched)
		s.counts.SetChecksums()
		s.round.masked.Add(s.counts)
	}
}

func (s *stage) erase() {
	if s.round != nil {
		s.counts.Clear()
	}
	clear(s.warned)
	s.round = nil
	s.classifier = nil
	s.lineIndex = 0
	s.lacksDate = false
}
