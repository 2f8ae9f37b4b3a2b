package sourcehost

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/failpoint"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// goodbyeTimeout bounds the clean stop of a source.
const goodbyeTimeout = 5 * time.Second

// source is the event source of one relay. Faults act on its client and its connection, so that the relay sees
// what it would see of a failing daemon while the record of sent events survives.
type source struct {
	host        *host
	relayIndex  int
	socketPath  string
	link        failpoint.Link
	clockOffset atomic.Int64
	// faultMutex serializes faults, which may wait for the relay and must not delay the other sources' events.
	faultMutex sync.Mutex
	active     []*workload.Fault

	mutex    sync.Mutex
	client   *client.Client // nil while the source is down
	isPaused bool
	// latestRound is the latest round that had begun before a step, by the clock and in truth. The source has finished the earlier ones.
	latestRound protocol.RoundID
	// downSince is the time from which a daemon without a client has had unseen traffic, or zero.
	downSince     time.Time
	replayer      *replayer // nil unless a replay fault selects the source
	segments      []record.Segment
	displacements []record.Displacement
	line          []byte
}

func newSource(h *host, relayIndex int, socketPath string, downSince time.Time) *source {
	return &source{host: h, relayIndex: relayIndex, socketPath: socketPath, downSince: downSince}
}

func (s *source) readWallClock() time.Time {
	return time.Now().Add(time.Duration(s.clockOffset.Load()))
}

// updateLatestRound precedes each step of the source's clock. For a step of the machine's, it runs once per slot.
func (s *source) updateLatestRound() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latestRound = max(s.latestRound, s.findRound(min(s.readWallClock().Unix(), truetime.Now().Unix())))
}

// open starts a new run of the source.
func (s *source) open() {
	s.mutex.Lock()
	s.recordDowntime()
	s.downSince = time.Time{}
	s.mutex.Unlock()
	var history *replayer
	if plan := s.host.plan; slices.ContainsFunc(plan.RelayFaults[s.relayIndex], func(index int) bool { return plan.Faults[index].Action == workload.Replay }) {
		history = newReplayer()
	}
	opened, err := client.Open(s.socketPath, client.Options{
		Now: s.readWallClock,
		Dial: func(ctx context.Context, path string) (net.Conn, error) {
			connection, err := s.link.Dial(ctx, func() (net.Conn, error) { return unixsocket.Dial(ctx, path) })
			if err == nil && history != nil {
				connection = history.wrapConnection(connection)
			}
			return connection, err
		},
	})
	if err != nil {
		panic(err) // Only invalid options fail.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.client, s.replayer = opened, history
}

// sendEvents handles one second of traffic: the events [start, end) of a round. A paused daemon handles none.
func (s *source) sendEvents(round int, start, end uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client == nil || s.isPaused || start == end {
		return
	}
	earliest := s.findRound(truetime.Now().Unix())
	var filed protocol.RoundID
	for index := start; index < end; index++ {
		event := s.host.model.Generate(s.relayIndex, round, index)
		s.line = event.AppendJSON(s.line[:0])
		tick, err := s.client.Send(s.line)
		// An event that the client discards or refuses happened: a relay that reports without it is wrong.
		if err != nil && !errors.Is(err, client.ErrDiscarded) {
			tick = truetime.Now().Unix()
		}
		if s.replayer != nil {
			s.replayer.addEvent(tick, s.line)
		}
		if filed = s.findRound(tick); filed < s.latestRound {
			filed = 0 // The event is no part of a finished round, and is missing from its own.
		}
		if last := len(s.segments) - 1; last >= 0 && s.segments[last].Round == round && s.segments[last].End == index && s.segments[last].Filed == filed {
			s.segments[last].End++
		} else {
			s.segments = append(s.segments, record.Segment{Relay: s.relayIndex, Round: round, Start: index, End: index + 1, Filed: filed})
		}
	}
	if actual := s.findRound(truetime.Now().Unix()); filed < earliest || filed > actual {
		s.addDisplacement(actual, filed, time.Second)
	}
}

func (s *source) findRound(unixSeconds int64) protocol.RoundID {
	return protocol.RoundID(unixSeconds - unixSeconds%int64(s.host.plan.RoundDuration.Duration/time.Second))
}

func (s *source) addDisplacement(actual, filed protocol.RoundID, duration time.Duration) {
	if last := len(s.displacements) - 1; last < 0 || s.displacements[last].Actual != actual || s.displacements[last].Filed != filed {
		s.displacements = append(s.displacements, record.Displacement{Relay: s.relayIndex, Actual: actual, Filed: filed})
	}
	s.displacements[len(s.displacements)-1].Duration += duration
}

// recordDowntime records the time without a client so far. The traffic has continued unseen, as with a daemon that has restarted
// with a wrong socket path. The caller holds s.mutex.
func (s *source) recordDowntime() {
	for now := truetime.Now(); !s.downSince.IsZero() && s.downSince.Before(now); {
		round := s.findRound(s.downSince.Unix())
		roundEnd := round.Time().Add(s.host.plan.RoundDuration.Duration)
		duration := min(roundEnd.Sub(s.downSince), now.Sub(s.downSince))
		s.addDisplacement(round, 0, duration)
		s.downSince = s.downSince.Add(duration)
	}
}

// moveRecord moves the segments and displacements so far to observations.
func (s *source) moveRecord(observations *record.Observations) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordDowntime()
	observations.Add(&record.Observations{Segments: s.segments, Displacements: s.displacements})
	s.segments, s.displacements = nil, nil
}

func (s *source) getReplayer() *replayer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replayer
}

func (s *source) beginFault(fault *workload.Fault) {
	s.faultMutex.Lock()
	defer s.faultMutex.Unlock()
	s.active = append(s.active, fault)
	s.applyFaults()
}

func (s *source) endFault(fault *workload.Fault) {
	s.faultMutex.Lock()
	defer s.faultMutex.Unlock()
	s.active = slices.DeleteFunc(s.active, func(other *workload.Fault) bool { return other == fault })
	s.applyFaults()
}

// applyFaults puts the source in the state that its active faults imply.
func (s *source) applyFaults() {
	isActive := map[workload.Action]bool{}
	var clockOffset time.Duration
	for _, fault := range s.active {
		isActive[fault.Action] = true
		clockOffset += fault.Amount.Duration
	}
	s.updateLatestRound()
	s.clockOffset.Store(int64(clockOffset))
	// A killed source gets no goodbye through, because its link is down before it closes.
	s.link.SetPartitioned(isActive[workload.Kill] || isActive[workload.Pause] || isActive[workload.Partition])
	isDown := isActive[workload.Kill] || isActive[workload.Stop]

	s.mutex.Lock()
	running := s.client
	s.isPaused = isActive[workload.Pause]
	if isDown && running != nil {
		s.client, s.downSince = nil, truetime.Now()
	}
	s.mutex.Unlock()
	switch {
	case isDown && running != nil:
		ctx, cancel := context.WithTimeout(context.Background(), goodbyeTimeout)
		defer cancel()
		if isActive[workload.Kill] {
			cancel()
		}
		_ = running.Close(ctx) // The oracle judges the outcome by the result.
	case !isDown && running == nil:
		s.open()
	}
}
