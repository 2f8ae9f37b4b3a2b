package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestNodeThatStartsLongBeforeAnotherCollectorStillOffersItsPendingFile(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		o.hasFaults = true
		o.collectors[2].nodes[0].stop(5*o.schedule.RoundDuration, false)
		h := o.collectors[1].nodes[0]
		o.requireSuccess(o.approveFile(h.collector, o.files[2]))
		o.Sleep(o.schedule.RoundDuration)
		h.stop(time.Second, false)
		o.Sleep(3 * o.schedule.RoundDuration)
		if !slices.Contains(h.process.ledger.BuildApprovalStatus().Measurements, o.files[2].digest) {
			t.Error("the keeper withholds the pending measurement")
		}
	})
}

func TestCommittedSuccessorExcusesNoPresentCollectorFromBeingAsked(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		o.hasFaults = true
		leaving := o.collectors[2]
		o.commitReplacementOfLastKeeper()
		o.Sleep(3 * time.Second)
		leaving.nodes[0].stop(time.Minute, false)
		h := o.collectors[1].nodes[0]
		h.stop(time.Second, false)
		if o.Sleep(8 * time.Second); h.settings.ReadCommandState() == node.HasEveryCommand {
			t.Error("the keeper signs changes, although it has not asked the leaving keeper")
		}
	})
}

func TestForcedSuccessorExcusesNoPresentCollectorFromBeingAsked(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		o.hasFaults = true
		leaving := o.collectors[2]
		o.installEverywhere(o.proposeSuccessor(o.collectors[0], true, func(successor *network.Generation) {
			successor.Keepers[len(successor.Keepers)-1] = o.createEntry(keeperRole)
		}), 1)
		o.Sleep(3 * time.Second)
		leaving.nodes[0].stop(time.Minute, false)
		h := o.collectors[1].nodes[0]
		h.stop(time.Second, false)
		if o.Sleep(8 * time.Second); h.settings.ReadCommandState() == node.HasEveryCommand {
			t.Error("the keeper signs changes, although it has not asked the leaving keeper")
		}
		start := h.files.network.Generations.GetLatest().Start
		if o.Sleep(convertTick(start) - time.Second - o.now); h.process.ledger.GetProgress().Descriptor < start {
			t.Error("the successor's first round is not described")
		}
		if o.Sleep(3 * time.Second); h.settings.ReadCommandState() != node.HasEveryCommand {
			t.Error("the keeper signs no change after the successor's start")
		}
	})
}

func TestRestartedTallyDescribesTheFirstRoundOfASuccessorWithoutTheLeavingKeeper(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		o.hasFaults = true
		o.commitReplacementOfLastKeeper()
		o.Sleep(3 * time.Second)
		o.collectors[2].nodes[0].stop(time.Hour, false)
		h := o.collectors[0].nodes[0]
		h.stop(time.Second, false)
		start := h.files.network.Generations.GetLatest().Start
		if o.Sleep(convertTick(start) - time.Second - o.now); h.process.ledger.GetProgress().Descriptor < start {
			t.Error("the successor's first round is not described")
		}
	})
}

func (o *operator) commitReplacementOfLastKeeper() {
	present := slices.Clone(o.collectors)
	generations := o.proposeSuccessor(present[0], false, func(successor *network.Generation) {
		successor.Keepers[len(successor.Keepers)-1] = o.createEntry(keeperRole)
	})
	for _, c := range slices.Backward(present) {
		var err error
		generations, err = o.endorseSuccessor(c, generations)
		o.requireSuccess(err)
	}
	o.startIncoming(generations)
}

func TestIncomingKeeperSignsWithoutALinkToOneCollector(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		o.hasFaults = true
		o.commitReplacementOfLastKeeper()
		h := o.collectors[3].nodes[0]
		o.addPartition(time.Hour, func(caller, callee *host, _ bool) bool { return caller == h && callee.role == tallyRole })
		if !o.waitForPublication() {
			t.Error("the successor has no result")
		}
	})
}

// The keeper restarts just before the first long round is described, and cannot dial the last keeper from then on.
func TestRestartWithoutALinkCostsNoRoundAtASwitchToLongerRounds(t *testing.T) {
	procedure := func(o *operator) {
		o.waitForPublication()
		o.hasFaults = true
		duration, longer := o.schedule.RoundDuration, o.schedule
		longer.RoundDuration *= 10
		o.addFile(approval.Measurement, o.formatMeasurement(longer, 1))
		seconds := int64(longer.RoundDuration / time.Second)
		switchTime := convertTick((firstStart.Add(o.now+5*duration).Unix()/seconds + 1) * seconds)
		o.Sleep(switchTime - 5*duration - o.now)
		o.approveEverywhere(o.files[len(o.files)-1])
		o.Sleep(switchTime - duration - 4*time.Second - o.now)
		h := o.collectors[1].nodes[0]
		h.stop(time.Second, false)
		o.addPartition(time.Hour, func(caller, callee *host, _ bool) bool { return caller == h && callee.collector == o.collectors[4] })
		o.Sleep(switchTime + 6*duration - o.now)
		for start := switchTime; start < switchTime+4*duration; start += duration {
			if o.results[protocol.RoundID(firstStart.Add(start).Unix())] == nil {
				t.Errorf("the round at %s after the switch has no result", start-switchTime)
			}
		}
	}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{
		name: "longer rounds", layout: newSmallLayout(1, 1, 1, 1, 1), plan: func(s *simulator) { s.createOperators().startProcedure(time.Second, procedure) },
	}})
	if s.violation != "" {
		t.Error(s.violation)
	}
}

// No other collector answers the restore.
func TestApprovalAfterARestoreOutlivesTheReturnOfAnotherCollector(t *testing.T) {
	var violation error
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		o.hasFaults = true
		h := o.collectors[1].nodes[0]
		backup, files := h.takeBackup(), h.files
		o.requireSuccess(o.approveFile(h.collector, o.files[4]))
		o.restoreNodes(backup, files, 10*time.Second, h)
		o.requireSuccess(o.approveFile(h.collector, o.files[2]))
		if o.Sleep(20 * time.Second); !slices.Contains(h.files.approvals[approval.Measurement].ListSignable(), o.files[2].digest) {
			violation = errors.New("a second reset has dropped the approval")
		}
	})
	knownissue.ExpectFailure(t, "returning-collector-causes-second-reset", violation, "has dropped the approval")
}

// The image is a directory that was restored in advance, and has the approval too.
func TestStandbyCopyUndoesNoLaterWithdrawal(t *testing.T) {
	err := runImageScenario(t, imageScenario{"standby", func(o *operator, c *collector, _, _ func()) bool {
		h := c.nodes[0]
		standby := o.addNode(c, 0, new(node.Settings))
		standby.files, standby.downUntil, c.hosts = h.files, never, c.hosts[:len(c.hosts)-1]
		n, file := standby.openControlNode(offlineRuntime{control.NewOfflineRuntime(), h}), o.files[2]
		reset, err := n.ReadSiblingsForRestore()
		o.requireSuccess(errors.Join(err, applyReset(reset), n.Approve(file.kind, file.digest, file.text, func() error { return nil })))
		return withdrawFileBetween(o, c, func() {}, func() {
			o.revertToImages([]nodeImage{{h, standby.files, h.takeBackup(), o.now}}, o.schedule.RoundDuration)
		})
	}}, 1, 1)
	assert.RequireNoError(t, err)
}

func TestResetStandsInForNoLaterWithdrawal(t *testing.T) {
	err := runImageScenario(t, imageScenario{"restore", func(o *operator, c *collector, takeImages, revert func()) bool {
		o.hasFaults = true
		h := c.nodes[0]
		o.restoreNodes(h.takeBackup(), h.files, time.Second, h)
		o.waitForPublication()
		return withdrawFileBetween(o, c, takeImages, revert)
	}}, 1, 1)
	assert.RequireNoError(t, err)
}

// The keeper's three nodes still run, and the restored copy cannot reach them.
func TestWithdrawalAtARestoredKeeperPreventsTheCommitBesideItsSilentNodes(t *testing.T) {
	err := runImageScenario(t, imageScenario{"restored copy", func(o *operator, c *collector, _, _ func()) bool {
		generations := o.proposeMove(o.collectors[2])
		for _, keeper := range o.collectors[1:] {
			generations, _ = o.endorseSuccessor(keeper, generations) // The tally's error shows the outcome.
		}
		restored := o.addNode(c, 0, new(node.Settings))
		restored.files, restored.downUntil, c.hosts = c.nodes[0].files, never, c.hosts[:len(c.hosts)-1]
		o.machine.key = c.key
		o.addPartition(time.Minute, func(caller, callee *host, _ bool) bool {
			return caller == o.machine && caller.key.Public() == c.key.Public() && callee.collector == c
		})
		o.requireSuccess(restored.openControlNode(o.Runtime).Install(generations[:1]))
		_, err := o.endorseSuccessor(o.collectors[0], generations)
		assert.ExpectError(t, err, "has lost a network command")
		return err == nil
	}}, 1, network.ReplicaCount)
	assert.RequireNoError(t, err)
}

// No relay has the successor, so its rounds have only descriptors. They use the last of four measurements.
func TestDroppedSuccessorRevivesNoRetiredFile(t *testing.T) {
	for seed := range uint64(3) {
		runProcedure(t, seed, func(o *operator) {
			present := slices.Clone(o.collectors)
			for _, file := range []*approvedFile{o.files[2], o.files[4]} {
				o.waitForPublication()
				o.approveEverywhere(file)
			}
			o.waitForPublication()
			o.waitForPublication()
			o.hasFaults = true
			generations := o.proposeSuccessor(present[0], false, func(successor *network.Generation) {
				successor.Keepers = append(successor.Keepers, o.createEntry(keeperRole))
			})
			o.startIncoming(generations)
			for _, c := range present {
				o.requireSuccess(o.installGenerations(c, generations))
			}
			o.Sleep(convertTick(generations[1].Start) - o.now)
			o.addFile(approval.Measurement, o.formatMeasurement(o.schedule, 1+variantCount))
			latest := o.files[len(o.files)-1]
			o.approveEverywhere(latest)
			o.Sleep(3 * o.schedule.RoundDuration)
			o.collectors[3].nodes[0].stop(time.Hour, false)
			for _, c := range present {
				o.requireSuccess(o.installGenerations(c, generations[:1]))
			}
			droppedAt := o.now
			for o.now < droppedAt+6*o.schedule.RoundDuration {
				o.Sleep(o.schedule.RoundDuration / 2)
				for _, entry := range present[0].nodes[0].process.ledger.ListOpen() {
					if convertTick(entry.ID) > droppedAt && entry.Round != nil && entry.Round.MeasurementDigest != latest.digest {
						t.Errorf("seed %d: round %s has the retired measurement %.6s", seed, entry.ID, entry.Round.MeasurementDigest)
					}
				}
			}
			if convertTick(o.latestPublished) < droppedAt {
				t.Errorf("seed %d: no round is published after the withdrawal", seed)
			}
		})
	}
}
