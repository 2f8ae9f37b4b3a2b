package simulation

import (
	"os/exec"
	"strings"
	"testing"
)

// revertedFixes puts back each bug that the simulation, the promise check or a review has found. test is the package
// and the name of the unit test that must then fail.
var revertedFixes = []struct {
	test string
	edit
}{
	{"relay.TestTickOpenedBeforeBackwardClockStepCostsItsRound", edit{"relay/relay.go", "maxWaitedStep = 60", "maxWaitedStep = 0"}},
	{"relay.TestSourceKilledWithOpenTickAheadOfClockCostsItsRound", edit{"relay/source.go", "max(source.DisconnectedAt, source.Cursor+1) <", "source.DisconnectedAt <"}},
	{"relay.TestSourceKilledWithOpenTickAheadOfClockCostsItsRound", edit{"relay/source.go", "max(known.Cursor+1,", "max(known.Cursor,"}},
	{"relay.TestReturningSourceOutdatesCheckpointThatListsItAsDisconnected", edit{"relay/checkpoint.go", "source.Cursor, source.DisconnectedAt != 0", "source.Cursor, false"}},
	{"relay.TestOutdatedCheckpointIsDetectedWithTallyClockBehindToo", edit{"relay/checkpoint.go", "r.epoch++", "r.epoch = max(r.epoch+1, r.env.Now().UnixNano())"}},
	{"relay.TestOutdatedCheckpointIsDetectedWithTallyClockBehindToo", edit{"relay/checkpoint.go", "resumeEpochGap + int64(r.env.Random()%resumeEpochGap)", "1"}},
	{"relay.TestOutdatedCheckpointIsDetectedAfterBackwardClockStep", edit{"relay/checkpoint.go", "r.resumeVector(round, saved)",
		"if r.env.Now().Before(round.ID.Time()) && round.ID > r.startedRound { round.downtimes = saved.Downtimes }; r.resumeVector(round, saved)"}},
	{"relay.TestReportedEnrollmentContradictsCopyThatResumedPeriodicCheckpoint", edit{"relay/round.go", "r.signEnrollmentInEpoch(round, r.epoch+1)", ""}},
	{"relay.TestOutdatedCheckpointDoesNotCostRoundThatHasNotStarted", edit{"relay/link.go", "r.clearDowntimes(round, time.UnixMilli(status.Time))", ""}},
	{"relay.TestCleanRestartBeforeRoundKeepsWithdrawnDowntime", edit{"relay/checkpoint.go", "max(len(round.downtimes)-protocol.MaxLayerCount/2, 0)", "len(round.downtimes)"}},
	{"relay.TestWithdrawnDowntimeContradictsSecondRunFromItsCheckpoint", edit{"relay/checkpoint.go", "round.downtimes[index].IsWithdrawn = true",
		"round.downtimes[index] = protocol.Downtime{IsWithdrawn: true}"}},
	{"relay.TestSourceThatStartsAfterRoundAndDisconnectsDoesNotCostIt", edit{"relay/source.go", "return source.CoveredFrom <", "return source.Start <"}},
	{"relay.TestRelayWaitsForSourceThatStartsInLastTick", edit{"relay/round.go", "waitFrom = end", "waitFrom = r.interruptedAt"}},
	{"relay.TestWelcomeIntoSealedRoundIsNotCounting", edit{"relay/source.go", "case first > source.Cursor && round.report != nil:", "case false:"}},
	{"relay.TestRelayLimitsHeldRounds", edit{"relay/round.go", "len(r.rounds) >= protocol.MaxHeldRoundCount", "false"}},
	{"relay.TestRelayAcknowledgesOnlyAfterStartByTallyClock", edit{"relay/source.go", " || r.computeStartDelay(round) > 0", ""}},
	{"relay.TestRunThatBeganAfterStartByTallyClockDoesNotReport", edit{"relay/round.go", "isStartUnverified: true", "isStartUnverified: false"}},
	{"relay.TestCopiesOfUnverifiedVectorDoNotBothAcknowledge", edit{"relay/checkpoint.go", "if saved.IsStartUnverified {", "if false {"}},
	{"relay.TestCheckpointWithoutVectorKeepsStartUnverified", edit{"relay/checkpoint.go", ", isStartUnverified: saved.IsStartUnverified", ""}},
	{"relay.TestRunThatBeganAfterStartByTallyClockDoesNotReport", edit{"relay/relay.go", "r.tallyClock.latestStart.IsZero() || round.isStartUnverified", "false"}},
	{"relay.TestOutdatedCheckpointIsDetectedWithClockBehind", edit{"relay/tallyclock.go", "if isFirst {", "if isFirst && false {"}},
	{"relay.TestOutdatedCheckpointIsDetectedWithClockAhead", edit{"relay/relay.go", "nextStep: now}", "nextStep: now, epoch: now.UnixNano()}"}},
	{"relay.TestCheckpointBeforeFirstStatusDoesNotContradictEarlierRun", edit{"relay/checkpoint.go", ", IsWithdrawn: saved.IsStartUnverified", ""}},
	{"relay.TestStaleStatusAfterLongPauseDoesNotCostRound", edit{"relay/relay.go", "min(uptime-r.stepUptime, stepInterval)", "uptime-r.stepUptime"}},
	{"relay.TestSourceOfRestoredCheckpointIsAwaitedWithClockBehind", edit{"relay/tallyclock.go", " r.tallyClock.latestStart.Unix(),", ""}},
	{"relay.TestSlowFirstStatusDoesNotCostRound", edit{"relay/tallyclock.go", "case !c.isRepeating:", "default:"}},
	{"relay.TestRestartedRelayWithoutCheckpointAcknowledgesOnlyOnceEnrolled", edit{"relay/state.go", "= round.report == nil", "= len(round.downtimes) > 0"}},
	{"relay.TestRoundSurvivesCrashBeforeFirstPeriodicCheckpointAfterItsDescriptor", edit{"relay/link.go", "r.writePeriodicCheckpoint()", ""}},
	{"relay.TestCopiesThatBothCountContradictEachOther", edit{"relay/link.go", "r.contradictOtherRuns(round, roundStatus.Enrollments)", ""}},
	{"relay.TestCopiesThatBothCountContradictEachOther", edit{"relay/copies.go", " && round.ID <= r.startedRound", ""}},
	{"relay.TestExcludedCopyStillContradictsTheOther", edit{"relay/copies.go", "r.contradictAfterExclusion(round, stored)", ""}},
	{"relay.TestRunContradictsCopyThatResumedItsPeriodicCheckpoint", edit{"relay/copies.go", "index >= 0 &&", "false &&"}},
	{"relay.TestEnrollmentOfEarlierRunDoesNotCostRound", edit{"relay/copies.go", "r.beginEpoch()", "r.signEnrollment(round)"}},
	{"ledger.TestLastPollPrecedesStartOfRoundWithoutDescriptor", edit{"ledger/timing.go", "{entry.ID.Time(), entry.Times.EndTime()}", "{entry.ID.Time()}"}},
	{"tally.TestTallyConfirmsStorageOnlyWithMajorityOfKeepers", edit{"tally/enroll.go", "c.round.IsMajority(e.tagged)", "e.isStored"}},
	{"tally.TestTallyRevisesLastRoundBeforeChangeOfRoundDuration", edit{"tally/schedule.go", "hasOtherDuration && times.ID < id", "hasOtherDuration && false"}},
	{"tally.TestTallyRefusesLateReplacementVector", edit{"tally/report.go", "case e.isLate:", "case false:"}},
	{"tally.TestTallyExcludesBothRunsFromOneCheckpoint", edit{"tally/enroll.go", "c.markForked(relayIndex)", ""}},
	{"tally.TestTallyExcludesRunThatReportsAfterItsCheckpointWasResumed", edit{"tally/report.go", "other.lineage.Supersedes(e.lineage)", "false"}},
	{"tally.TestTallyExcludesCopyWhoseOriginalBeginsAnEpoch", edit{"protocol/enrollment.go", " || other.Contradicts(candidate)", ""}},
	{"tally.TestTallyRefusesCopyOfRunThatHasReported", edit{"tally/enroll.go", "header.Lineage.Supersedes(included.lineage)", "false"}},
	{"tally.TestTallyExcludesRelayWhoseLineageAKeeperRefuses", edit{"tally/forward.go", "c.markForked(e.relayIndex)", ""}},
	{"tally.TestTallyDescribesRoundThatLaterDescriptorSkipped", edit{"tally/schedule.go", "described[0].EndTime()", "described[len(described)-1].EndTime()"}},
	{"tally.TestSuccessorTallyDescribesItsFirstRoundWithTheUsualLead", edit{"tally/schedule.go", " && approvals.Chain.At(int64(id)) == approvals.Chain.At(from.Unix())", ""}},
	{"tally.TestTallyDelaysTheRetryOfRefusedParts", edit{"tally/forward.go", "cmp.Or(queue.failedSlot, slot)", "cmp.Or(slot)"}},
	{"tally.TestTallyForgetsEarlierFailuresOfParts", edit{"tally/forward.go", "q.slots[index] = node.Retry{}", ""}},
	{"tally.TestTallyLimitsRoundsInStatusRequest", edit{"tally/status.go", "index < len(request.Rounds);", "false;"}},
	{"keeper.TestKeeperThatHasVotedNamesKeeperMissingAtExpiry", edit{"keeper/abort.go", "draft := k.abortDrafts[entry.ID]", "var draft *protocol.Abort"}},
	{"keeper.TestKeeperVotesInRoundThatOthersHaveAborted", edit{"keeper/abort.go", "!owesVote ||", "true || owesVote ||"}},
	{"keeper.TestKeeperThatResumesAfterTheAbortNamesItself", edit{"ledger/reason.go", "now.Sub(l.lastStep) > timing.getContactDelay()", "l.lastStep.IsZero()"}},
	{"keeper.TestKeeperCastsLateAbortVoteOnlyOnceCaughtUp", edit{"keeper/abort.go", "AbortFollowed, isCaughtUp && ", "AbortFollowed, "}},
	{"keeper.TestKeeperThatHasReleasedCastsNoLateAbortVote", edit{"keeper/decide.go", "k.unwatchRound(id)", ""}},
	{"keeper.TestKeeperThatStartsAfterTheExpiryNamesItself", edit{"ledger/reason.go", "l.runningSince.After(latestContact)", "false"}},
	{"keeper.TestKeeperThatFollowsBeforeItsExpiryNamesMissingKeeper", edit{"keeper/abort.go", "draft = &protocol.Abort{Cause: cause, Unreachable: k.ledger.ListAbsent(entry)}", "draft = &protocol.Abort{Cause: cause}"}},
	{"ledger.TestLateKeeperIsNotAbsentIfAnotherDoesNotAnswer", edit{"ledger/reason.go", "unreachable == 0 &&", "unreachable|1 != 0 &&"}},
	{"ledger.TestSignerWithoutPromptAnswersListsAllKeepers", edit{"ledger/sync.go", " || now.Sub(p.LastContact).Abs() > timing.SyncTimeout/2", ""}},
	{"ledger.TestSignerWithoutPromptAnswersListsAllKeepers", edit{"ledger/reason.go", " && now.Sub(status.LastContact) <= timing.SyncTimeout-timing.SyncInterval", ""}},
	{"ledger.TestSignerWithoutPromptAnswersListsAllKeepers", edit{"ledger/reason.go", " && status.LastContact.Sub(status.promptSince) >= timing.SyncInterval", ""}},
	{"ledger.TestUnconfirmedRoundNamesTheUnreachableKeeper", edit{"ledger/reason.go", "unreachable, missing, retired)", "missing, unreachable, retired)"}},
	{"ledger.TestHistoryIsStoredOneAtATimeWhileARoundCloses", edit{"ledger/fetch.go", "return isClosing(entry.Times)", "return false"}},
	{"ledger.TestHistoryIsStoredOneAtATimeWhileARoundCloses", edit{"ledger/fetch.go", "!isDecided(p.outlines[later]) &&", "false &&"}},
	{"keeper.TestKeeperThatStartsAfterTheExpiryAlsoNamesMissingKeeper", edit{"keeper/abort.go", "vote.Unreachable.Has(keeperIndex)", "false"}},
	{"keeper.TestKeeperWhoseClockWasAheadDoesNotNameItself", edit{"ledger/reason.go", "{l.runningSince, now}", "{l.runningSince}"}},
	{"ledger.TestRecordWriteDelaysNoOtherRoundAndKeepsItsRoster", edit{"ledger/merge.go", "l.saving = append(l.saving, entry)", ""}},
	{"keeper.TestKeeperRefusesInvalidRoundKeyOfAnotherKeeper", edit{"keeper/describe.go", "mask.Context{}, index); err != nil", "mask.Context{}, index); false"}},
	{"keeper.TestKeeperLimitsOutlinesOfOnePeer", edit{"ledger/sync.go", "len(p.outlines) >= maxOutlineCount", "false"}},
	{"keeper.TestWithheldDescriptorDoesNotReviveRetiredRoster", edit{"ledger/approvals.go", " && node.FindApproved(node.RetireOlder(installed, *inUse), digest) != nil", ""}},
	{"ledger.TestSuccessorTakesOverRoundWithoutCertificate", edit{"ledger/chain.go", "l.removeEntries(isReassigned)", ""}},
	{"ledger.TestWithdrawnSuccessorRestoresTheProposal", edit{"ledger/chain.go", "_ = l.restoreEntries()\n", "\n"}},
	{"ledger.TestSuccessorOverCertifiedRoundIsRefused", edit{"ledger/chain.go", " || entry.IsCertified()", ""}},
	{"ledger.TestSuccessorOverCertifiedRoundIsRefused", edit{"ledger/chain.go", "else if stored.hasCertificate()", "else if false"}},
	{"ledger.TestSuccessorOverCertifiedRoundIsRefused", edit{"ledger/chain.go", "entry.Receipts[index]) != nil", "entry.Receipts[index]) != nil && false"}},
	{"ledger.TestRoundOfSuccessorIsFetchedAfterLateInstallation", edit{"ledger/chain.go", "p.cursor = protocol.SyncCursor{}", "_ = p"}},
	{"ledger.TestProposalSurvivesDescriptorOfWithdrawnSuccessor", edit{"ledger/chain.go", "l.saveReassignedProposal(stored)", ""}},
	{"ledger.TestSuccessorOverResultWithoutReceiptIsRefusedAtStart", edit{"ledger/chain.go", "if !entry.Outline.HasResult() {", "if true {"}},
	{"ledger.TestSuccessorOverResultWithMissingFileIsRefused", edit{"ledger/chain.go", "_ = l.restoreEntries() //", "//"}},
	{"keeper.TestKeeperSurvivesReassignmentWhileItAborts", edit{"keeper/abort.go", "!entry.BelongsTo(k.ledger.GetChain())", "false"}},
	{"keeper.TestKeeperSurvivesReassignmentAfterItAuthorizesTheTally", edit{"keeper/keeper.go", " && entry.Network.FindKeeper(k.env.Key.Public()) == keeperIndex", ""}},
	{"keeper.TestKeeperDeletesBallotOfReassignedRound", edit{"keeper/ballot.go", "entry != nil && !entry.IsClosed()", "entry == nil || !entry.IsClosed()"}},
	{"ledger.TestReasonNamesOnlyTheAbsentKeeper", edit{"ledger/reason.go", "cmp.Or(namedByMajority&^followers,", "cmp.Or(named, namedByMajority&^followers,"}},
	{"relay.TestRelayReportsExclusionOnlyIfTheTallyCannotHaveItsReport", edit{"relay/submission.go", "round.mayBeIncluded = wasPossiblyIncluded\n", "round.mayBeIncluded = false\n"}},
	{"relay.TestPollAfterFailureHasTimeoutOfReport", edit{"relay/link.go", "timeout = round.computeReportTimeout()", ""}},
	{"relay.TestRelayResumedAfterTheEndDoesNotReportExclusion", edit{"relay/checkpoint.go", "round.mayBeIncluded = !r.env.Now().Before(round.Times.EndTime())", ""}},
	{"relay.TestRoundAfterDaemonNeedsSource", edit{"relay/source.go", "isDaemon) && !r.hasSource(round)", "isDaemon) && false"}},
	{"relay.TestRoundAfterDaemonNeedsSource", edit{"relay/source.go", "keepsDaemons && known.isDaemon()", "keepsDaemons && false"}},
	{"tally.TestTallyWaitsForRelaysAfterItsLateReturn", edit{"tally/propose.go", "grace/20, minVotingTime", "grace/2, minVotingTime"}},
	{"tally.TestTallyLogsEachCauseOfMissingDescriptorOnce", edit{"tally/describe.go", `localPortPattern.ReplaceAllString(err.Error(), "->")`, "err.Error()"}},
	{"keeper.TestKeeperThatIsCatchingUpNamesKeepersMissingAtTheAbort", edit{"keeper/abort.go", "isDue || entry.IsAborted()", "isDue"}},
	{"transport/peerserver.TestFlippedBitStallsNoConnection", edit{"transport/wire/records.go", "c.maxBodySize > 0 &&", "false &&"}},
	{"transport/peerserver.TestStallTimeoutsScaleWithTheSchedule", edit{"transport/client.go", "stream.Records.GetStallTimeout = c.getStallTimeout", ""}},
	{"transport/wire.TestStallTimeoutAppliesBetweenRecordsOfClientHello", edit{"transport/wire/stall.go", "c.hasRead &&", "c.header[0] != 0 &&"}},
	{"ledger.TestOpenReadsOneFileForCachedRounds", edit{"ledger/sync.go", "l.saveRecordCacheIfDue()", ""}},
	{"ledger.TestCachedRoundIsFetchedAgainIfItsRecordDiffers", edit{"ledger/result.go", " && !l.hasCacheMismatch(id)", ""}},
	{"relay.TestTicksBeforeDescriptorCostTheirRoundAfterClockStepAndCrash", edit{"relay/state.go", "r.loadUndescribedRound()", ""}},
}

func TestRevertedFixes(t *testing.T) {
	if !*runsMutations {
		t.Skip("needs -mutations")
	}
	for _, fix := range revertedFixes {
		t.Run(fix.test, func(t *testing.T) {
			directory, name, _ := strings.Cut(fix.test, ".")
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", fix.writeOverlay(t), "../"+directory, "-run", "^"+name+"$")
			output, _ := command.CombinedOutput()
			if !strings.Contains(string(output), "--- FAIL: "+name) || strings.Contains(string(output), "panic:") {
				t.Fatalf("expected a failed assertion with %q reverted in %s:\n%.1000s", fix.original, fix.path, output)
			}
			t.Logf("%.400s", output)
		})
	}
}
