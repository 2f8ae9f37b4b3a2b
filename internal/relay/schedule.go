package relay

import (
	"maps"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

const scheduleName = "schedule"

// scheduleRecord lets a restarted relay count the next round while the tally is down.
type scheduleRecord struct {
	Successors  []*network.Generation       `cbor:"successors"`
	Descriptors []protocol.SignedDescriptor `cbor:"descriptors"`
	// Roles is indexed like Descriptors, and Memberships by a tally's key.
	Roles       roster.RoleSetList                         `cbor:"roles"`
	Memberships map[identity.PublicKey]*network.Membership `cbor:"memberships"`
	// RetryLimit is failover.Selector.RetryLimit, which outlasts the descriptors.
	RetryLimit time.Duration `cbor:"retry_limit,omitempty"`
	// Timeline bounds the time of the next round's start after a crash.
	Timeline coverage.Timeline `cbor:"timeline"`
	Unfenced unfencedSpan      `cbor:"unfenced,omitzero"`
}

// scheduleStore is the state of the file scheduleName.
type scheduleStore struct {
	retryLimit time.Duration
	file       stateFile
	// backupDigest is the hash of what the NetworkBackup holds. It is guarded by fileMutex.
	backupDigest codec.Digest
}

func (r *Relay) loadSchedule() (record scheduleRecord) {
	r.env.LoadOrExit(scheduleName, &record)
	r.successors = record.Successors
	r.schedule.retryLimit = record.RetryLimit
	r.schedule.file.name = scheduleName
	r.schedule.file.snapshot = r.snapshotSchedule
	maps.Copy(r.memberships, record.Memberships)
	r.restoreNetworkBackup()
	return record
}

func (r *Relay) saveSchedule() {
	r.reserveSpace()
	r.startWrite(&r.schedule.file)
}

func (r *Relay) snapshotSchedule() (content any, afterWrite func(error)) {
	record := scheduleRecord{Successors: r.successors, Memberships: r.memberships, Timeline: r.tracker.Timeline, Unfenced: r.unfenced.stored}
	for _, round := range r.rounds {
		r.schedule.retryLimit = failover.ComputeRetryLimit(round.Round)
		round.isScheduled = !r.clock.now.HasCertainlyReached(round.Coverage.End)
		if round.isScheduled {
			record.Descriptors = append(record.Descriptors, round.Signed)
			record.Roles = append(record.Roles, round.Roles)
		}
	}
	record.RetryLimit = r.schedule.retryLimit
	learned := r.buildLearnedNetwork()
	return record, func(error) { r.saveNetworkBackup(learned) }
}
