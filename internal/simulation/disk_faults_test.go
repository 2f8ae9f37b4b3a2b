package simulation

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func (h *host) getWipeEffect() effect {
	if h.role == keeperRole {
		return stateLost | keysLost
	}
	return stateLost
}

func (h *host) wipeDisk(downtime time.Duration) {
	h.stop(downtime, false)
	h.replaceDisk(diskImage{}, h.getWipeEffect())
}

// replaceDisk changes the disk of a stopped host.
func (h *host) replaceDisk(image diskImage, effect effect) {
	h.simulator.writeLog(h.name, "disk is replaced by %v", image.listNames(""))
	h.disk.image = image
	h.addInterval(effect, h.simulator.now, h.downUntil)
}

// partLogDirectory holds the files that a keeper stores beside its round keys.
const partLogDirectory = nodetest.PartLogDirectory + "/"

func isInKeyDirectory(name string) bool {
	return isKeyFile(name) || strings.HasPrefix(name, partLogDirectory) || strings.HasPrefix(name, nodetest.EscrowKeyDirectory) || name == nodetest.EscrowStateName
}

// revertState restores an earlier or empty state directory. The round keys and part logs stay or are deleted, and never come back.
func (h *host) revertState() {
	s := h.simulator
	d := h.disk
	h.stop(s.drawOutage(), s.drawChance(0.5))
	restored := diskImage{}
	effect := stateReverted
	if len(d.history) > 0 && s.drawChance(0.85) {
		restored = maps.Clone(d.history[len(d.history)-1-s.random.IntN(min(len(d.history), drawElement(s, []int{3, 10, 100})))])
	}
	maps.DeleteFunc(restored, func(name string, _ file) bool { return isInKeyDirectory(name) })
	if h.role == keeperRole && s.drawChance(0.3) {
		effect |= keysLost
	} else {
		for name, content := range d.image {
			if isInKeyDirectory(name) {
				restored[name] = content
			}
		}
	}
	h.replaceDisk(restored, effect)
}

// corruptFile restarts the host at once, or after the running process has had time to find the file.
func (h *host) corruptFile() {
	s := h.simulator
	d := h.disk
	if len(d.image) == 0 {
		return
	}
	name := drawElement(s, d.image.listNames(""))
	effect := stateReverted
	if content := slices.Clone(d.image[name]); len(content) > 0 {
		content[s.random.IntN(len(content))] = nil
		d.setFile(name, content)
	}
	if strings.HasPrefix(name, keyDirectory) {
		effect |= keysLost
	}
	s.writeLog(h.name, "file %s is corrupt", name)
	delay, downtime := drawElement(s, []time.Duration{0, s.drawOutage()}), s.drawOutage()
	h.addInterval(effect, s.now, s.now+delay+downtime)
	s.runFaultStep(delay, func() {
		h.stop(downtime, false)
		h.addInterval(effect, s.now, h.downUntil)
	})
}

// destroy is final where the collector keeps its majority. Otherwise an empty machine takes the address later.
func (h *host) destroy() {
	s := h.simulator
	downtime := s.drawDuration(time.Second, 2*s.schedule.RoundDuration)
	if s.profile.keepsMajorities && h.collector.replicatedAt == -never {
		downtime = never
	}
	h.powerOff(downtime)
	h.replaceDisk(diskImage{}, h.getWipeEffect())
}

// replace gives the slot to an empty machine at a new address. The predecessor is destroyed, or keeps running. One of the
// addresses in the network file always stays.
func (h *host) replace() {
	s := h.simulator
	c := h.collector
	if len(c.nodes) == 1 || c.nodes[h.slot] != h || c.membershipVersion > 0 && len(c.hosts) > len(c.nodes)+1 || h.slot == 0 && c.replicatedAt > -never {
		h.wipeDisk(s.drawOutage())
		return
	}
	h.addSuccessor()
	switch s.random.IntN(3) {
	case 0:
		h.powerOff(never)
		h.disk.image = diskImage{}
	case 1:
		h.isolate(s.drawOutage())
	}
}

func (h *host) addSuccessor() {
	s := h.simulator
	c := h.collector
	successor := s.addNode(c, h.slot, h.settings)
	c.nodes[h.slot] = successor
	s.writeLog(h.name, "is replaced by %s", successor.name)
	if c.role == keeperRole {
		// node replace installs the record at a sibling too, from which the third node's Replicator copies it.
		c.installMembership(c.nodes...)
	} else {
		c.installMembership(successor)
	}
	successor.wipeDisk(s.drawDuration(0, 3*time.Second))
}

// mustKeepState reports whether the host was the only node of a keeper that has grown, and that may not lose its state.
func (h *host) mustKeepState() bool {
	return h.slot == 0 && h.collector.replicatedAt > -never && !h.collector.mayLoseState
}
