package simulation

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tally"
)

// startRole constructs the product's state machine from the host's disk.
func (p *process) startRole() {
	env := &node.Environment{
		Runtime: p, Key: p.key, NodeIndex: p.slot, Store: store{p}, Logger: p.newLogger(), DrawNoiseSeed: p.drawTallyNoiseSeed,
		GetSettings: func() *node.Settings { return p.settings },
	}
	env.AuditRetainedRounds = auditRetainedRounds
	env.GetProgressAge = p.getProgressAge
	env.CountReceivedBytes = p.countReceivedBytes
	switch p.role {
	case relayRole:
		options := relay.Options{Masker: masker{p}, LockID: p.getBootID(), NetworkBackup: networkBackup{p.identity}}
		for index := 0; index < p.identity.daemonCount && !p.identity.isBatch; index++ {
			options.Declaration.Sources = append(options.Declaration.Sources, p.identity.formatSource(index))
		}
		env.RawClock = p.getRawClock()
		p.relay = relay.New(env, options)
		p.machine = p.relay
	case keeperRole:
		p.keys = nodetest.NewRoundKeys(store{p})
		p.keys.OnEscrow = p.collector.recordEscrow
		env.RawClock = p.getRawClock()
		machine := keeper.New(env, p.keys)
		p.machine = machine
		p.server = machine
		p.ledger = machine.GetLedger()
	case tallyRole:
		env.RawClock = p.getRawClock()
		machine := tally.New(env)
		p.machine = machine
		p.server = machine
		p.ledger = machine.GetLedger()
	}
}

func (p *process) getRawClock() node.RawClock {
	return node.RawClock{BootID: p.getBootID(), Read: p.readRawClock}
}

// networkBackup implements relay.NetworkBackup. It is empty unless the tally has grown, so that relays must otherwise recover without it.
type networkBackup struct{ relay *relayIdentity }

func (b networkBackup) ReadLearnedNetwork() (update protocol.NetworkUpdate, err error) {
	if hasGrown := b.relay.host.simulator.collectors[0].replicatedAt.Abs() < never; hasGrown && b.relay.learnedNetwork != nil {
		err = codec.Decode(b.relay.learnedNetwork, &update)
	}
	return update, err
}

func (b networkBackup) WriteLearnedNetwork(update protocol.NetworkUpdate) error {
	b.relay.learnedNetwork = codec.Encode(update)
	return nil
}
