package simulation

import (
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
)

// unsyncedWriteCount is the number of writes that a crash loses on a disk that skips fsync.
const unsyncedWriteCount = 4

type role int

const (
	relayRole role = iota
	keeperRole
	tallyRole
)

// host is a machine. It outlives its processes.
type host struct {
	simulator *simulator
	name      string
	role      role
	key       identity.PrivateKey
	settings  *node.Settings
	disk      *disk
	// process is nil while the host is down.
	process *process
	// clockOffset is the error of the wall clock. revertedTime is the time that reverts have taken off both clocks.
	clockOffset, revertedTime time.Duration
	downUntil, pausedUntil    time.Duration
	// unresponsiveUntil is the time until which the machine is off, and does not even refuse connections.
	unresponsiveUntil time.Duration
	// prefersDuplicate routes the host's calls to the duplicate of the tally, while there is one.
	prefersDuplicate bool

	// These fields are set on a collector's node.
	collector   *collector
	slot        int
	address     string
	isDuplicate bool
	// files is used only by commandsProfile, and is then the source of settings.
	files installedFiles

	// These fields are set on a relay. An element of daemons is nil between two runs.
	identity *relayIdentity
	daemons  []*daemon
	// areDaemonsRetired keeps daemons from starting again.
	areDaemonsRetired bool
	// revertedUntil is the time of the latest revert to a memory snapshot.
	revertedUntil time.Duration
	// followers is empty unless the daemons write logs. It and runFiles are indexed like daemons.
	followers []*sender
	runFiles  map[int]string
	frames    map[framePosition]*frame
	// bootCount is the number of the machine's reboots. rawOffset is the raw clock minus the unslewed monotonic clock.
	bootCount int
	// hasStartedInBoot is set once a process has run in the present boot, which began at bootedAt.
	hasStartedInBoot bool
	bootedAt         time.Duration
	rawOffset        time.Duration
	// clockStepSum is the part of clockOffset that steps have caused.
	clockStepSum   time.Duration
	clockStepTimes []time.Duration
	// slewedTime is what slews have added to the wall and monotonic clocks.
	slewedTime time.Duration
}

func (s *simulator) addHost(name string, role role, key identity.PrivateKey, settings *node.Settings) *host {
	h := &host{
		simulator: s, name: name, role: role, key: key, settings: settings, disk: newDisk(),
		clockOffset: s.drawDuration(-maxClockSkew, maxClockSkew), pausedUntil: s.now, downUntil: s.now, unresponsiveUntil: s.now, revertedUntil: s.now,
		rawOffset: never,
	}
	s.hosts = append(s.hosts, h)
	return h
}

func (h *host) readClock() time.Time { return firstStart.Add(h.simulator.now + h.clockOffset) }

func (h *host) readMonotonicClock() time.Duration { return h.simulator.now - h.revertedTime }

func (h *host) readRawClock() time.Duration {
	return h.readMonotonicClock() - h.slewedTime + h.rawOffset
}

func (h *host) getBootID() string { return fmt.Sprint(h.name, "/", h.bootCount) }

func (h *host) start() {
	s := h.simulator
	if h.process != nil || s.now < h.downUntil {
		return
	}
	s.writeLog(h.name, "starts")
	p := newProcess(h)
	h.process = p
	h.pausedUntil, h.hasStartedInBoot = s.now, true
	p.execute(func() {
		hasControlPlane := s.operators != nil && h.role != relayRole
		if hasControlPlane {
			h.reloadSettings(len(h.collector.nodes) > 1)
		}
		p.startRole()
		if hasControlPlane {
			p.startReplication()
		}
		p.step()
	})
}

// stop ends the host's process, if it has one, and starts another after downtime.
func (h *host) stop(downtime time.Duration, isClean bool) {
	s := h.simulator
	p := h.process
	isClean = isClean && s.now >= h.pausedUntil
	if isClean && p != nil && p.relay != nil {
		p.execute(func() { isClean = p.relay.Shutdown() == nil })
		for _, c := range p.connections {
			c.flush()
		}
	}
	if downtime < never {
		h.downUntil = max(h.downUntil, s.now+downtime)
	} else {
		h.downUntil = never
	}
	s.writeLog(h.name, "stops, clean: %t", isClean)
	h.addInterval(unavailable, s.now, h.downUntil)
	s.runAt(h.downUntil, h.start)
	if h.process == nil {
		return
	}
	h.process = nil
	for _, c := range p.served {
		c.fail(h)
	}
	for _, c := range p.connections {
		c.close()
	}
	if count := len(h.disk.history); !isClean && s.defects.skipsFsync && count > 0 {
		h.disk.image = h.disk.history[max(count-unsyncedWriteCount, 0)]
	}
	if !isClean && h.role == relayRole {
		h.addInterval(stateLost, s.now, s.now)
	}
}

// powerOff is a crash that peers notice only by timeouts.
func (h *host) powerOff(downtime time.Duration) {
	h.unresponsiveUntil = max(h.unresponsiveUntil, h.simulator.now+downtime)
	h.stop(downtime, false)
}

func (h *host) pause(duration time.Duration) {
	s := h.simulator
	s.writeLog(h.name, "is paused")
	h.pausedUntil = max(h.pausedUntil, s.now+duration)
	h.addInterval(unavailable, s.now, h.pausedUntil)
	if h.role == relayRole {
		h.addInterval(paused, s.now, h.pausedUntil)
	}
}
