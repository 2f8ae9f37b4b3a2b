package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// tableTimeout is the time for which the events of a round that has started wait for an address table. Their sources hold them
// meanwhile, and a waiting session looks again every tablePollInterval.
const tableTimeout, tablePollInterval = 30 * time.Second, 50 * time.Millisecond

// tableState is a detached address table, which the rounds that name it share.
type tableState struct {
	*measurement.Table
	// decoded is nil until the relay has the table. received holds the part that has arrived.
	decoded  *addresstable.Table
	received []byte
	// fetchAt is the uptime at which the download begins.
	fetchAt time.Duration
	retry   node.Retry
	// request is the latest, and address that of its node.
	request *protocol.TableRequest
	address string
}

// requireTables gives a new round its address tables: those of other rounds, cached ones, or ones to fetch.
func (r *Relay) requireTables(round *roundState) {
	for _, table := range round.Measurement.ListDetachedTables(round.Roles) {
		held := r.listTables()
		if index := slices.IndexFunc(held, func(other *tableState) bool { return other.Digest == table.Digest }); index >= 0 {
			round.tables = append(round.tables, held[index])
			continue
		}
		// All relays learn of a table at once, so each waits for a random time. Half of the time is left for retries.
		window := min(convertMilliseconds(round.Coverage.Start-r.clock.now.GetEstimate()), round.Measurement.Schedule.RoundDuration) / 2
		added := &tableState{Table: table, fetchAt: r.env.GetUptime() + time.Duration(round.delayFraction*float64(window))}
		var cached *addresstable.Table
		r.runFileOperation(func() { cached, _ = table.Decode(r.env.ReadCachedTable(table.Digest)) }, func() {
			added.decoded = cmp.Or(added.decoded, cached)
		})
		round.tables = append(round.tables, added)
	}
}

func (r *Relay) listTables() (tables []*tableState) {
	for _, round := range r.rounds {
		tables = append(tables, round.tables...)
	}
	return tables
}

// awaitsTable reports whether round, which may be nil, cannot count until a download ends.
func (round *roundState) awaitsTable() bool {
	return round != nil && round.Phase.isCounting() && slices.ContainsFunc(round.tables, func(table *tableState) bool { return table.decoded == nil })
}

// enforceTableTimeout precedes a seal, so that a round whose batches have all been refused is not reported as zero.
func (r *Relay) enforceTableTimeout(round *roundState) {
	if !round.awaitsTable() || !round.hasStarted(r.clock.now) {
		round.tableDeadline = 0
		return
	}
	if round.tableDeadline == 0 {
		round.tableDeadline = r.env.GetUptime() + tableTimeout
	}
	if r.env.GetUptime() >= round.tableDeadline || r.clock.now.HasCertainlyReached(round.Coverage.End) {
		r.abandonRound(round, countsIncomplete, "the tally has not supplied its address table in time")
	}
}

// fetchTables requests the next chunk of each table that round awaits, from the node in use. A request to another node is
// superseded, and the relay leaves a node that fails one unless that is only busy.
func (r *Relay) fetchTables(l *link, round *roundState, alarm *node.Alarm) {
	if l.Address == "" || !round.awaitsTable() {
		return
	}
	for _, table := range round.tables {
		isDue := round.hasStarted(r.clock.now) || alarm.PollDeadline(alarm.Now.Add(table.fetchAt-r.env.GetUptime()))
		if table.retry.IsRunning() && table.address != l.Address {
			table.retry = node.Retry{}
		}
		if table.decoded != nil || !isDue || !table.retry.Begin(alarm) {
			continue
		}
		request := &protocol.TableRequest{Digest: table.Digest, Offset: uint32(len(table.received)), HoldTime: round.computeRequestTimeout() / 2}
		table.request = request
		table.address = l.Address
		node.Request(r.env, l.tally.WithAddress(l.Address), request, round.computeRequestTimeout(), func(response *protocol.TableResponse, err error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if table.request != request || r.isStopped {
				return
			}
			if err == nil {
				err = r.addChunk(table, response.Data)
			}
			if err != nil && table.retry.LastError == nil {
				r.env.Logger.Warn("cannot fetch an address table", "round", round.ID, "error", err)
			}
			table.retry.End(r.env, err, failover.ComputeRetryLimit(round.Round))
			if err != nil && failover.GetRetryAfter(err) == 0 && table.address == l.Address && len(l.ListAddresses()) > 1 {
				l.Leave(err)
			}
		})
	}
}

// addChunk continues a download. One whose end has the wrong digest begins again.
func (r *Relay) addChunk(table *tableState, chunk []byte) error {
	if expectedSize := min(table.Size-len(table.received), protocol.TableChunkSize); len(chunk) != expectedSize {
		return fmt.Errorf("chunk has %d bytes, expected %d", len(chunk), expectedSize)
	}
	data := append(slices.Grow(table.received, table.Size-len(table.received)), chunk...)
	if len(data) < table.Size {
		table.received = data
		return nil
	}
	table.received = nil
	decoded, err := table.Decode(data)
	if err != nil {
		return err
	}
	table.decoded = decoded
	// The tally takes the next request for the arrival of the last chunk.
	r.refreshStatuses()
	r.env.Logger.Info("fetched an address table", "digest", table.Digest, "bytes", table.Size)
	r.env.Go(func() { r.env.CacheTable(data, r.listTableDigests) })
	return nil
}

// listTableDigests takes the mutex.
func (r *Relay) listTableDigests() (digests []codec.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, held := range r.listTables() {
		digests = append(digests, held.Digest)
	}
	return digests
}
