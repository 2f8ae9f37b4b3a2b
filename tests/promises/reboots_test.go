package promises

import (
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// reboot stops a relay's only daemon and the relay, and powerLoss kills them. Both start again with a new boot ID and uptime.
const reboot, powerLoss record.Action = "reboot", "power_loss"

var rebootScenarios = []scenario{
	newScenario("machines_reboot", []expectation{expectExcluded(2, 3), expectExcluded(3), published},
		// Within the allowance: inside a round, in an enroll window, and with a wrong clock at first.
		fault{4, "relay-1", reboot, 1}, fault{33, "relay-1", reboot, 1},
		fault{24, "relay-4", reboot, 1}, fault{24.5, "relay-4", "clock_3h_behind", 4},
		fault{4, "relay-2", reboot, 7},
		// A crash of the relay alone would keep the second round.
		fault{13, "relay-3", powerLoss, 0.5},
	),
}

func (f fault) needsClockBinary() bool {
	return clockOffsets[f.action] != 0 || f.action == reboot || f.action == powerLoss
}

// powerOff applies action, record.Stop or record.Kill, to a relay whose daemon has ended. Its undo starts both in a new boot.
func (r *run) powerOff(index int, action record.Action) (undo func() error, err error) {
	relay := r.network.Relays[index]
	entry := record.Fault{Node: relay.Name, Action: action, Begin: time.Now()}
	if action == record.Kill {
		relay.Kill()
	} else {
		err = relay.Stop()
	}
	return func() error {
		relay.StartBoot()
		err := startNode(relay)
		r.sources[index] = r.startSource(index, relay.GetEventSocket())
		entry.End = time.Now()
		r.writer.Append(record.Record{Faults: []record.Fault{entry}})
		return err
	}, err
}
