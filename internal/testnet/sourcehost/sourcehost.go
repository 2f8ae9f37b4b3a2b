// Package sourcehost runs the event sources of a group of relays, in a process that outlives those relays. Each
// source is a client.Client on its relay's socket.
package sourcehost

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/traffic"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// slotCount is the number of instants per second at which sources send. Each source sends a second's events
	// at one of them, which costs it one write and spreads the load of all sources over the second.
	slotCount    = 10
	slotDuration = time.Second / slotCount
)

type host struct {
	plan      *workload.Plan
	model     *traffic.Model
	sources   []*source
	events    *control.Writer
	isEndless bool
	// recordMutex keeps the answer to Finish behind all records. resumeTime is zero, or the start of the traffic after an outage.
	recordMutex sync.Mutex
	resumeTime  time.Time
}

// Run serves the supervisor's commands until standard input ends.
func Run() error {
	h := &host{events: control.NewWriter(os.Stdout)}
	control.Receive(os.Stdin, func(command *control.Command) {
		go func() {
			answer := control.Event{ID: command.ID}
			if err := h.handleCommand(command, &answer); err != nil {
				fmt.Fprintln(os.Stderr, err)
				os.Exit(1)
			}
			h.events.Send(answer)
		}()
	})
	return nil
}

func (h *host) handleCommand(command *control.Command, answer *control.Event) error {
	switch {
	case command.Sources != nil:
		return h.openSources(command.Sources)
	case command.Round != 0:
		go h.generateTraffic(command.Round)
	case command.BeginFault != nil:
		h.forEachSelected(*command.BeginFault, (*source).beginFault)
	case command.EndFault != nil:
		h.forEachSelected(*command.EndFault, (*source).endFault)
	case command.Repeat != nil:
		go h.forEachSelected(command.Repeat.FaultIndex, func(s *source, _ *workload.Fault) {
			s.frameFaults.replayFrames(s.socketPath)
			h.events.Send(control.Event{Repeated: &control.Repetition{FaultIndex: command.Repeat.FaultIndex, Relay: s.relayIndex}})
		})
	case command.Sample:
		answer.Usage = control.MeasureUsage()
	case command.Finish:
		h.sendRecord()
	}
	return nil
}

func (h *host) sendRecord() {
	h.recordMutex.Lock()
	defer h.recordMutex.Unlock()
	var observations record.Observations
	for _, s := range h.sources {
		s.moveRecord(&observations)
	}
	h.events.SendObservations(observations)
}

// openSources returns once every relay has welcomed its source.
func (h *host) openSources(spec *control.SourceSpec) (err error) {
	h.plan, err = workload.Parse("workload", spec.Workload)
	if err != nil {
		return err
	}
	h.model = traffic.NewModel(h.plan)
	h.isEndless = spec.IsEndless
	if !spec.DownSince.IsZero() {
		h.resumeTime = truetime.Now()
	}
	var group sync.WaitGroup
	for position, relayIndex := range spec.RelayIndexes {
		s := newSource(h, relayIndex, spec.SocketPaths[position], spec.DownSince)
		h.sources = append(h.sources, s)
		group.Go(func() {
			for s.open(); !s.client.GetStatus().Connected; {
				time.Sleep(slotDuration)
			}
		})
	}
	group.Wait()
	return nil
}

func (h *host) forEachSelected(faultIndex int, apply func(*source, *workload.Fault)) {
	var group sync.WaitGroup
	for _, s := range h.sources {
		if slices.Contains(h.plan.RelayFaults[s.relayIndex], faultIndex) {
			group.Go(func() { apply(s, &h.plan.Faults[faultIndex]) })
		}
	}
	group.Wait()
}

// generateTraffic sends the events of every round at an even rate. After a delay it catches up, and events may then
// be filed under the next round, which the segments record.
func (h *host) generateTraffic(firstRound protocol.RoundID) {
	secondCount := int(h.plan.RoundDuration.Duration / time.Second)
	for slot := 0; h.isEndless || slot < h.plan.RoundCount*secondCount*slotCount; slot++ {
		slotTime := firstRound.Time().Add(time.Duration(slot) * slotDuration)
		if slotTime.Before(h.resumeTime) {
			continue
		}
		time.Sleep(slotTime.Sub(truetime.Now()))
		round := slot/slotCount/secondCount + 1
		second := uint64(slot / slotCount % secondCount)
		for position := slot % slotCount; position < len(h.sources); position += slotCount {
			s := h.sources[position]
			eventCount := h.model.CountEvents(s.relayIndex) + h.model.CountSurgeEvents(s.relayIndex, round)
			s.sendEvents(round, eventCount*second/uint64(secondCount), eventCount*(second+1)/uint64(secondCount))
		}
		// The record of a round precedes its reports, so that it outlives the machine whenever they do.
		if (slot+1)%(secondCount*slotCount) == 0 {
			h.sendRecord()
		}
	}
}
