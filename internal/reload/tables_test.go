package reload

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// supplierRuntime passes each request to supplier, unless that is nil.
type supplierRuntime struct {
	control.SystemRuntime
	supplier node.Server
	sender   identity.PublicKey
}

func (r *supplierRuntime) CallAll(endpoints []network.Collector, request protocol.Message, _ time.Duration) []control.Reply {
	reply := control.Reply{Err: errors.New("connection refused")}
	if r.supplier != nil {
		r.supplier.Handle(r.sender, request, func(response protocol.Message) { reply = control.Reply{Message: response} })
	}
	return slices.Repeat([]control.Reply{reply}, len(endpoints))
}

// formatMeasurementWithTable returns a measurement whose detached table has ranges of networkNumber.0.0.0/8.
func formatMeasurementWithTable(networkNumber int) string {
	var items strings.Builder
	for index := range 15_000 {
		fmt.Fprintf(&items, `"%d.%d.%d.0/25", `, networkNumber, index/256, index%256)
	}
	return "schedule = {round_duration = '1m', enroll_window = '10s', report_grace = '10s', publish_timeout = '1m', max_source_gap = '5s'}\n" +
		"privacy = {epsilon = 1, delta = 1e-9}\n" +
		"statistic = [{name = 'n', event = 'e', user_bound = 1, group_by = 'a', match = 'cidr', classes.listed = [" + items.String() + "]}]"
}

// The tally's files precede both measurements. The first has an open round, and the second is in use.
func TestRestoredTallyFetchesTheTablesOfItsOpenRoundsAndApprovesNothing(t *testing.T) {
	peers := nodetest.NewPeers(t)
	cfg, keeper := configtest.NewNode(t, config.Tally, 0), configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, errors.Join(os.Remove(cfg.IdentityKey), installed.WriteNetwork(cfg.Network, peers.Generations)))
	assert.RequireNoError(t, installed.WriteKey(cfg.IdentityKey, peers.GetTallyKey()))
	env, _ := nodetest.NewEnvironment(peers.GetKeeperKey(0), nodetest.NewStore(), peers.BuildSettings(), nodetest.RoundID.Time())
	source := ledger.Open(env)
	var tables []*measurement.Table
	for index := range 2 {
		text := formatMeasurementWithTable(10 + index)
		installedtest.Approve(t, keeper, approval.Measurement, text, time.Now())
		m, err := measurement.Parse("measurement.toml", []byte(text))
		assert.RequireNoError(t, err)
		tables = append(tables, m.Statistics[0].Table)
		peers.Measurement = m
		peers.MeasurementVersion = uint64(1 + index)
		round := peers.BuildRound(t, nodetest.RoundID+protocol.RoundID(60*index))
		assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Roster: peers.Roster}))
	}
	tally := openWatchedLedger(t, peers, cfg)
	calls := &supplierRuntime{sender: peers.GetTallyKey().Public()}
	replicator := &control.Replicator{Node: &control.Node{Files: tally.watcher.directory, Runtime: calls, Key: peers.GetTallyKey()}, Ledger: tally.Ledger}
	for _, expectedCount := range []int{2, 0} {
		tally.catchUp(source)
		replicator.PollTables()
		tally.catchUp(source)
		if problems := replicator.ListProblems(); len(problems) != expectedCount {
			t.Errorf("the problems are %v, expected %d", problems, expectedCount)
		}
		supplier := &control.Replicator{Node: &control.Node{Files: installed.Open(keeper), Key: peers.GetKeeperKey(0)}, Ledger: source}
		calls.supplier = supplier.WrapServer(nil)
	}
	settings := tally.watcher.GetSettings()
	for index, table := range tables {
		if !bytes.Equal(settings.FindTable(table.Digest), table.GetData()) {
			t.Errorf("the tally lacks table %d", index)
		}
	}
	if digests := node.ListDigests(settings.Measurements); !slices.Equal(digests, []codec.Digest{peers.Measurement.ComputeDigest()}) {
		t.Errorf("the tally approves the measurements %.8s, expected only the one in use", digests)
	}
}
