// Command swarm measures real collectors under relays that cost little CPU time in a burst, and checks each published total.
// It needs Linux. ../README.md describes the method.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// relaysPerProcess keeps a process within 20,000 open files, and its garbage collections short.
	relaysPerProcess = 8000
	// maxMissingPercent keeps the included relays of each role above the noise fraction, so that no top-up changes a total.
	maxMissingPercent = 30

	// workloadFormat has the shares of examples/workloads/full-size.toml. A loaded machine pauses all relays at once, which
	// max_source_gap tolerates.
	workloadFormat = `
round_duration = %q
max_source_gap = %q
enroll_window = %q
report_grace = %q
publish_timeout = %q
privacy = {min_included_fraction = 0.6, noise_fraction = 0.6}
traffic = {events_per_round = 20_000_000, clients = 2_000_000}
[network]
relays = %d
operators = %d
keepers = %d
tally_nodes = %d
keeper_nodes = %d
counters = %d
countries = %d
guard_fraction = 0.53
exit_fraction = 0.24
`
)

// options is also the first message to each process of relays.
type options struct {
	workload.Topology
	RelayCount, CounterCount, CountryCount, MaxHeldCount int
	MissingPercent, RoundCount, ProcessCount, BitCount   int
	MaxLatency                                           time.Duration
	measurement.Schedule
	IdleSpeedup, PausedNode int
	Binary, Directory       string
	BasePort                int
}

func main() {
	log.SetFlags(log.Ltime)
	var o options
	flag.IntVar(&o.RelayCount, "relays", 6500, "number of relays")
	flag.IntVar(&o.KeeperCount, "keepers", 6, "number of keepers")
	flag.IntVar(&o.TallyNodeCount, "tally-nodes", 1, "number of the tally's nodes")
	flag.IntVar(&o.KeeperNodeCount, "keeper-nodes", 1, "number of each keeper's nodes")
	flag.IntVar(&o.CounterCount, "counters", 2000, "number of counters")
	flag.IntVar(&o.CountryCount, "countries", 0, "number of countries that group the distinct count")
	flag.IntVar(&o.BitCount, "bits", 0, "bits of the sketch, or 0 for the workloads' default")
	flag.IntVar(&o.MaxHeldCount, "max-held", 0, "max_held_connections of the tally, or 0 for its default")
	flag.IntVar(&o.MissingPercent, "missing", 3, "percentage of the relays that stop after their first enrollment")
	flag.IntVar(&o.RoundCount, "rounds", 2, "number of measured rounds")
	flag.IntVar(&o.ProcessCount, "processes", 0, "number of processes for the relays, or 0 for one per 8,000 and at least 4")
	flag.DurationVar(&o.ReportGrace, "grace", 4*time.Second, "report_grace, which is half of enroll_window")
	flag.DurationVar(&o.RoundDuration, "round-duration", 0, "round_duration, or 0 for the least, which is 5 times --grace")
	flag.DurationVar(&o.MaxLatency, "latency", 0, "limit of a constant delay for each relay's requests")
	flag.IntVar(&o.PausedNode, "pause-node", 0, "slot of a tally node that gets SIGSTOP during the last round's reports, or 0 for none")
	flag.IntVar(&o.IdleSpeedup, "idle", 0, "measure the tally between the bursts, with the default schedule's intervals divided by this number")
	flag.StringVar(&o.Binary, "binary", "", "kalcount binary of the collectors; by default it is built")
	flag.StringVar(&o.Directory, "output-dir", "", "new directory that keeps the nodes' files, logs and process IDs")
	isRelayProcess := flag.Bool("relay-process", false, "run relays as standard input directs; only swarm itself sets this")
	flag.Parse()
	run := o.runBenchmark
	if *isRelayProcess {
		run = runRelays
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func (o *options) applyDefaults() error {
	minDuration := 5 * o.ReportGrace
	if o.RoundDuration == 0 {
		o.RoundDuration = minDuration
	}
	o.EnrollWindow = 2 * o.ReportGrace
	o.PublishTimeout = 3 * o.ReportGrace
	o.MaxSourceGap = o.RoundDuration
	if o.ProcessCount == 0 {
		o.ProcessCount = max((o.RelayCount+relaysPerProcess-1)/relaysPerProcess, 4)
	}
	switch {
	case flag.NArg() > 0:
		return fmt.Errorf("unexpected argument %q", flag.Arg(0))
	case o.RoundDuration < minDuration:
		return fmt.Errorf("--round-duration is %s, expected at least %s", o.RoundDuration, minDuration)
	case o.MissingPercent < 0 || o.MissingPercent > maxMissingPercent:
		return fmt.Errorf("--missing is %d, expected 0 to %d", o.MissingPercent, maxMissingPercent)
	case o.PausedNode < 0 || o.PausedNode >= o.TallyNodeCount:
		return fmt.Errorf("--pause-node is %d, expected less than --tally-nodes", o.PausedNode)
	case o.IdleSpeedup < 0 || o.IdleSpeedup > maxIdleSpeedup:
		return fmt.Errorf("--idle is %d, expected 0 to %d", o.IdleSpeedup, maxIdleSpeedup)
	case o.RoundCount < 1 || o.ProcessCount < 1:
		return fmt.Errorf("--rounds is %d and --processes is %d, expected positive numbers", o.RoundCount, o.ProcessCount)
	}
	return nil
}

func (o *options) buildLayout() (*layout.Layout, error) {
	plan, err := workload.Parse("the options", fmt.Appendf(nil, workloadFormat, o.RoundDuration, o.MaxSourceGap, o.EnrollWindow, o.ReportGrace, o.PublishTimeout,
		o.RelayCount, o.RelayCount*6/13, o.KeeperCount, o.TallyNodeCount, o.KeeperNodeCount, o.CounterCount, o.CountryCount))
	if err != nil {
		return nil, err
	}
	plan.Measurement.Distincts[0].Bits = cmp.Or(o.BitCount, plan.Measurement.Distincts[0].Bits)
	return &layout.Layout{
		Topology: o.Topology, Directory: o.Directory, BasePort: o.BasePort, Hosts: []string{layout.Loopback}, Measurement: plan.Measurement,
		Relays: plan.Relays, MaxHeldConnections: o.MaxHeldCount, DeriveKey: func(name string) [32]byte { return workload.DeriveSeed(1, name) },
	}, nil
}

func (o *options) isMissing(relayIndex int) bool { return relayIndex%100 >= 100-o.MissingPercent }

// runBenchmark keeps a temporary directory only after a failure.
func (o *options) runBenchmark(ctx context.Context) (err error) {
	if err := o.applyDefaults(); err != nil {
		return err
	}
	if _, err := o.buildLayout(); err != nil {
		return err
	}
	isTemporary := o.Directory == ""
	if isTemporary {
		o.Directory, err = os.MkdirTemp("", "kalcount-swarm-")
	} else {
		err = os.Mkdir(o.Directory, 0o755)
	}
	if err != nil {
		return err
	}
	if err := o.buildBinary(ctx); err != nil {
		return err
	}
	if o.IdleSpeedup > 0 {
		o.Schedule = buildIdleSchedule(time.Duration(o.IdleSpeedup))
	}
	if err := measureRounds(ctx, o); err != nil {
		return fmt.Errorf("%w\nfiles and logs are kept in %s", err, o.Directory)
	}
	if isTemporary {
		return os.RemoveAll(o.Directory)
	}
	return nil
}

func (o *options) buildBinary(ctx context.Context) error {
	if o.Binary != "" {
		return nil
	}
	var err error
	if o.Binary, err = filepath.Abs(filepath.Join(o.Directory, "kalcount")); err != nil {
		return err
	}
	// `go run -C benchmark ./swarm` runs in this module's directory.
	command := exec.CommandContext(ctx, "go", "build", "-C", "..", "-trimpath", "-o", o.Binary, "./cmd/kalcount")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}
