package tally_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/tally"
)

// offerBlockLists makes the keepers answer each poll with lists.
func (f *fixture) offerBlockLists(lists ...protocol.BlockList) {
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isPoll := answer.(*protocol.SyncResponse); isPoll {
			response.BlockLists = lists
		}
		return answer
	}
}

// fetchBlockLists returns what a keeper gets from its first poll of the tally.
func (f *fixture) fetchBlockLists() []protocol.BlockList {
	return nodetest.RequireAnswer[protocol.SyncResponse](f.t, f.sendFrom(f.GetKeeperKey(0).Public(), new(protocol.SyncRequest))).BlockLists
}

// newFixtureAfterEdits returns a tally with a new disk and the given blocked_relays. Its lost node had no result, and has seen edits.
func newFixtureAfterEdits(t *testing.T, restoredIndexes []int, edits ...[]int) *fixture {
	lost := newFixture(t)
	for _, relayIndexes := range edits {
		lost.settings.BlockedRelays = nil
		lost.blockRelays(relayIndexes...)
		lost.runUntilIdle()
	}
	f := newFixture(t)
	f.blockRelays(restoredIndexes...)
	f.startTally(f.runtime.Now())
	f.offerBlockLists(lost.fetchBlockLists()...)
	f.enrollAllRelays()
	return f
}

func newFixtureAfterABlock(t *testing.T) *fixture { return newFixtureAfterEdits(t, nil, []int{7}) }

func hasBlockProblem(machine *tally.Tally, text string) bool {
	return slices.ContainsFunc(machine.GetHealth().Problems, func(problem node.Problem) bool {
		return problem.Kind == node.SettingsInvalid && strings.Contains(problem.Description, text)
	})
}

func TestNewTallyInheritsABlockThatHasNoResult(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixtureAfterABlock(t)
		if isRestarted {
			f.restartTally()
		}
		f.requireBlock(f.sendFromRelay(7, f.contributions[7].Report))
		if !hasBlockProblem(f.tally, f.Roster.Relays[7].PublicKey.String()) {
			t.Error("no problem names the inherited block")
		}
	}
}

func TestNewTallyInheritsAnUnblock(t *testing.T) {
	f := newFixtureAfterEdits(t, nil, []int{7}, nil)
	const earlierID = roundID - 600
	publication := f.BuildPublication(t, earlierID, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{7: protocol.Blocked}})
	assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: earlierID, Result: publication.Encoded, Attestation: publication.Attestation}))
	f.runUntilIdle()
	f.sendReports(0xff)
	if hasBlockProblem(f.tally, "blocked_relays") {
		t.Error("a problem remains after the unblock")
	}
}

// A tally that is merely upgraded has its present list, which may have ended the block. The siblings of a restored node are empty.
func TestOnlyARestoredTallyWithoutAListInheritsTheBlocksOfTheLatestResult(t *testing.T) {
	const earlierID = roundID - 600
	for _, state := range []string{"upgraded", "upgraded long after a restore", "restored", "empty"} {
		f := newFixture(t)
		if state != "empty" {
			assert.RequireNoError(t, f.store.Write(ledger.RangesName, codec.Encode(protocol.History{CreatedAt: int64(earlierID) - 600})))
		}
		if state == "upgraded long after a restore" {
			assert.RequireNoError(t, f.store.Write(ledger.RangesName, codec.Encode(map[string]any{"created_at": int64(earlierID) - 600, "is_restored": true})))
		}
		if state == "restored" {
			assert.RequireNoError(t, ledger.MarkRestored(f.store))
		}
		f.startTally(f.runtime.Now())
		publication := f.BuildPublication(t, earlierID, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{7: protocol.Blocked}})
		assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: earlierID, Result: publication.Encoded, Attestation: publication.Attestation}))
		f.enrollAllRelays()
		if answer, isRefused := f.sendFromRelay(7, f.contributions[7].Report).(*protocol.Refusal); isRefused == strings.HasPrefix(state, "upgraded") {
			t.Errorf("the state directory is %s, and the refusal is %v", state, answer)
		}
	}
}

func TestListOfABackupOnlyAddsToTheLatestEdit(t *testing.T) {
	f := newFixtureAfterEdits(t, []int{6}, []int{7})
	expected := []identity.PublicKey{f.Roster.Relays[7].PublicKey, f.Roster.Relays[6].PublicKey}
	if lists := f.fetchBlockLists(); len(lists) != 1 || !slices.Equal(lists[0].Relays, expected) {
		t.Errorf("the tally publishes %v, expected one list with %v", lists, expected)
	}
}

// With a comparison of each pair of keys, this test takes over 100 times as long.
func TestLongBlockListCostsNoRound(t *testing.T) {
	f := newEnrolledFixture(t)
	for index := range 60_000 {
		f.settings.BlockedRelays = append(f.settings.BlockedRelays, identity.PublicKey(codec.HashValue(index)))
	}
	f.blockRelays(7)
	f.requireBlock(f.sendFromRelay(7, f.contributions[7].Report))
	f.sendReports(0x7f)
	f.requireTotal(0x7f)
}

func TestKeeperCannotForgeABlockList(t *testing.T) {
	f := newFixture(t)
	relays := []identity.PublicKey{f.Roster.Relays[7].PublicKey}
	altered := protocol.SignBlockList(f.GetTallyKey(), 1, nil)
	altered.Relays = relays
	f.offerBlockLists(altered, protocol.SignBlockList(f.GetKeeperKey(0), 1, relays))
	f.enrollAllRelays()
	f.sendReports(0xff)
}

func TestEditOfBlockedRelaysReplacesInheritedBlocks(t *testing.T) {
	for _, edited := range [][]identity.PublicKey{{}, {nodetest.GetRelayKey(nodetest.RelayCount).Public()}} {
		f := newFixtureAfterABlock(t)
		f.settings.BlockedRelays = edited
		f.runUntilIdle()
		f.restartTally()
		nodetest.RequireAnswer[protocol.Confirmation](t, f.sendEnrollment(7, f.contributions[7].Enrollment))
		nodetest.RequireAnswer[protocol.Confirmation](t, f.sendFromRelay(7, f.contributions[7].Report))
		if hasBlockProblem(f.tally, "blocked_relays") {
			t.Errorf("a problem remains after the edit to %v", edited)
		}
	}
}

func TestBlocksThatLeaveNoResultRefuseNoReportForGood(t *testing.T) {
	f := newEnrolledFixture(t)
	f.blockRelays(6, 7)
	f.sendReports(0x3f)
	f.requireRefusalCode(f.sendFromRelay(6, f.contributions[6].Report), protocol.Unavailable)
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	if !hasBlockProblem(f.tally, "thresholds of round") {
		t.Error("no problem says that blocked_relays costs the round")
	}
	f.settings.BlockedRelays = f.settings.BlockedRelays[1:]
	f.sendReports(0x40)
	f.requireTotal(0x7f)
}

func TestBlockMayWithholdARole(t *testing.T) {
	f := newEnrolledFixture(t)
	f.blockRelays(0)
	f.requireBlock(f.sendFromRelay(0, f.contributions[0].Report))
	f.sendReports(0xfe)
	f.advanceTo(f.round.GetReportDeadline().Add(f.Measurement.Schedule.ReportGrace))
	f.requireTotal(0xfe)
}

func TestEditReplacesTheListOfAnUnreachableNode(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	c.blockRelays(6)
	c.enrollRelays()
	c.advanceBy(10 * time.Second)
	c.stopNode(2)
	c.settings.BlockedRelays = nil
	c.blockRelays(7)
	c.advanceTo(c.round.Times.GetEndTime())
	c.requireBlock(c.sendToNode(0, 7, c.contributions[7].Report))
	c.sendReports(0x7f)
	c.requireTotal(0x7f)
}

func TestBlockedRelayDoesNotCountAsAbleToReport(t *testing.T) {
	f := newDescribedFixture(t)
	for index, contribution := range f.contributions[:7] {
		nodetest.RequireAnswer[protocol.Confirmation](t, f.sendEnrollment(index, contribution.Enrollment))
	}
	f.advanceTo(roundID.Time())
	f.blockRelays(6)
	health := f.tally.GetHealth()
	isShortfall := func(problem node.Problem) bool { return strings.Contains(problem.Description, "6 of 8 relays") }
	if count := health.Rounds[0].EnrolledCount; count != 6 || !slices.ContainsFunc(health.Problems, isShortfall) {
		t.Errorf("%d relays count as enrolled, with the problems %v, expected 6 and too_few_relays", count, health.Problems)
	}
}

func TestBlockedRelayWithAConflictIsListedAsBlocked(t *testing.T) {
	f := newEnrolledFixture(t)
	f.blockRelays(7)
	f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID})
	f.sendReports(0x7f)
	f.requireTotal(0x7f)
	if inclusion := f.readResult().Proposal.Inclusions[7]; inclusion != protocol.Blocked {
		t.Errorf("the relay is listed as %s, expected blocked", inclusion)
	}
}
