package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// maxStatusTimeError bounds the error that one wrong clock can cause in Status.Time, apart from a round trip: the
// tally's tolerance plus the skew of the other clocks.
const maxStatusTimeError = 500*time.Millisecond + maxClockSkew

// drawClockFaultCollector prefers the tally.
func (w *world) drawClockFaultCollector() *host {
	return drawElement(w, []*host{w.collectors[0], w.collectors[0], drawElement(w, w.keepers)})
}

// observeStatusTime records a status that the tally sends to relay with a wrong time, provided that the clocks of two
// collectors are wrong or have been. That is the least number which can be half of those that the tally has heard.
func (w *world) observeStatusTime(relay *host, status *protocol.Status) {
	if time.UnixMilli(status.Time).Sub(firstStart.Add(w.now)).Abs() <= maxStatusTimeError {
		return
	}
	if len(slices.DeleteFunc(slices.Clone(w.collectors), func(h *host) bool { return !h.hasHadWrongClock })) >= 2 {
		relay.wrongStatusTimes = append(relay.wrongStatusTimes, w.now)
	}
}

// isLossExplainedByWrongMedian reports whether h meets the threat model's condition for lost events: its disk was lost or
// restored, and before the round's end it was sent a status whose time followed several wrong clocks.
func (h *host) isLossExplainedByWrongMedian(round *observedRound) bool {
	_, end, _ := round.getTimes()
	return h.hasOldDisk && slices.ContainsFunc(h.wrongStatusTimes, func(sentAt time.Duration) bool { return sentAt < end })
}

// setClockWrong adds step to the host's clock for the given duration.
func (h *host) setClockWrong(step, duration time.Duration) {
	w := h.world
	w.writeLog(h.name, "clock steps by %s", step)
	h.clockOffset += step
	h.hasHadWrongClock = true
	w.runAfter(duration, func() { h.clockOffset -= step })
	reach := max(step.Abs(), h.clockOffset.Abs())
	w.addDisturbance(h, clockWrong, w.now-reach, w.now+duration+reach)
}

// drawClockStep returns a step of up to two rounds in either direction.
func (w *world) drawClockStep() time.Duration {
	size := w.drawDuration(0, drawElement(w, []time.Duration{3 * time.Second, 2 * w.schedule.RoundDuration}))
	return drawElement(w, []time.Duration{size, -size})
}

// restartWithDisk stops the relay and restarts it within half a second, with image as its disk.
func (h *host) restartWithDisk(image diskImage, description string) {
	w := h.world
	h.stop(w.drawDuration(0, time.Second/2), false)
	w.writeLog(h.name, "disk is replaced by %s", description)
	h.disk.image, h.hasOldDisk = image, true
	w.addDisturbance(h, stateLost, w.now, h.downUntil)
}

// restoreSkippedCheckpoint has three runs of the first relay, which may have short sources only. The first writes a checkpoint,
// the second begins without it, and the third resumes it during the next round. One run begins while the clock of the relay
// or of a collector is wrong.
func (w *world) restoreSkippedCheckpoint() {
	h := w.relays[0]
	start := (w.now + 4*time.Second + w.schedule.RoundDuration).Truncate(w.schedule.RoundDuration)
	runStarts := []time.Duration{start - 4*time.Second, start - 2*time.Second, start + w.drawDuration(time.Second, w.schedule.RoundDuration)}
	wrongHost, wrongFrom := drawElement(w, []*host{h, w.drawClockFaultCollector()}), drawElement(w, runStarts)
	w.lastDelayedRestartAt = max(w.lastDelayedRestartAt, runStarts[2])
	var backup diskImage
	w.runAt(runStarts[0], func() { h.restartWithDisk(h.disk.image, "itself") })
	w.runAt(runStarts[1], func() {
		h.stop(0, true)
		backup = h.disk.image
		image := maps.Clone(backup)
		delete(image, "checkpoint")
		h.restartWithDisk(image, "itself without the checkpoint")
	})
	w.runAt(runStarts[2], func() { h.restartWithDisk(backup, "that with the checkpoint") })
	w.runAt(wrongFrom, func() { wrongHost.setClockWrong(w.drawClockStep(), w.drawDuration(time.Second/2, 2*time.Second)) })
}

// replaceRelayAcrossStart restarts a relay after a round's start, with an old disk and a clock from before the start.
// The clocks of up to two collectors are as far behind.
func (w *world) replaceRelayAcrossStart() {
	h := w.relays[0]
	start := (w.now + w.schedule.RoundDuration).Truncate(w.schedule.RoundDuration)
	elapsed := w.drawDuration(time.Second, w.schedule.RoundDuration/2)
	w.lastDelayedRestartAt = max(w.lastDelayedRestartAt, start+elapsed)
	var backup diskImage
	w.runAt(start-time.Second, func() { backup = h.disk.image })
	w.runAt(start+elapsed, func() {
		h.restartWithDisk(backup, "that from before the start")
		step := -elapsed - 2*time.Second
		h.setClockWrong(step, time.Second)
		for _, index := range w.random.Perm(len(w.collectors))[:drawElement(w, []int{0, 0, 1, 1, 1, 2})] {
			w.collectors[index].setClockWrong(step, 3*time.Second)
		}
	})
}
