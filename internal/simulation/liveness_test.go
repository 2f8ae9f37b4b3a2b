package simulation

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// propagationDelay allows collectors a few sync intervals to pass on an outcome.
const propagationDelay = 3 * time.Second

// effect is a set of consequences of faults.
type effect int

const (
	// unavailable: the host is down, paused or cut off.
	unavailable effect = 1 << iota
	// degraded: any relay's messages may be late, without the tally being able to tell.
	degraded
	twoTallies
	clockWrong
	// stateLost: the state directory is old, empty or corrupt. keysLost: a keeper's round keys are too.
	stateLost
	keysLost
	// The remaining effects occur on relays only.
	eventsLost
	checkpointResumed
	storageFailed
	sourceMissing

	anyEffect = ^effect(0)
)

// disturbance is a period in which a fault has an effect. host is nil if it affects the whole network.
type disturbance struct {
	host     *host
	effect   effect
	from, to time.Duration
}

func (w *world) addDisturbance(h *host, effect effect, from, to time.Duration) {
	if h != nil && effect != unavailable {
		w.writeLog(h.name, "effect %b from %.3f to %.3f", effect, from.Seconds(), to.Seconds())
	} else if h != nil {
		w.writeLog(h.name, "unavailable until %.3f", to.Seconds())
	}
	w.disturbances = append(w.disturbances, disturbance{h, effect, from, to})
}

// listDisturbances returns those of a relay or, if relay is nil, those of the collectors and the network.
func (w *world) listDisturbances(relay *host, effects effect, from, to time.Duration) (found []disturbance) {
	for _, d := range w.disturbances {
		isSelected := d.host == relay || relay == nil && d.host.role != relayRole
		if isSelected && d.effect&effects != 0 && d.from <= to && from <= d.to {
			found = append(found, d)
		}
	}
	return found
}

func (w *world) isDisturbed(relay *host, effects effect, from, to time.Duration) bool {
	return len(w.listDisturbances(relay, effects, from, to)) > 0
}

func (r *observedRound) getTimes() (start, end, expiry time.Duration) {
	return convertTick(r.ID), convertTick(r.Times.End), convertTick(r.Times.Expiry)
}

// hasRecovered reports whether a round that started after the last fault is published and every earlier one has had
// its time. It checks the second half of invariant 9: a lost round does not block the next.
func (w *world) hasRecovered() bool {
	recoveredAt, collectorsRecoveredAt := w.successorInstalledAt, w.successorInstalledAt
	for _, d := range w.disturbances {
		if d.effect != eventsLost || d.from < w.faultHorizon {
			recoveredAt = max(recoveredAt, d.to)
		}
		if d.host == nil || d.host.role != relayRole {
			collectorsRecoveredAt = max(collectorsRecoveredAt, d.to)
		}
	}
	s := w.schedule
	if w.now > max(recoveredAt, w.faultHorizon)+4*max(s.RoundDuration, 12*time.Second)+s.EnrollWindow+s.ReportGrace+s.PublishTimeout {
		w.reportViolation("bounded wait", "no round is published after the last fault, which ended at %s", recoveredAt)
		return true
	}
	// A corrupt file that nothing reads is found only by the restart that ends its fault.
	if w.now <= w.lastDelayedRestartAt {
		return false
	}
	for _, round := range w.observations.rounds {
		if !w.isPropagated(round) {
			return false
		}
		if start := convertTick(round.ID); round.result != nil && start >= collectorsRecoveredAt && start > 0 && w.now > recoveredAt {
			return true
		}
	}
	return false
}

// isPropagated reports whether every collector has had time to learn of a round's outcome or expiry.
func (w *world) isPropagated(round *observedRound) bool {
	closedAt := convertTick(round.Times.Expiry)
	if round.result != nil {
		closedAt = round.publishedAt
	} else if round.isAborted {
		closedAt = round.abortedAt
	}
	return w.now >= closedAt+propagationDelay
}

// checkLiveness checks, after the last fault, that no round or relay is missing without a cause.
func (w *world) checkLiveness() {
	previousEnd := time.Duration(0)
	for _, round := range w.observations.rounds {
		// A successor has taken over this round and has not described it, so it counts as missing.
		if !round.BelongsTo(w.chain) && round.result == nil {
			w.statistics["rounds reassigned"]++
			continue
		}
		start, end, _ := round.getTimes()
		if start != previousEnd && !w.hasRoundDurationChange && w.isEnrollWindowFaultFree(previousEnd) && previousEnd > 0 {
			w.reportViolation("liveness", "no round starts at %s", previousEnd)
		}
		previousEnd = end
		if !w.isPropagated(round) {
			return
		}
		w.statistics["rounds run"]++
		if round.result != nil {
			w.statistics["rounds published"]++
		} else if round.isAborted {
			w.statistics["rounds aborted"]++
		} else {
			w.statistics["rounds unconfirmed"]++
		}
		w.checkPublication(round)
		w.checkReaders(round)
	}
}

// isEnrollWindowFaultFree reports whether the collectors were healthy, and had the round's network file, during the
// enroll window before start.
func (w *world) isEnrollWindowFaultFree(start time.Duration) bool {
	lacksFile := len(w.chain) > 1 && start >= convertTick(w.chain[1].Start) && w.successorInstalledAt > start-w.schedule.EnrollWindow
	return !lacksFile && !w.isDisturbed(nil, anyEffect, start-w.schedule.EnrollWindow, start+maxClockSkew)
}

// isRecoverable reports whether every collector was back with what it needs one grace period before expiry.
func (w *world) isRecoverable(round *observedRound) bool {
	start, end, expiry := round.getTimes()
	grace, closedAt := w.schedule.ReportGrace, expiry
	if round.result != nil {
		closedAt = round.publishedAt
	}
	// Before the start a revision replaces a lost key. After the end, the state directory may hold the only mask sum.
	isSecretLost := w.isDisturbed(nil, keysLost, start-w.schedule.EnrollWindow, closedAt) ||
		w.isDisturbed(nil, keysLost, start-3*(end-start), start) && !w.isEnrollWindowFaultFree(start) || slices.ContainsFunc(
		w.listDisturbances(nil, stateLost, end, closedAt), func(d disturbance) bool { return d.host.role == keeperRole })
	return round.isReplicated && !isSecretLost && !w.isDisturbed(nil, clockWrong, start-w.schedule.EnrollWindow, expiry) &&
		(!w.isDisturbed(nil, anyEffect, expiry-grace, expiry) || !w.isDisturbed(nil, anyEffect, end-grace, min(end+3*grace, expiry)))
}

// discardInterruptedDeliveries forgets each descriptor that a relay received at the instant of its crash, unless the
// interrupted write has stored it. The relay has to receive it again before the round's start.
func (w *world) discardInterruptedDeliveries(h *host) {
	for _, round := range w.observations.rounds {
		key := delivery{h, round.Digest}
		if w.observations.deliveries[key] == w.now && !h.disk.image.containsBytes(round.Signed.Body) {
			delete(w.observations.deliveries, key)
		}
	}
}

// canReport reports whether a relay had the descriptor in time and has lost nothing of the round.
func (w *world) canReport(h *host, round *observedRound) bool {
	start, end, expiry := round.getTimes()
	if h.isCopy || round.roster == nil || !round.roster.HasRelay(h.key.Public()) || w.isDisturbed(h, sourceMissing, -time.Hour, end) {
		return false
	}
	// A relay that is down, or resumes from a checkpoint, learns of an earlier loss only when it is back.
	from := start - time.Second
	for _, d := range slices.Backward(w.disturbances) {
		if d.host == h && d.from < from && d.to >= from-h.checkpointInterval-time.Second {
			from = d.from - h.checkpointInterval - time.Second
		}
	}
	if w.isDisturbed(h, eventsLost|stateLost|clockWrong|storageFailed, from, expiry) || w.isDisturbed(h, unavailable, expiry-2*w.schedule.ReportGrace, expiry) {
		return false
	}
	if h.hasShortSourcesOnly && w.isDisturbed(h, anyEffect, -time.Hour, end) {
		return false
	}
	// A relay that has lost an enrolled vector must enroll a new one before the start, and an old checkpoint is refused.
	enrollFrom := start - w.schedule.EnrollWindow - time.Second
	mayResumeOldCheckpoint := w.isDisturbed(h, stateLost, start-3*(end-start), start) && w.isDisturbed(h, anyEffect, enrollFrom, start)
	mayEnrollLate := w.isDisturbed(nil, anyEffect, enrollFrom, expiry) || w.isDisturbed(h, unavailable, start-time.Second, start)
	if mayResumeOldCheckpoint || mayEnrollLate && w.isDisturbed(h, eventsLost|storageFailed, enrollFrom, start) {
		return false
	}
	// A source that only polls until after the round never accounts for its ticks in it.
	if slices.ContainsFunc(w.sources, func(s *source) bool {
		return s.host == h && s.start < round.Times.End && s.lastPollAt > end-time.Second
	}) {
		return false
	}
	deliveredAt, isDelivered := w.observations.deliveries[delivery{h, round.Digest}]
	// A crash in the write that follows a descriptor loses it.
	if isDelivered && w.isDisturbed(h, checkpointResumed, deliveredAt, deliveredAt) {
		return false
	}
	isKept := isDelivered && !w.isDisturbed(h, stateLost|storageFailed, deliveredAt, start)
	return isKept && deliveredAt < start-2*maxClockSkew || w.isEnrollWindowFaultFree(start) && !w.isDisturbed(h, anyEffect, start-w.schedule.EnrollWindow, start+maxClockSkew)
}

// checkPublication checks the rule that a recoverable round is published with every untouched relay.
func (w *world) checkPublication(round *observedRound) {
	start, end, expiry := round.getTimes()
	if !w.isRecoverable(round) || w.isDisturbed(nil, twoTallies, start-w.schedule.EnrollWindow, start) {
		return
	}
	able := slices.DeleteFunc(slices.Clone(w.relays), func(h *host) bool { return !w.canReport(h, round) })
	if round.roster != nil && 100*len(able) >= minIncludedPercent*len(round.roster.Relays) {
		w.statistics["rounds that had to publish"]++
		if round.result == nil {
			w.reportViolation("liveness", "%s is not published although %d relays could report", round, len(able))
		}
	}
	if round.result == nil || w.isDisturbed(nil, degraded|twoTallies, end-w.schedule.ReportGrace, min(expiry, round.publishedAt)) {
		return
	}
	for _, h := range able {
		if w.isDisturbed(h, unavailable, end, round.publishedAt) {
			continue
		}
		w.statistics["relays that had to be included"]++
		if !round.includesRelay(h) {
			w.reportViolation("liveness", "%s excludes %s", round, h.name)
		}
	}
}

// findMissingKeeper returns the keeper that lost its key during the round or was gone until expiry, provided that
// nothing else disturbed the collectors.
func (w *world) findMissingKeeper(round *observedRound) *host {
	start, end, expiry := round.getTimes()
	var missing *host
	found := w.listDisturbances(nil, anyEffect, start-w.schedule.EnrollWindow, expiry+time.Second)
	for _, d := range found {
		if d.host != found[0].host || d.host == nil || d.host.role != keeperRole || d.effect == clockWrong {
			return nil
		}
		isDownUntilExpiry := d.effect == unavailable && d.from < end && d.to > expiry+time.Second
		if isDownUntilExpiry || d.effect == keysLost && d.from > start && d.from < end && d.host.wipedAt == d.from {
			missing = d.host
		}
	}
	if missing == nil || round.Network.FindKeeper(missing.key.Public()) < 0 {
		return nil
	}
	return missing
}

// checkReaders checks that every current collector serves the result, or names the keeper that cost the round.
func (w *world) checkReaders(round *observedRound) {
	missing := w.findMissingKeeper(round)
	for _, h := range w.collectors {
		if h.isCopy || !h.settings.Chain.Latest().HasCollector(h.key.Public()) {
			continue
		}
		if round.result != nil {
			if encoded, err := h.process.ledger.ReadResult(round.ID); !bytes.Equal(encoded, round.encoded) {
				w.reportViolation("liveness", "%s does not serve %s: %v", h.name, round, err)
			}
		} else if entry := h.process.ledger.Get(round.ID); missing != nil && h != missing && entry != nil {
			w.statistics["missing keepers named"]++
			if info := h.process.ledger.DescribeEntry(entry); !strings.Contains(info.Reason, missing.name) {
				w.reportViolation("liveness", "%s says that %s is %s (%q), expected the name %s", h.name, round, info.State, info.Reason, missing.name)
			}
		}
		if slices.ContainsFunc(h.disk.listKeyTimes(), func(times protocol.Times) bool { return times.ID == round.ID }) {
			w.reportViolation("erasure", "%s holds the key of %s after its outcome", h.name, round)
		}
	}
}
