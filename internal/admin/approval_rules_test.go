package admin

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

const bridgeStatistic = "\n[[statistic]]\nname = 'bridge_users'\nevent = 'bridge_connection'\nrole = 'bridge'\nuser_bound = 1\n"

// formatRosterWithBridges returns the roster of configtest.NewNode, in which every relay is also a bridge.
func formatRosterWithBridges() string {
	return strings.ReplaceAll(configtest.FormatRoster(configtest.RelayCount), "guard exit", "guard exit bridge")
}

// useMeasurement gives cfg the record of a node that knows m only from a descriptor, as its version 1.
func useMeasurement(t *testing.T, cfg *config.Config, m *measurement.Measurement) {
	installedtest.RecordUsage(t, cfg, approval.Measurement, approval.Version{Number: 1, Digest: m.ComputeDigest()}, nil)
	approvals := installedtest.LoadApprovals(t, cfg, approval.Measurement)
	approvals.Witness = &protocol.SignedDescriptor{Body: codec.Encode(protocol.Descriptor{Measurement: *m})}
	assert.RequireNoError(t, installed.Open(cfg).SaveApprovals(approval.Measurement, approvals, nil))
}

func countRosters(t *testing.T, cfg *config.Config) int {
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	return len(settings.Rosters)
}

func restoreCopy(t *testing.T, cfg *config.Config, output io.Writer) *config.Config {
	directory := t.TempDir()
	// The command reports that the state directory lacks the rounds, and writes the rest.
	_ = backup.Create(cfg, directory+"/backup.tar.gz")
	restored, err := backup.Restore(directory+"/backup.tar.gz", directory+"/restored", backup.WithOutput(output))
	assert.RequireNoError(t, err)
	return restored
}

func TestPendingMeasurementDoesNotPreventTheWithdrawalOfItsRoster(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, formatRosterWithBridges()))
	assert.RequireNoError(t, approveText(t, cfg, approval.Measurement, measurement.DefaultTOML+bridgeStatistic))
	assert.ExpectError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(13)), "0 bridge relays")
	for range 2 {
		var output strings.Builder
		assert.RequireNoError(t, Approve(t.Context(), &output, cfg, cfg.Roster, ApproveOptions{}))
		assert.ExpectText(t, output.String(), "Warning", "0 bridge relays")
	}
	if count := countRosters(t, cfg); count != 1 {
		t.Errorf("%d rosters are approved, expected 1", count)
	}
}

func TestEditWithdrawsThePreviousContentIfTheNewOneIsTheLatestApproval(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	installedtest.RecordUsage(t, cfg, approval.Roster, approval.Version{Digest: parseTestRoster(t, 12).ComputeDigest()}, nil)
	configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(13))
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(14)))
	configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(14))
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	expected := []codec.Digest{parseTestRoster(t, 12).ComputeDigest(), parseTestRoster(t, 14).ComputeDigest()}
	if actual := node.ListDigests(settings.Rosters); !slices.Equal(actual, expected) {
		t.Errorf("the approved rosters are %.8s, expected %.8s", actual, expected)
	}
}

// The sibling may have missed the withdrawal of a roster that the backup has, and of one that followed the backup.
func TestRestoreDropsThePendingApprovalsOfASiblingToo(t *testing.T) {
	sibling := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, approveText(t, sibling, approval.Roster, configtest.FormatRoster(13)))
	directory := t.TempDir()
	assert.RequireNoError(t, backup.Create(sibling, directory+"/backup.tar.gz"))
	installedtest.Approve(t, sibling, approval.Roster, configtest.FormatRoster(14), time.Now())
	var output strings.Builder
	restored, err := backup.Restore(directory+"/backup.tar.gz", directory+"/restored", backup.WithOutput(&output))
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output.String(), "Dropped the pending approval of "+restored.ApprovedDirectory)
	for _, expectedCount := range []int{1, 2} {
		installedtest.CopyFromSibling(t, restored, sibling)
		installedtest.CopyFromSibling(t, sibling, restored)
		if counts := []int{countRosters(t, restored), countRosters(t, sibling)}; !slices.Equal(counts, []int{expectedCount, expectedCount}) {
			t.Errorf("the restored node and its sibling approve %d rosters, expected %d each", counts, expectedCount)
		}
		installedtest.Approve(t, sibling, approval.Roster, configtest.FormatRoster(13), time.Now())
	}
}

func TestRestoredIncomingCollectorKeepsOnlyTheFileThatWasInUse(t *testing.T) {
	inUse := approval.Version{Digest: parseTestRoster(t, 14).ComputeDigest()}
	for _, base := range []approval.Version{inUse, {}} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		first := configtest.NewGenerations()[0]
		installSuccessor(t, cfg, first, proposalTime.Unix(), first.Keepers...)
		assert.RequireNoError(t, os.Remove(cfg.Roster))
		installedtest.ApproveOnBase(t, cfg, configtest.FormatRoster(13), base)
		var expected []codec.Digest
		for range 2 {
			if actual := installedtest.LoadApprovals(t, restoreCopy(t, cfg, io.Discard), approval.Roster).ListSignable(); !slices.Equal(actual, expected) {
				t.Errorf("the restored collector approves %.8s, expected %.8s", actual, expected)
			}
			installedtest.ApproveOnBase(t, cfg, configtest.FormatRoster(14), inUse)
			expected = []codec.Digest{inUse.Digest}
		}
	}
}

func TestRestoreDropsThePendingEndorsementOfASiblingToo(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	restored := restoreCopy(t, s.keeperA, io.Discard)
	s.expectPending(false, restored)
	original, originalErr := installed.Open(s.keeperA).LoadNetwork()
	files, err := installed.Open(restored).LoadNetwork()
	assert.RequireNoError(t, errors.Join(originalErr, err))
	if files.Decision.Merge(original.Decision).FindPending(files.Generations) != nil {
		t.Error("a sibling that may have missed a withdrawal revives the endorsement")
	}
	startNode(t, restored, configtest.NewGenerations()[0].Keepers[0].Address)
	assert.ExpectError(t, s.endorse(s.tally), "keeper-a has withdrawn")
	assert.RequireNoError(t, s.endorse(restored, s.tally))
}

// The backup precedes the measurement in use, which has no statistic of bridges.
func TestCommandsUseTheMeasurementOfTheLatestDescriptor(t *testing.T) {
	s := newSuccession(t)
	configtest.WriteFile(t, s.keeperB.Roster, formatRosterWithBridges())
	configtest.WriteFile(t, s.keeperB.Measurement, measurement.DefaultTOML+bridgeStatistic)
	useMeasurement(t, s.keeperB, measurement.NewDefault())
	proposeReplacementOfKeeperB(t, s.keeperB)
	assert.RequireNoError(t, s.endorse(s.keeperB))
	assert.RequireNoError(t, approveText(t, s.keeperB, approval.Roster, configtest.FormatRoster(13)))
}

func TestNewEventTypeNeedsANewRole(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	useMeasurement(t, cfg, measurement.NewDefault())
	refused := measurement.DefaultTOML + strings.Replace(bridgeStatistic, "'bridge'", "'exit'", 1)
	assert.ExpectError(t, approveText(t, cfg, approval.Measurement, refused), "give the statistic a new role")
	configtest.WriteFile(t, cfg.Measurement, refused)
	_, err := installed.LoadSettings(cfg)
	assert.ExpectError(t, err, "give the statistic a new role")
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, formatRosterWithBridges()))
	assert.RequireNoError(t, approveText(t, cfg, approval.Measurement, measurement.DefaultTOML+bridgeStatistic))
}

// Only the pending roster gives every exit the role whose relays count the type.
func TestNewEventTypeIsCheckedAgainstEverySignableRoster(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	inUse, err := measurement.Parse("measurement.toml", []byte(measurement.DefaultTOML+bridgeStatistic))
	assert.RequireNoError(t, err)
	useMeasurement(t, cfg, inUse)
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, formatRosterWithBridges()))
	next := measurement.DefaultTOML + strings.Replace(bridgeStatistic, "'bridge'", "'exit'", 1)
	assert.ExpectError(t, approveText(t, cfg, approval.Measurement, next), "give the statistic a new role")
}

func TestFollowedRelaysStayWithinTheColludingFraction(t *testing.T) {
	f := newFollower(t, 1)
	assert.RequireNoError(t, f.offer(f.sign(17), 17))
	assert.ExpectError(t, f.offer(f.sign(18), 17), "no person has approved 6 of its 18 relays")
}

// The stale node gives the last roster a lower Sequence than its sibling has given the second.
func TestLatestSignedRosterPrevailsAfterANodeHasMissedEarlierOnes(t *testing.T) {
	current := newFollower(t, 1)
	cfg, err := backup.CopyInstalledFiles(current.cfg, t.TempDir())
	assert.RequireNoError(t, err)
	stale := &follower{t, cfg, current.now.Add(2 * time.Hour)}
	assert.RequireNoError(t, errors.Join(current.offer(current.sign(13), 13), current.offer(current.sign(14), 14)))
	latest := stale.sign(15)
	assert.RequireNoError(t, stale.offer(latest, 15))
	installedtest.CopyFromSibling(t, stale.cfg, current.cfg)
	assert.RequireNoError(t, stale.offer(latest, 15))
	installedtest.CopyFromSibling(t, current.cfg, stale.cfg)
	current.now = stale.now
	assert.RequireNoError(t, current.offer(latest, 15))
}

func TestFollowerDoesNotWaitForTheLockOfACommand(t *testing.T) {
	f := newFollower(t, 1)
	signed := f.sign(13)
	err := installed.Open(f.cfg).WithLock(func() error { return f.offer(signed, 12) })
	if !errors.Is(err, storage.ErrLocked) {
		t.Errorf("the error is %v, expected storage.ErrLocked", err)
	}
	assert.RequireNoError(t, f.offer(signed, 13))
}

// The record has the first roster in use, and only the answers at the first command show that rounds use the roster of 14.
func TestWithdrawalWithoutAnyAnswerKnowsTheFileInUseFromTheLog(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	installedtest.RecordUsage(t, cfg, approval.Roster, approval.Version{Digest: parseTestRoster(t, 12).ComputeDigest()}, nil)
	inUse := approval.Version{Number: 1, Digest: parseTestRoster(t, 14).ComputeDigest()}
	installedtest.ApproveOnBase(t, cfg, configtest.FormatRoster(13), inUse)
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(14)))
	installedtest.RecordUsage(t, cfg, approval.Roster, inUse, nil)
	if signable := installedtest.LoadApprovals(t, cfg, approval.Roster).ListSignable(); len(signable) != 1 {
		t.Errorf("the node signs %.8s, expected only the roster in use", signable)
	}
}

func TestRosterInUseWaitsForNobody(t *testing.T) {
	f := newFollower(t, 0.25)
	signed := f.sign(20)
	assert.ExpectError(t, f.offer(signed, 12), "waits for a person")
	installedtest.RecordUsage(t, f.cfg, approval.Roster, approval.Version{Number: 2, Digest: parseTestRoster(t, 20).ComputeDigest()}, []byte(signed))
	assert.RequireNoError(t, f.offer(signed, 20))
}
