package audit

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// Recorder turns the shares that a collector's node computes into one Record per published round:
//
//	collect shares -> the round is published -> fetch the nonces -> store the group sums, and erase the shares
//
// No round waits for it, and none of its errors stops the node. It is safe for concurrent use.
type Recorder struct {
	env    *node.Environment
	ledger *ledger.Ledger

	// mutex guards the fields below, and the recordings.
	mutex      sync.Mutex
	recordings []*recording
	stored     []storedRecord
	// copying is the request for a sibling's record of a round without a recording.
	copying node.Retry
}

// recording is the volatile state of one round. Shares of single relays never reach a disk.
type recording struct {
	round *protocol.Round
	// projection is nil at a keeper, and until the first report.
	projection *projection.Projection
	shares     []protocol.AuditShare
	// indexes maps an enrollment to its index in shares.
	indexes map[codec.Digest]int
	// padKey decrypts a keeper's shares if the result has padProposal.
	padKey      []byte
	padProposal codec.Digest
	// deadline is the uptime at which the recording ends, or 0 until the ballot or the publication.
	deadline time.Duration
	// nextAttempt is an uptime. Only the running attempt uses published, nonces, pollCount and wasCutOff.
	nextAttempt            time.Duration
	isAttempting, isClosed bool
	published              *Round
	nonces                 []codec.Digest
	pollCount              int
	wasCutOff              bool
	lastError              error
}

// NewRecorder returns the recorder of the node that owns evidence.
func NewRecorder(evidence *ledger.Ledger) *Recorder {
	r := &Recorder{env: evidence.GetEnvironment(), ledger: evidence}
	r.stored = r.listStoredRecords()
	r.publishInventory()
	return r
}

// IsRecording reports whether this node computes shares in round.
func (r *Recorder) IsRecording(round *protocol.Round) bool {
	return round.Audit != nil && r.env.AuditRetainedRounds > 0 && round.Network.HasCollector(r.env.Key.Public())
}

func (r *Recorder) findRecording(id protocol.RoundID) *recording {
	if index := slices.IndexFunc(r.recordings, func(state *recording) bool { return state.round.ID == id }); index >= 0 {
		return r.recordings[index]
	}
	return nil
}

func (r *Recorder) getRecording(round *protocol.Round) *recording {
	state := r.findRecording(round.ID)
	if state == nil {
		state = &recording{round: round, indexes: map[codec.Digest]int{}}
		r.recordings = append(r.recordings, state)
	} else if state.round.Digest != round.Digest {
		// An enrollment names its descriptor, so the shares of another revision are merely unused.
		state.round = round
		state.projection = nil
	}
	return state
}

// ProjectReport returns the tally's share of a masked report, or nil unless IsRecording holds.
func (r *Recorder) ProjectReport(round *protocol.Round, masked vector.Vector) (words []uint64) {
	if !r.IsRecording(round) {
		return nil
	}
	r.mutex.Lock()
	state := r.getRecording(round)
	if state.projection == nil {
		state.projection = projection.New(round.DeriveProjection(r.env.Key))
	}
	expanded := state.projection
	r.mutex.Unlock()
	confine.Run(func() { words = expanded.ComputeShare(masked) })
	return words
}

// AddShare takes over the tally's share of a report that is in the sum, or a keeper's encrypted share of an enrollment.
// A share without words is ignored.
func (r *Recorder) AddShare(round *protocol.Round, share protocol.AuditShare) {
	if len(share.Words) > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.getRecording(round).addShare(share)
	}
}

func (s *recording) addShare(share protocol.AuditShare) {
	if _, isKnown := s.indexes[share.Enrollment]; isKnown || s.isClosed {
		confine.Erase(share.Words)
		return
	}
	s.indexes[share.Enrollment] = len(s.shares)
	s.shares = append(s.shares, share)
}

// UnlockShares takes over the key of a keeper's shares when it casts its ballot for proposal. Both are erased within one
// report_grace.
func (r *Recorder) UnlockShares(round *protocol.Round, proposal codec.Digest, padKey []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.getRecording(round)
	confine.Erase(state.padKey)
	state.padKey = padKey
	state.padProposal = proposal
	state.startDeadline(r.env.GetUptime())
}

func (s *recording) startDeadline(uptime time.Duration) {
	if s.deadline == 0 {
		s.deadline = uptime + s.round.Measurement.Schedule.ReportGrace
		s.nextAttempt = 0
	}
}

func (s *recording) eraseShares() {
	for _, share := range s.shares {
		confine.Erase(share.Words)
	}
	confine.Erase(s.padKey)
	s.shares = nil
	s.indexes = nil
	s.isClosed = true
}

// Step does what is due.
func (r *Recorder) Step(alarm *node.Alarm) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range r.ledger.ListOpen() {
		if entry.Round != nil && r.IsRecording(entry.Round) && alarm.Now.Before(entry.Times.GetExpiryTime()) {
			r.getRecording(entry.Round)
		}
	}
	r.recordings = slices.DeleteFunc(r.recordings, func(state *recording) bool {
		if r.stepRecording(state, alarm) {
			return false
		}
		if !state.isClosed && state.deadline > 0 {
			r.env.Logger.Warn("this node stores no audit record: it was not complete within report_grace", "round", state.round.ID, "error", state.lastError)
		}
		state.eraseShares()
		// The messages between the tally's nodes have held copies.
		r.env.Go(confine.EraseGarbage)
		return true
	})
	now := r.ledger.ReadConfirmedTime()
	r.eraseExpiredRecords(now, alarm)
	r.copyMissingRecord(now, alarm)
}

// stepRecording reports whether the recording continues.
func (r *Recorder) stepRecording(state *recording, alarm *node.Alarm) bool {
	entry := r.ledger.Get(state.round.ID)
	uptime := r.env.GetUptime()
	pollUptime := func(deadline time.Duration) bool { return alarm.PollDeadline(alarm.Now.Add(deadline - uptime)) }
	hasExpired := func(times protocol.Times) bool {
		alarm.ScheduleStep(times.GetExpiryTime())
		// The shares expire with the round key. No node can compute them again, so a clock that is ahead must not erase them.
		return r.ledger.ReadKeyTime(2 * r.ledger.GetTiming().SyncTimeout).HasPassed(times.GetExpiryTime())
	}
	switch {
	case state.isClosed || entry != nil && entry.IsAborted():
		return false
	case entry == nil:
		// The ledger drops the entry of a corrupt result while it fetches that again.
		return state.deadline > 0 && !pollUptime(state.deadline) || state.deadline == 0 && !hasExpired(state.round.Times)
	case entry.IsPublished():
		state.startDeadline(uptime)
	case hasExpired(entry.Times):
		return false
	}
	if state.deadline > 0 && pollUptime(state.deadline) {
		return false
	}
	// The tally's nodes copy each other's shares while the reports arrive, so that the audit survives the loss of one.
	copiesShares := r.isTally(state.round) && state.round.TallyNodeCount > 1 && alarm.PollDeadline(entry.Times.GetEndTime())
	needsShares := entry.IsPublished() || copiesShares
	if needsShares && !state.isAttempting && pollUptime(state.nextAttempt) {
		state.isAttempting = true
		r.env.Go(func() { r.runAttempt(state, entry) })
	}
	return true
}

func (r *Recorder) isTally(round *protocol.Round) bool {
	return round.Network.Tally.PublicKey == r.env.Key.Public()
}
