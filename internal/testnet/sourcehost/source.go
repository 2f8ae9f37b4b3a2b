package sourcehost

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/failpoint"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// closeTimeout bounds the clean stop of a source.
const closeTimeout = 5 * time.Second

// source is the event source of one relay. Faults act on its client and its connection, so that the relay sees
// what it would see of a failing daemon while the record of sent events survives.
type source struct {
	host        *host
	relayIndex  int
	socketPath  string
	link        failpoint.Link
	frameFaults frameFaults
	clock       sourceClock
	// faultMutex serializes faults, which may wait for the relay and must not delay the other sources' events.
	faultMutex sync.Mutex
	active     []*workload.Fault

	mutex    sync.Mutex
	client   *client.Client // nil while the source is down
	isPaused bool
	// overlappingClient is a second run, during a duplicate fault. previousRunFile is the run file before client's run.
	overlappingClient *client.Client
	previousRunFile   []byte
	// downSince is the time from which a daemon without a client has had unseen traffic, or zero.
	downSince     time.Time
	segments      []record.Segment
	displacements []record.Displacement
	line          []byte
}

func newSource(h *host, relayIndex int, socketPath string, downSince time.Time) *source {
	return &source{host: h, relayIndex: relayIndex, socketPath: socketPath, downSince: downSince, clock: sourceClock{schedule: h.plan.GetSchedule()}}
}

func (s *source) getRunFile() string { return filepath.Join(s.socketPath+".sources", "daemon-1") }

// open starts a new run of the source.
func (s *source) open() {
	s.mutex.Lock()
	s.recordDowntime()
	s.downSince = time.Time{}
	s.mutex.Unlock()
	s.previousRunFile, _ = os.ReadFile(s.getRunFile()) // Without the file, the relay is excluded, which the oracle reports.
	opened := s.openClient()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.client = opened
}

func (s *source) openClient() *client.Client {
	opened, err := client.Open(s.socketPath, client.Options{
		Now: s.clock.readWallTime,
		Dial: func(ctx context.Context, path string) (net.Conn, error) {
			connection, err := s.link.Dial(ctx, func() (net.Conn, error) { return unixsocket.Dial(ctx, path) })
			// The wrapper keeps every frame, which a relay's fault does not need.
			targetsSource := func(faultIndex int) bool { return s.host.plan.Faults[faultIndex].Target == workload.Source }
			if err == nil && slices.ContainsFunc(s.host.plan.RelayFaults[s.relayIndex], targetsSource) {
				connection = s.frameFaults.wrapConnection(connection)
			}
			return connection, err
		},
	})
	if err != nil {
		panic(err) // Only invalid options fail.
	}
	return opened
}

func closeClient(running *client.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = running.Close(ctx) // The oracle judges the outcome by the result.
}

// sendEvents handles one second of traffic: the events [start, end) of a round. A paused daemon handles none.
func (s *source) sendEvents(round int, start, end uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client == nil || s.isPaused || start == end {
		return
	}
	earliest := s.clock.findRound(truetime.Now())
	var crossing record.Crossing
	for index := start; index < end; index++ {
		event := s.host.model.Generate(s.relayIndex, round, index)
		s.line = event.AppendJSON(s.line[:0])
		earlierCrossing := s.clock.getLatestCrossing()
		// An event that the client discards or refuses happened: a relay that reports without it is wrong.
		second, _ := s.client.Send(s.line)
		// The client's timer may have written a cut just after the event.
		if crossing = s.clock.getLatestCrossing(); second < int64(crossing.Filed) {
			crossing = earlierCrossing
		}
		if last := len(s.segments) - 1; last >= 0 && s.segments[last].Round == round && s.segments[last].End == index && s.segments[last].Crossing == crossing {
			s.segments[last].End++
		} else {
			s.segments = append(s.segments, record.Segment{Relay: s.relayIndex, Round: round, Start: index, End: index + 1, Crossing: crossing})
		}
	}
	// The call may have spanned a boundary of the true time.
	actual := s.clock.findRound(truetime.Now())
	if earliest <= crossing.Filed {
		actual = min(actual, crossing.Filed)
	}
	s.addDisplacement(actual, crossing, time.Second)
}

func (s *source) addDisplacement(actual protocol.RoundID, crossing record.Crossing, duration time.Duration) {
	if last := len(s.displacements) - 1; last < 0 || s.displacements[last].Actual != actual || s.displacements[last].Crossing != crossing {
		s.displacements = append(s.displacements, record.Displacement{Relay: s.relayIndex, Actual: actual, Crossing: crossing})
	}
	s.displacements[len(s.displacements)-1].Duration += duration
}

// recordDowntime records the time without a client so far. The traffic has continued unseen, as with a daemon that has restarted
// with a wrong socket path. The caller holds s.mutex.
func (s *source) recordDowntime() {
	for now := truetime.Now(); !s.downSince.IsZero() && s.downSince.Before(now); {
		round := s.clock.findRound(s.downSince)
		roundEnd := round.Time().Add(s.host.plan.RoundDuration.Duration)
		duration := min(roundEnd.Sub(s.downSince), now.Sub(s.downSince))
		s.addDisplacement(round, record.Crossing{}, duration)
		s.downSince = s.downSince.Add(duration)
	}
}

// moveRecord moves the segments and displacements so far to observations.
func (s *source) moveRecord(observations *record.Observations) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordDowntime()
	for _, crossing := range s.clock.takeRepeatedCrossings() {
		s.segments = append(s.segments, record.Segment{Relay: s.relayIndex, Crossing: crossing})
	}
	observations.Add(&record.Observations{Segments: s.segments, Displacements: s.displacements})
	s.segments = nil
	s.displacements = nil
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
	s.clock.offset.Store(int64(clockOffset))
	s.link.SetPartitioned(isActive[workload.Pause] || isActive[workload.Partition])
	s.frameFaults.isTearing.Store(isActive[workload.TearFrames])
	s.frameFaults.isDropping.Store(isActive[workload.DropFrames])
	s.setOverlapping(isActive[workload.Duplicate])
	isKilled := isActive[workload.Kill] || isActive[workload.Rollback]
	isDown := isKilled || isActive[workload.Stop]

	s.mutex.Lock()
	running := s.client
	s.isPaused = isActive[workload.Pause]
	if isDown && running != nil {
		s.client = nil
		s.downSince = truetime.Now()
	}
	s.mutex.Unlock()
	switch {
	case isKilled && running != nil:
		running.Abort()
		if isActive[workload.Rollback] {
			_ = os.WriteFile(s.getRunFile(), s.previousRunFile, 0o600) // After a failure, the fault is a kill.
		}
	case isDown && running != nil:
		closeClient(running)
	case !isDown && running == nil:
		s.open()
	}
}

// setOverlapping starts or ends a second run of the source, which has no events.
func (s *source) setOverlapping(isOverlapping bool) {
	switch {
	case isOverlapping && s.overlappingClient == nil:
		s.overlappingClient = s.openClient()
	case !isOverlapping && s.overlappingClient != nil:
		closeClient(s.overlappingClient)
		s.overlappingClient = nil
	}
}
