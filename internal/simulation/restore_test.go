package simulation

import (
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// takeBackup returns the state directory that kalcount restore would create from a backup of the host.
func (h *host) takeBackup() diskImage {
	t := h.simulator.t
	image := maps.Clone(h.disk.image)
	maps.DeleteFunc(image, func(name string, _ file) bool { return !slices.Contains(ledger.ListDirectories(), path.Dir(name)) })
	restored := nodetest.NewStore()
	if ranges, isFound := h.disk.image[ledger.RangesName]; isFound && ranges[0] != nil {
		assert.RequireNoError(t, restored.Write(ledger.RangesName, ranges[0]))
	}
	assert.RequireNoError(t, ledger.MarkRestored(restored))
	ranges, err := restored.Read(ledger.RangesName)
	assert.RequireNoError(t, err)
	image[ledger.RangesName] = file{ranges}
	return image
}

// restoreBackup destroys every node of the collector. Node 0 returns with image, and the others later with empty disks.
func (c *collector) restoreBackup(image diskImage, downtime time.Duration) {
	for _, h := range c.nodes {
		h.stop(downtime, false)
		h.replaceDisk(image, h.getWipeEffect())
		image = diskImage{}
		downtime += h.simulator.drawDuration(0, 2*time.Second)
	}
}

// planRestores restores some or all collectors from backups of different ages, while copies of relays send conflict notices.
func (s *simulator) planRestores() {
	s.setHorizon(drawElement(s, []int{1, 2, 4}))
	restoredAt := s.faultHorizon - s.drawDuration(0, s.schedule.ReportGrace+2*time.Second)
	probability := drawElement(s, []float64{0.4, 0.7, 1})
	for _, c := range s.collectors {
		if !s.drawChance(probability) {
			continue
		}
		var backup diskImage
		s.runAt(s.drawDuration(s.now, drawElement(s, []time.Duration{0, restoredAt})), func() { backup = drawElement(s, c.nodes).takeBackup() })
		s.runAt(restoredAt, func() {
			s.statistics["faults"]++
			s.statistics["fault: restore of a collector"]++
			c.restoreBackup(backup, s.drawDuration(0, drawElement(s, []time.Duration{time.Second, 2 * s.schedule.RoundDuration})))
		})
	}
	s.runAt(restoredAt, s.markLostRounds)
	s.runAt(restoredAt-s.drawDuration(0, s.schedule.ReportGrace), func() { s.sendNoticeOfCopy(drawElement(s, s.relays), restoredAt) })
}

// sendNoticeOfCopy sends a conflict notice for the latest round that has ended, until its final answer or the time stopsAt.
func (s *simulator) sendNoticeOfCopy(relay *relayIdentity, stopsAt time.Duration) {
	id := protocol.RoundID(firstStart.Add(floorTime(s.now, s.schedule.RoundDuration) - s.schedule.RoundDuration).Unix())
	s.sendConflictNotice(relay, id, stopsAt)
}

func (s *simulator) sendConflictNotice(relay *relayIdentity, id protocol.RoundID, stopsAt time.Duration) {
	p := relay.host.process
	if p == nil || s.now >= stopsAt || s.observations.findRound(id) == nil {
		return
	}
	tally := s.generations[0].Tally.WithAddress(drawElement(s, s.collectors[0].nodes).address)
	p.Call(tally, &protocol.ConflictNotice{Round: id}, time.Second, func(answer protocol.Message, _ error) {
		if refusal, isRefusal := answer.(*protocol.Refusal); isRefusal && refusal.Code == protocol.Unavailable {
			s.runAfter(50*time.Millisecond, func() { s.sendConflictNotice(relay, id, stopsAt) })
		}
	})
	relay.host.addInterval(stateLost, convertTick(id), s.now)
}

// markLostRounds marks the closed rounds whose record or result no collector has on a majority of its disks.
func (s *simulator) markLostRounds() {
	for _, round := range s.observations.rounds {
		isHolder := func(c *collector) bool {
			lacking := slices.DeleteFunc(slices.Clone(c.nodes), func(h *host) bool { return h.hasStoredRound(round) })
			return 2*len(lacking) < len(c.nodes)
		}
		hasOutcome := round.isAborted || round.summary != [32]byte{}
		if hasOutcome && !slices.ContainsFunc(s.collectors, isHolder) {
			round.isLost = true
			s.statistics["rounds lost with every disk"]++
		}
	}
	// Notices are stored at half of the keepers.
	keepers := slices.DeleteFunc(slices.Clone(s.collectors[1:]), func(c *collector) bool { return c.nodes[0].process != nil })
	if 2*len(keepers) >= len(s.generations[0].Keepers) {
		for _, round := range s.observations.rounds {
			round.rejectedNotices = nil
		}
	}
}

// hasStoredRound reports whether the disk has the round's record, with the result if any node has had one.
func (h *host) hasStoredRound(round *observedRound) bool {
	record, isFound := h.disk.image[ledger.RecordDirectory+"/"+round.ID.String()]
	if !isFound {
		return false
	}
	resultName, _ := ledger.FindResultName(record[0])
	return resultName != "" || round.summary == [32]byte{}
}

// Keeper 0 is down from the first proposal until the notice has reached the tally.
func TestNoticeBeforeTheFirstVoteChangesOnlyTheDisputesOfTheProposal(t *testing.T) {
	round, err := runFirstRound(t, []int{1, 1, 1}, func(s *simulator) {
		s.onProposal = func(*observedRound, *protocol.Proposal) {
			s.collectors[1].nodes[0].stop(time.Second, false)
			s.runAfter(0, func() { s.sendNoticeOfCopy(s.relays[4], s.now+time.Second) })
		}
	})
	assert.RequireNoError(t, err)
	amended := *round.result.Proposal
	if len(round.proposal.Disputed) > 0 || len(amended.Disputed) != 1 {
		t.Fatalf("the proposals dispute %d and %d, expected no relay and one", round.proposal.Disputed, amended.Disputed)
	}
	for name, change := range map[string]func(*protocol.Proposal){
		"a dispute without a notice": func(p *protocol.Proposal) { p.Disputed = []int{0, 1} },
		"another deadline":           func(p *protocol.Proposal) { p.Deadline++ },
	} {
		changed := amended
		change(&changed)
		if round.isFirstProposal(&changed) {
			t.Errorf("the check accepts a proposal with %s", name)
		}
	}
}

// The keepers' old disks have the published round open, like those of keepers that never voted, and the tally is stopped.
// See journal/bugs/old-disks-deny-round.md.
func TestKeepersWithOldDisksListNoPublishedRoundAsAborted(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		plan := func(s *simulator) {
			s.setHorizon(2)
			s.runAt(22*time.Second, func() { s.collectors[0].nodes[0].stop(30*time.Second, false) })
			for _, keeper := range s.collectors[1:] {
				s.runAt(6*time.Second, func() {
					image := keeper.nodes[0].takeBackup()
					if !isBackup {
						image[ledger.RangesName] = keeper.nodes[0].disk.image[ledger.RangesName]
					}
					s.runAt(22*time.Second, func() { keeper.restoreBackup(image, time.Second) })
				})
			}
		}
		s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "old disks", layout: newSmallLayout(1, 1, 1), plan: plan}})
		round := s.observations.rounds[0]
		if round.result == nil || round.isAborted == isBackup || round.isListedAsAborted || s.violation != "" {
			t.Errorf("from backups: %t, %s is published: %t and aborted: %t, with the violation %q",
				isBackup, round, round.result != nil, round.isAborted, s.violation)
		}
	}
}
