package simulation

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// unsyncedWriteCount is the number of writes that a crash loses on a disk that skips fsync.
const unsyncedWriteCount = 4

// fault is a kind of fault. inject applies one now, on a host and for a duration that it draws.
type fault struct {
	name   string
	inject func(*world)
}

var faults = []fault{
	{"collector crash", func(w *world) { drawElement(w, w.collectors).stop(w.drawOutage(), false) }},
	{"crash of all collectors", (*world).crashAllCollectors},
	{"keeper gone past expiry", (*world).removeKeeper},
	{"collector crash at a write", func(w *world) { drawElement(w, w.collectors).disk.crashCountdown = 1 + w.random.IntN(8) }},
	{"collector storage error", func(w *world) { drawElement(w, w.collectors).disk.errorCountdown = 1 + w.random.IntN(3) }},
	{"collector pause", func(w *world) { drawElement(w, w.collectors).pause() }},
	{"collector clock step", func(w *world) { drawElement(w, w.collectors).stepClock() }},
	{"partition", (*world).partitionHosts},
	{"degraded network", (*world).degradeNetwork},
	{"tally disk loss", func(w *world) { w.collectors[0].damageDisk() }},
	{"keeper disk loss", func(w *world) { drawElement(w, w.diskLossKeepers).damageDisk() }},
	{"key worker loss", func(w *world) { drawElement(w, w.keepers).workerLossCount = 1 + w.random.IntN(5) }},
	{"second tally", (*world).startSecondTally},
	{"relay crash", func(w *world) { w.drawRelay().stop(w.drawOutage(), false) }},
	{"relay clean restart", func(w *world) { w.drawRelay().stop(w.drawOutage(), true) }},
	{"relay crash at a write", func(w *world) { w.drawRelay().disk.crashCountdown = 1 + w.random.IntN(3) }},
	{"relay storage error", func(w *world) { w.drawRelay().disk.errorCountdown = 1 + w.random.IntN(3) }},
	{"relay pause", func(w *world) { w.drawRelay().pause() }},
	{"relay clock step", func(w *world) { w.drawRelay().stepClock() }},
	{"relay disk loss", func(w *world) { w.drawRelay().damageDisk() }},
	{"relay resumed twice", (*world).resumeRelayTwice},
	{"relay disk is restored with a wrong clock", (*world).restoreSkippedCheckpoint},
	{"relay disk is replaced with a clock behind", (*world).replaceRelayAcrossStart},
	{"second relay", (*world).startSecondRelay},
	{"source kill", func(w *world) { w.restartSource((*source).kill) }},
	{"source clean restart", func(w *world) { w.restartSource((*source).sayGoodbye) }},
	{"source replay", (*world).replayTicks},
	{"source buffer loss", (*world).discardTicks},
	{"short source", (*world).startShortSource},
}

// planFaults draws a few kinds of fault, so that the same kinds meet often, and then the times of the faults.
func (w *world) planFaults() {
	roundCount := 1 + w.random.IntN(2)
	w.faultHorizon = time.Duration(roundCount)*w.schedule.RoundDuration + w.schedule.ReportGrace + time.Second
	selector := regexp.MustCompile(*faultNames)
	selected := slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool { return !selector.MatchString(kind.name) })
	kinds := make([]fault, 1+w.random.IntN(6))
	for index := range kinds {
		kinds[index] = drawElement(w, selected)
	}
	for range w.random.IntN(12) {
		kind := drawElement(w, kinds)
		dueAt := w.drawDuration(w.now+time.Second, w.faultHorizon)
		if w.drawChance(0.5) {
			// The protocol's steps follow these instants within milliseconds.
			boundary := time.Duration(w.random.IntN(roundCount+1)) * w.schedule.RoundDuration
			offset := drawElement(w, []time.Duration{-w.schedule.EnrollWindow, -w.schedule.EnrollWindow / 2, 0, w.schedule.ReportGrace, w.schedule.ReportGrace})
			dueAt = boundary + offset - w.collectors[0].clockOffset + w.drawDuration(-20*time.Millisecond, 150*time.Millisecond)
		}
		w.runAt(dueAt, func() {
			w.statistics["faults"]++
			w.statistics["fault: "+kind.name]++
			w.writeLog("world", "fault: %s", kind.name)
			kind.inject(w)
		})
	}
}

// drawRelay prefers the first relays, so that faults coincide on one.
func (w *world) drawRelay() *host {
	return w.relays[min(w.random.IntN(len(w.relays)), w.random.IntN(3))]
}

// computeNextExpiry returns the expiry of the earliest round whose report deadline has not long passed.
func (w *world) computeNextExpiry() time.Duration {
	end := max(w.now-w.schedule.ReportGrace-time.Second, 0).Truncate(w.schedule.RoundDuration) + w.schedule.RoundDuration
	return end + w.schedule.ReportGrace + w.schedule.PublishTimeout
}

// drawOutage sometimes returns the longest outage that a round must survive.
func (w *world) drawOutage() time.Duration {
	if w.drawChance(0.1) {
		return w.computeNextExpiry() - w.schedule.ReportGrace - 2*maxClockSkew - w.now
	}
	return w.drawDuration(0, drawElement(w, []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second, w.schedule.RoundDuration}))
}

func (w *world) crashAllCollectors() {
	outage := w.drawOutage()
	for _, h := range w.collectors {
		h.stop(w.drawDuration(outage/2, outage), false)
	}
}

func (w *world) removeKeeper() {
	drawElement(w, w.keepers).stop(w.computeNextExpiry()-w.now+w.drawDuration(-time.Second, 3*time.Second), false)
}

func (h *host) pause() {
	w := h.world
	h.pausedUntil = max(h.pausedUntil, w.now+w.drawOutage())
	w.addDisturbance(h, unavailable, w.now, h.pausedUntil)
}

// stepClock sets the clock wrong by up to two rounds, and corrects it later.
func (h *host) stepClock() { h.setClockWrong(h.world.drawClockStep(), h.world.drawOutage()) }

func (w *world) partitionHosts() {
	isolated := []*host{drawElement(w, drawElement(w, [][]*host{w.collectors, w.collectors[:1], w.relays}))}
	if w.drawChance(0.3) {
		isolated = append(isolated, slices.DeleteFunc(slices.Clone(w.hosts), func(*host) bool { return w.drawChance(0.6) })...)
	}
	until := w.now + w.drawOutage()
	w.conditions.partitions = append(w.conditions.partitions, partition{isolated, until})
	for _, h := range isolated {
		w.addDisturbance(h, unavailable, w.now, until)
		if h.role == tallyRole && len(isolated) > 1 {
			w.addDisturbance(nil, degraded, w.now, until)
		}
	}
}

func (w *world) degradeNetwork() {
	drawProbability := func() float64 { return drawElement(w, []float64{0, 0.05, 0.3}) }
	c := &w.conditions
	until := w.now + w.drawDuration(time.Second, 2*w.schedule.RoundDuration)
	if c.degradedUntil == 0 || until > c.degradedUntil {
		c.degradedUntil = until
	}
	c.lossProbability, c.delayProbability, c.duplicateProbability = drawProbability(), drawProbability(), drawProbability()
	w.addDisturbance(nil, degraded, w.now, c.degradedUntil)
}

// recordCrash notes what a crash costs. Only a relay without periodic checkpoints loses anything.
func (h *host) recordCrash() {
	w := h.world
	if count := len(h.disk.history); w.defects.skipsFsync && count > 0 {
		h.disk.image = h.disk.history[max(count-unsyncedWriteCount, 0)]
	}
	if h.role == relayRole && h.checkpointInterval == 0 {
		w.addDisturbance(h, eventsLost, w.now, h.downUntil)
		w.discardInterruptedDeliveries(h)
	} else if h.role == relayRole {
		w.addDisturbance(h, checkpointResumed, w.now, h.downUntil)
	}
}

// damageDisk corrupts a file, or restarts the host with an old or empty disk.
func (h *host) damageDisk() {
	w, d := h.world, h.disk
	h.hasOldDisk = true
	effect := stateLost
	if w.drawChance(0.3) && len(d.image) > 0 {
		name := drawElement(w, d.image.listNames(""))
		if content := slices.Clone(d.image[name]); len(content) > 0 {
			content[w.random.IntN(len(content))] = nil
			d.setFile(name, content)
		}
		w.writeLog(h.name, "file %s is corrupt", name)
		if strings.HasPrefix(name, keyDirectory) {
			effect = keysLost
		}
		// A delayed restart lets the running process find the file first.
		delay := drawElement(w, []time.Duration{0, w.drawOutage()})
		w.lastDelayedRestartAt = max(w.lastDelayedRestartAt, w.now+delay)
		w.runAfter(delay, func() {
			h.stop(w.drawOutage(), false)
			w.addDisturbance(h, effect, w.now, h.downUntil)
		})
		w.addDisturbance(h, effect, w.now, w.now)
		return
	}
	h.stop(w.drawOutage(), w.drawChance(0.5))
	restored := diskImage{}
	if w.drawChance(0.65) && len(d.history) > 0 {
		restored = maps.Clone(d.history[len(d.history)-1-w.random.IntN(min(len(d.history), drawElement(w, []int{3, 10, 100})))])
	}
	if h.role == keeperRole {
		effect = h.restoreKeys(restored)
	}
	w.writeLog(h.name, "disk is replaced by %v", restored.listNames(""))
	d.image = restored
	w.addDisturbance(h, effect, w.now, h.downUntil)
}

// restoreKeys decides whether a restored image has the current round keys, its own or none.
func (h *host) restoreKeys(restored diskImage) effect {
	choice := h.world.random.IntN(3)
	if choice == 0 {
		h.hasRestoredKeys = true
		return keysLost
	}
	maps.DeleteFunc(restored, func(name string, _ file) bool { return strings.HasPrefix(name, keyDirectory) })
	if choice == 1 {
		h.wipedAt = h.world.now
		return keysLost
	}
	for _, name := range h.disk.image.listNames(keyDirectory) {
		restored[name] = h.disk.image[name]
	}
	return stateLost
}

// resumeRelayTwice restores the disk of a clean stop after the relay has already resumed from it.
func (w *world) resumeRelayTwice() {
	h := w.drawRelay()
	h.stop(w.drawDuration(0, time.Second), true)
	backup := h.disk.image
	w.runAfter(w.drawDuration(time.Second, w.schedule.RoundDuration), func() {
		h.stop(w.drawDuration(0, time.Second), w.drawChance(0.5))
		w.writeLog(h.name, "disk is replaced by that of the clean stop")
		h.disk.image, h.hasOldDisk = backup, true
		w.addDisturbance(h, stateLost, w.now, h.downUntil)
	})
}

// startCopy runs a second host with the key of original, and with a copy of its disk or an empty one.
func (w *world) startCopy(original *host) (*host, time.Duration) {
	h := w.addHost(original.name+"'", original.role, original.settings)
	h.key, h.checkpointInterval, h.isCopy, h.hasOldDisk = original.key, original.checkpointInterval, true, true
	if w.drawChance(0.5) {
		h.disk.image = original.disk.image
	}
	until := w.now + w.drawDuration(time.Second, 2*w.schedule.RoundDuration)
	h.start()
	w.runAt(until, func() {
		h.isRetired = true
		h.stop(0, false)
		if h.source != nil {
			h.source.kill()
		}
	})
	return h, until
}

// startSecondTally in half of the cases sets up competing proposals, which tallies that share the relays rarely
// reach: the copy starts just before a report deadline, and keeper 0 is down while both propose.
func (w *world) startSecondTally() {
	startAt := w.computeNextExpiry() - w.schedule.PublishTimeout - 2*maxClockSkew
	if w.drawChance(0.5) || startAt < w.now || startAt > w.faultHorizon {
		w.copyTally()
		return
	}
	// With every relay included, both tallies would propose the same deadline and set.
	w.drawRelay().stop(startAt-w.now, false)
	w.runAt(startAt, func() {
		w.copyTally()
		w.keepers[0].stop(w.schedule.ReportGrace+time.Second, false)
	})
}

func (w *world) copyTally() {
	_, until := w.startCopy(w.collectors[0])
	for _, h := range w.hosts {
		h.preferredTally = w.random.IntN(2)
	}
	w.addDisturbance(nil, twoTallies, w.now, until)
}

func (w *world) startSecondRelay() {
	original := w.drawRelay()
	h, until := w.startCopy(original)
	h.startSource(false)
	// The copy may also enroll for a round that starts after it has stopped.
	w.addDisturbance(original, eventsLost, w.now, until+w.schedule.EnrollWindow)
}

// drawSource returns a running long-lived source, or nil.
func (w *world) drawSource() *source {
	if s := w.drawRelay().source; s != nil && !s.isStopping {
		return s
	}
	return nil
}

func (w *world) restartSource(stop func(*source)) {
	if s := w.drawSource(); s != nil {
		s.onStopped = func() { w.runAfter(w.drawDuration(0, 3*time.Second), func() { s.host.startSource(false) }) }
		stop(s)
	}
}

// replayTicks makes a source forget acknowledgments, and send those ticks again.
func (w *world) replayTicks() {
	if s := w.drawSource(); s != nil {
		s.acknowledged = max(s.start-1, s.acknowledged-w.random.Int64N(30))
		s.disconnect()
	}
}

// discardTicks makes a source lose its buffer up to and including the open tick.
func (w *world) discardTicks() {
	if s := w.drawSource(); s != nil {
		s.recordLoss()
		s.disconnect()
		s.acknowledged = s.getOpenTick().first
		s.advanceTo(s.acknowledged + 1)
	}
}

func (w *world) startShortSource() {
	if h := w.drawRelay(); h.checkpointInterval == 0 {
		h.startSource(true)
	}
}
