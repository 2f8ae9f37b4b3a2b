package compatibility

import (
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/tally"
	"github.com/kalvane/kalcount/internal/worker"
)

// addressSuffix follows the name of a node's directory in its address. No test opens such an address.
const addressSuffix = ".invalid:7000"

const bootID = "boot"

type collector interface {
	node.Machine
	node.Server
	GetLedger() *ledger.Ledger
}

// testNetwork runs the roles on their real files, with a fake clock and one queue instead of sockets.
type testNetwork struct {
	t        *testing.T
	now      time.Time
	tasks    []func()
	machines []node.Machine
	// collectors is keyed by the name of the node's directory.
	collectors map[string]collector
	// collectorsByAddress also has the listen address of each node.
	collectorsByAddress map[string]collector
	relays              []*relay.Relay
	sources             []*source
	closers             []func() error
	// isDropped selects the requests that fail without reaching the collector with the given name.
	isDropped func(name string, request protocol.Message) bool
}

// queueRuntime is the node.Runtime of one node of a testNetwork.
type queueRuntime struct {
	network *testNetwork
	key     identity.PublicKey
}

func (r queueRuntime) Now() time.Time           { return r.network.now }
func (r queueRuntime) GetUptime() time.Duration { return time.Duration(r.network.now.UnixNano()) }
func (r queueRuntime) DrawRandom() uint64       { return rand.Uint64() }
func (r queueRuntime) Go(task func())           { r.network.tasks = append(r.network.tasks, task) }
func (r queueRuntime) Wake()                    { r.Go(func() {}) }
func (r queueRuntime) Exit(err error)           { r.network.t.Fatal(err) }

func (r queueRuntime) Call(peer network.Collector, request protocol.Message, _ time.Duration, done func(protocol.Message, error)) {
	r.Go(func() {
		target := r.network.collectorsByAddress[peer.Address]
		if target == nil || r.network.isDropped != nil && r.network.isDropped(peer.Name, request) {
			done(nil, nodetest.ErrUnreachable)
			return
		}
		target.Handle(r.key, nodetest.CopyMessage(request), func(answer protocol.Message) {
			answer = nodetest.CopyMessage(answer)
			r.Go(func() { done(answer, nil) })
		})
	})
}

// openNetwork starts every node below directory, at offset seconds after firstRound.
func openNetwork(t *testing.T, directory string, offset int64) *testNetwork {
	n := &testNetwork{t: t, now: time.Unix(int64(firstRound)+offset, 0), collectors: map[string]collector{}}
	n.collectorsByAddress = map[string]collector{}
	t.Cleanup(n.closeFiles)
	for _, path := range listFiles(t, directory, "*/"+config.FileName) {
		cfg, env := n.openNode(filepath.Dir(path))
		var machine node.Machine
		switch cfg.Role {
		case config.Tally:
			machine = tally.New(env)
		case config.Keeper:
			keys, err := keystore.OpenRoundKeys(cfg.RoundKeyDirectory)
			assert.RequireNoError(t, err)
			assert.RequireNoError(t, migrate.ImportRoundKeys(env.Store, keys))
			machine = keeper.New(env, keys)
			n.closers = append(n.closers, keys.Close)
		default:
			machine = n.openRelay(env)
		}
		if machine, isCollector := machine.(collector); isCollector {
			name := filepath.Base(filepath.Dir(path))
			n.collectors[name] = machine
			n.collectorsByAddress[name+addressSuffix] = machine
			n.collectorsByAddress[cfg.Listen] = machine
		}
		n.machines = append(n.machines, machine)
	}
	return n
}

func (n *testNetwork) openRelay(env *node.Environment) *relay.Relay {
	key := env.Key.Public()
	name := stream.FormatSource("daemon-1", stream.FormatKey(key[:]))
	env.RawClock = node.RawClock{BootID: bootID, Read: env.GetUptime}
	machine := relay.New(env, relay.Options{Masker: nodetest.Masker{OmitNoise: true}, Declaration: relay.Declaration{Sources: []string{name}}})
	opened := &source{name: name, session: machine.OpenSession(func() {})}
	opened.closeFrame("", n.now)
	n.relays = append(n.relays, machine)
	n.sources = append(n.sources, opened)
	return machine
}

// source has one run, whose heartbeats are numbered by their Unix second, so that it continues in a reopened network.
type source struct {
	name    string
	session *relay.Session
	unread  []byte
}

func (s *source) closeFrame(events string, now time.Time) {
	heartbeat := stream.Heartbeat{Source: s.name, Run: "0123456789abcdef", Sequence: now.Unix()}
	heartbeat.Stamp = stream.Stamp{TimeMilliseconds: now.UnixMilli(), Boot: bootID, UptimeMilliseconds: now.UnixMilli()}
	s.unread = stream.AppendHeartbeat(append(s.unread, events...), heartbeat, stream.UpdateChecksum(0, []byte(events)))
	s.unread = s.unread[s.session.Consume(s.unread):]
}

func listFiles(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	assert.RequireNoError(t, err)
	return paths
}

func (n *testNetwork) openNode(directory string) (*config.Config, *node.Environment) {
	cfg, err := config.Load(filepath.Join(directory, config.FileName))
	assert.RequireNoError(n.t, err)
	key, err := config.LoadKey(cfg.IdentityKey)
	assert.RequireNoError(n.t, err)
	store, err := storage.Open(cfg.StateDirectory)
	assert.RequireNoError(n.t, err)
	n.closers = append(n.closers, store.Close)
	assert.RequireNoError(n.t, migrate.Run(cfg, store))
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(n.t, err)
	assert.RequireNoError(n.t, installed.CheckGenerations(cfg, settings.Generations, key.Public()))
	return cfg, &node.Environment{
		Runtime: queueRuntime{n, key.Public()}, Key: key, Store: store, GetSettings: func() *node.Settings { return settings },
		NodeIndex: cfg.NodeIndex, DrawNoiseSeed: func(protocol.RoundID) [32]byte { return worker.DrawNoiseSeed(nil) },
		Logger: slog.New(slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
	}
}

// advanceTo runs until offset seconds after firstRound. Each relay counts one event per second.
func (n *testNetwork) advanceTo(offset int64) {
	const stepsPerSecond = 4
	for second := n.now.Unix(); second < int64(firstRound)+offset; second++ {
		for range stepsPerSecond {
			n.runUntilIdle()
			n.now = n.now.Add(time.Second / stepsPerSecond)
		}
		for _, s := range n.sources {
			s.closeFrame(`{"type":"exit_stream","bytes":1000}`+"\n", n.now)
			if output, isClosing := s.session.TakeOutput(nil); isClosing {
				n.t.Fatalf("a relay ended its session at second %d: %s", second, output)
			}
		}
	}
}

func (n *testNetwork) runUntilIdle() {
	const maxStepCount = 1000
	for range maxStepCount {
		for _, machine := range n.machines {
			machine.Step()
		}
		tasks := n.tasks
		n.tasks = nil
		if len(tasks) == 0 {
			return
		}
		for _, task := range tasks {
			task()
		}
	}
	n.t.Fatalf("the network is still busy after %d steps at %s", maxStepCount, n.now)
}

func (n *testNetwork) closeFiles() {
	for _, closer := range n.closers {
		assert.RequireNoError(n.t, closer())
	}
}
