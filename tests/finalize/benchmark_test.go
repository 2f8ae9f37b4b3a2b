package finalize

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/daemon"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/system"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/tests/harness"
)

const (
	keeperCount     = 6
	reportedPercent = 97
	// relaysPerSecond sets round_duration, which bounds the time to create and enroll all vectors.
	relaysPerSecond = 2500
	maxRequestCount = 512
	pollInterval    = 2 * time.Millisecond
)

var (
	host          = flag.String("host", layout.Loopback, "address of all collectors, which may be behind an emulated link")
	hasFullVector = flag.Bool("full-vector", false, "use the default measurement, which needs 66 KB of memory per relay")
	roundDuration = flag.Duration("round-duration", 0, "round_duration (default: by the number of relays)")
)

func TestMain(m *testing.M) { os.Exit(harness.RunMain(m)) }

// collectors is a tally in this process, and a process for each keeper.
type collectors struct {
	layout.Layout
	generations network.Generations
	tally       node.Server
	stages      stageRecorder
}

func startCollectors(b *testing.B, relayCount int) *collectors {
	topology := workload.Topology{KeeperCount: keeperCount, TallyNodeCount: 1, KeeperNodeCount: 1}
	basePort, releasePorts, err := layout.ReservePorts(topology)
	assert.RequireNoError(b, err)
	b.Cleanup(releasePorts)
	m := nodetest.NewPeers(b).Measurement
	if *hasFullVector {
		schedule := m.Schedule
		m = measurement.NewDefault()
		m.Schedule = schedule
	}
	m.Schedule.RoundDuration = cmp.Or(*roundDuration, time.Duration(max(relayCount/relaysPerSecond, 6))*time.Second)
	m.Schedule.EnrollWindow = m.Schedule.RoundDuration / 4
	m.Schedule.ReportGrace = m.Schedule.RoundDuration / 4
	c := &collectors{Layout: layout.Layout{
		Directory: b.TempDir(), BasePort: basePort, Topology: topology, Hosts: []string{*host},
		Measurement: m, Relays: protocoltest.NewRoster(relayCount).Relays,
		// This gives the keys of protocoltest.NewKey.
		DeriveKey: func(name string) [32]byte { return codec.HashBytes([]byte(name)) },
	}}
	for index := range c.Relays {
		c.Relays[index].Roles = nodetest.GetRelayRoles(index)
	}
	c.generations = c.BuildGenerations()
	assert.RequireNoError(b, c.Write(c.ListNodes(), nil))

	var running sync.WaitGroup
	b.Cleanup(running.Wait)
	for _, keeper := range c.generations.GetLatest().Keepers {
		command := exec.CommandContext(b.Context(), harness.GetBinaries(b).Kalcount, "keeper", "--config", c.GetPath(keeper.Name, config.FileName))
		assert.RequireNoError(b, command.Start())
		running.Go(func() { _ = command.Wait() })
	}
	cfg, err := config.Load(c.GetPath(workload.Node{}.GetName(), config.FileName))
	assert.RequireNoError(b, err)
	system.TuneProcess(config.Tally)
	started := make(chan node.Server)
	startErr := make(chan error, 1)
	running.Go(func() {
		startErr <- daemon.Run(b.Context(), cfg, daemon.Options{Logger: slog.New(slog.DiscardHandler), WrapRuntime: c.stages.wrapRuntime, WrapServer: func(server node.Server) node.Server {
			started <- server
			return server
		}})
	})
	select {
	case c.tally = <-started:
	case err := <-startErr:
		b.Fatal(err)
	}
	return c
}

// call returns the tally's answer to a request of the relay with the given index.
func (c *collectors) call(relayIndex int, request protocol.Message) protocol.Message {
	answers := make(chan protocol.Message, 1)
	c.tally.Handle(c.Relays[relayIndex].PublicKey, request, func(answer protocol.Message) { answers <- answer })
	return <-answers
}

// waitForRound returns the next round to start.
func (c *collectors) waitForRound(b *testing.B) (round *protocol.Round) {
	assert.RequireNoError(b, harness.WaitUntil(2*c.Measurement.Schedule.RoundDuration, "a round is described", func() bool {
		status, isStatus := c.call(0, new(protocol.StatusRequest)).(*protocol.Status)
		for index := 0; isStatus && index < len(status.Descriptors) && round == nil; index++ {
			described, err := protocol.VerifyDescriptor(c.generations, status.Descriptors[index])
			assert.RequireNoError(b, err)
			if described.ID.Time().After(time.Now()) {
				round = described
			}
		}
		return round != nil
	}))
	return round
}

// sendRequests returns once the tally has confirmed buildRequest(index) of each relay below relayCount.
func (c *collectors) sendRequests(b *testing.B, relayCount int, deadline time.Time, buildRequest func(index int) protocol.Message) {
	var group errgroup.Group
	group.SetLimit(maxRequestCount)
	for index := range relayCount {
		group.Go(func() error {
			request := buildRequest(index)
			for ; time.Now().Before(deadline); time.Sleep(pollInterval) {
				if refusal, isRefusal := c.call(index, request).(*protocol.Refusal); !isRefusal {
					return nil
				} else if refusal.Code != protocol.Unavailable {
					return refusal
				}
			}
			return fmt.Errorf("%T of relay %d is not confirmed by %s", request, index, deadline)
		})
	}
	assert.RequireNoError(b, group.Wait())
}

// runRound returns the time from the deadline of the next round until its result is verified.
func (c *collectors) runRound(b *testing.B) time.Duration {
	round := c.waitForRound(b)
	reports := make([]*protocol.Report, len(c.Relays))
	c.sendRequests(b, len(reports), round.Times.GetEndTime(), func(index int) protocol.Message {
		contribution := nodetest.BuildContribution(b, round, index, 1)
		reports[index] = contribution.Report
		return &protocol.EnrollRequest{Round: round.ID, Enrollment: contribution.Enrollment, WaitsForAll: true}
	})
	time.Sleep(time.Until(round.Times.GetEndTime()))
	reportCount := len(reports) * reportedPercent / 100
	c.sendRequests(b, reportCount, round.GetReportDeadline(), func(index int) protocol.Message { return reports[index] })

	client, err := results.NewClient("http://"+c.GetHTTPAddress(workload.Node{}), c.generations)
	assert.RequireNoError(b, err)
	defer client.Close()
	ctx, cancel := context.WithDeadline(b.Context(), round.Times.GetExpiryTime())
	defer cancel()
	time.Sleep(time.Until(round.GetReportDeadline()))
	view, err := client.FetchResult(ctx, round.ID)
	for ; errors.Is(err, results.ErrNotPublished); view, err = client.FetchResult(ctx, round.ID) {
		time.Sleep(pollInterval)
	}
	duration := time.Since(round.GetReportDeadline())
	fmt.Printf("%sverified %d ms\n", c.stages.formatTimes(round), duration.Milliseconds())
	assert.RequireNoError(b, err)
	if view.Totals.IncludedCount != reportCount {
		b.Fatalf("the result includes %d relays, expected %d", view.Totals.IncludedCount, reportCount)
	}
	return duration
}

func BenchmarkFinalize(b *testing.B) {
	for _, relayCount := range []int{1000, 6500, 18_000, 100_000} {
		b.Run(fmt.Sprint(relayCount), func(b *testing.B) {
			c := startCollectors(b, relayCount)
			var durations []time.Duration
			for b.Loop() {
				durations = append(durations, c.runRound(b))
			}
			b.Log(durations)
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms/finalize")
		})
	}
}
