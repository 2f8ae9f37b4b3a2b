package erasure

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/audit"
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/harness"
)

const (
	// auditedRelayCount is the least that an audit allows.
	auditedRelayCount = 128
	// auditedMeasurementText makes the round wait for every relay. Its statistic has so many bins that no row is empty, so
	// that no word of a share is also one of a report or of a mask.
	auditedMeasurementText = `
audit = {enabled = true}
privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 1}
statistic = [{name = "bytes_by_port", event = "exit_stream", role = "exit", sum = ["bytes_read"], user_bound = 4e8, group_by = "port", value_ranges = ["1-64"]}]
`
)

// auditProbe holds what one keeper computes for the audit.
type auditProbe struct {
	*harness.Node
	padKey, shares, encryptedShares secret
}

// buildAuditShareSecret returns the words of bytes_by_port, which are the last of each share.
func (f *fixture) buildAuditShareSecret(name string, shares [][]uint64) secret {
	wordCount := f.round.AuditTargets[len(f.round.AuditTargets)-1].CountWords()
	result := secret{name: name}
	for _, words := range shares {
		for _, word := range words[len(words)-wordCount:] {
			// Memory and vectors are little-endian, and CBOR is big-endian.
			result.fragments = append(result.fragments, binary.LittleEndian.AppendUint64(nil, word), binary.BigEndian.AppendUint64(nil, word))
		}
	}
	return result
}

func (f *fixture) probeAuditShares(t *testing.T, rows *projection.Projection) (probes []auditProbe) {
	keys := f.readRoundKeys(t)
	for keeperIndex, keeper := range f.Keepers {
		key, err := mask.NewRoundKey(keys[keeperIndex])
		assert.RequireNoError(t, err)
		padKey := mask.NewAccumulator(key).DeriveAuditPadKey()
		var shares, encryptedShares [][]uint64
		for _, r := range f.relays {
			enrollment := f.listEnrollments(t, r)[0]
			words := rows.ComputeShare(f.recoverShares(t, keys, enrollment)[keeperIndex].mask)
			shares = append(shares, slices.Clone(words))
			digest, err := f.round.CheckEnrollment(enrollment)
			assert.RequireNoError(t, err)
			projection.ApplyPad(padKey, digest, words)
			encryptedShares = append(encryptedShares, words)
		}
		probes = append(probes, auditProbe{
			keeper, newRandomSecret("the pad key", padKey),
			f.buildAuditShareSecret("an audit share", shares), f.buildAuditShareSecret("an encrypted audit share", encryptedShares),
		})
	}
	return probes
}

func waitUntilInMemory(t *testing.T, node *harness.Node, value secret) {
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the main process of "+node.Name+" holds "+value.name, func() bool {
		return len(captureProcess(t, node.GetProcessID()).findSecrets([]secret{value})) > 0
	}))
}

func TestAuditSharesReachNoDiskAndLeaveTheKeepersMemory(t *testing.T) {
	harness.RequireLongTests(t)
	f := startNetwork(t, harness.Options{
		RelayCount: auditedRelayCount, KeeperCount: minKeeperCountWithPause, Measurement: auditedMeasurementText,
		// The vote follows the report deadline, and the shares last for one more grace period.
		ReportGrace: 40 * time.Second, PublishTimeout: longPublishTimeout,
	})
	tallyKey, err := config.LoadKey(filepath.Join(f.Tally.Directory, "identity.key"))
	assert.RequireNoError(t, err)
	rows := projection.New(f.round.DeriveProjection(tallyKey))
	probes := f.probeAuditShares(t, rows)
	var secrets []secret
	for _, p := range probes {
		waitUntilInMemory(t, p.Node, p.encryptedShares)
		expectAbsent(t, "main process of "+p.Name+" before its vote", captureProcess(t, p.GetProcessID()), p.padKey, p.shares)
		secrets = append(secrets, p.padKey, p.shares, p.encryptedShares)
	}

	for _, r := range f.relays[:len(f.relays)-1] {
		r.source.advanceTo(f.round.Times.GetEndTime().Unix())
	}
	var tallyShares [][]uint64
	for index, r := range f.relays {
		if index == len(f.relays)-1 {
			// Keeper 0 votes first. Without keeper 1 the round stays in that phase.
			f.reportBeforePause(t, r, f.Keepers[1])
		}
		report, err := vector.FromBytes(f.round.Shape, f.reportRound(t, r).Vector)
		assert.RequireNoError(t, err)
		tallyShares = append(tallyShares, rows.ComputeShare(report))
	}
	secrets = append(secrets, f.buildAuditShareSecret("the tally's audit share", tallyShares))
	waitUntilInMemory(t, f.Tally, secrets[len(secrets)-1])
	waitUntilInMemory(t, f.Keepers[0], probes[0].padKey)
	for _, node := range f.ListCollectors() {
		expectAbsent(t, "disk of "+node.Name+" during the vote", captureDisk(t, node), secrets...)
	}

	assert.RequireNoError(t, f.Keepers[1].Resume())
	for _, node := range f.ListCollectors() {
		assert.RequireNoError(t, harness.WaitUntil(waitTimeout, node.Name+" has stored its audit record", func() bool {
			_, err := os.Stat(filepath.Join(node.Directory, "state", audit.FormatRecordName(f.round.ID)))
			return err == nil
		}))
		expectAbsent(t, "disk of "+node.Name+" with its record", captureDisk(t, node), secrets...)
	}
	for _, p := range probes {
		expectAbsent(t, "memory of "+p.Name+" with its record", captureMemory(t, p.Node), p.padKey, p.shares)
	}
	f.expectTallyErasure(t, secrets[len(secrets)-1])
}
