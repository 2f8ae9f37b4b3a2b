package simulation

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tally"
)

// startRole constructs the product's state machine from the host's disk.
func (p *process) startRole() {
	env := &node.Environment{
		Runtime: p, Key: p.key, NodeIndex: p.slot, Store: store{p}, Logger: p.newLogger(), DrawNoiseSeed: p.drawTallyNoiseSeed,
		GetSettings: func() *node.Settings { return p.settings },
	}
	env.GetProgressAge = p.getProgressAge
	env.CountReceivedBytes = p.countReceivedBytes
	switch p.role {
	case relayRole:
		options := relay.Options{Masker: masker{p}, RawClock: p.getRawClock()}
		options.SourceCountBackup, options.LockID = &p.identity.sourceCountBackup, options.RawClock.BootID
		options.ReadMonotonicClock = p.readMonotonicClock
		if p.identity.isBatch {
			options.SourceMode = relay.BatchMode
		}
		if !p.identity.learnsSourceCount {
			options.SourceCount = p.identity.daemonCount
		}
		p.relay = relay.New(env, options)
		p.machine = p.relay
	case keeperRole:
		p.keys = nodetest.NewRoundKeys(store{p})
		p.keys.OnEscrow = p.collector.recordEscrow
		env.RawClock = p.getRawClock()
		machine := keeper.New(env, p.keys)
		p.machine, p.server, p.ledger = machine, machine, machine.GetLedger()
	case tallyRole:
		machine := tally.New(env)
		p.machine, p.server, p.ledger = machine, machine, machine.GetLedger()
	}
}

func (p *process) getRawClock() node.RawClock {
	return node.RawClock{BootID: fmt.Sprint(p.name, "/", p.bootCount), Read: p.readRawClock}
}

// sourceCountBackup is the file beside a relay's configuration, which faults of the state directory spare and copies share.
type sourceCountBackup struct{ count int }

func (b *sourceCountBackup) ReadSourceCount() (int, error) { return b.count, nil }

func (b *sourceCountBackup) WriteSourceCount(count int) error {
	b.count = count
	return nil
}
