package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/testnet/oracle"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const fullSizeWorkload = "examples/workloads/full-size.toml"

// networkFigures holds the resources of the full-size workload, and its slowest round.
type networkFigures struct {
	slowestRound         oracle.RoundSummary
	maxFinalizeSeconds   float64
	tally, keeper, relay *oracle.Resources
}

// loadScaledWorkload keeps the relay count a multiple of 100, so that 3% of it is a whole number.
func (b *benchmark) loadScaledWorkload() (*workload.Plan, error) {
	full, err := workload.Load(filepath.Join(repositoryRoot, fullSizeWorkload))
	if err != nil || b.scale == 1 && b.roundDuration == full.RoundDuration.Duration {
		return full, err
	}
	var file map[string]any
	if err := toml.Unmarshal(full.Text, &file); err != nil {
		return nil, err
	}
	relayCount := 100 * b.scaleCount(full.Network.RelayCount/100, 1)
	scaleWithRelays := func(count int) int { return count * relayCount / full.Network.RelayCount }
	network, traffic := file["network"].(map[string]any), file["traffic"].(map[string]any)
	network["relays"], network["operators"] = relayCount, scaleWithRelays(full.Network.OperatorCount)
	traffic["events_per_round"], traffic["clients"] = scaleWithRelays(full.Traffic.EventsPerRound), scaleWithRelays(full.Traffic.ClientCount)
	file["round_duration"] = b.roundDuration.String()
	text, err := toml.Marshal(file)
	if err != nil {
		return nil, err
	}
	return workload.Parse("scaled "+fullSizeWorkload, text)
}

// runWorkload fails unless every round is published and exact.
func (b *benchmark) runWorkload(ctx context.Context, name string, text []byte) (*oracle.Summary, error) {
	path, outputDirectory := b.getPath(name+".toml"), b.getPath(name)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return nil, err
	}
	if _, err := newCommand(ctx, b.getPath("kalcount-testnet"), "run", "--workload", path, "--output-dir", outputDirectory).readOutput(); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(filepath.Join(outputDirectory, "summary.json"))
	if err != nil {
		return nil, err
	}
	summary := new(oracle.Summary)
	if err := json.Unmarshal(data, summary); err != nil {
		return nil, err
	}
	return summary, checkSummary(summary)
}

func checkSummary(summary *oracle.Summary) error {
	if len(summary.Violations) > 0 || len(summary.Rounds) == 0 {
		return fmt.Errorf("workload %s has %d rounds and the violations %q", summary.Name, len(summary.Rounds), summary.Violations)
	}
	for _, round := range summary.Rounds {
		if round.Exact == nil || !*round.Exact || round.TurnaroundSeconds == nil || round.EnrollSeconds == nil || round.ReportSeconds == nil {
			return fmt.Errorf("round %d of workload %s is %s, expected an exact result with timings", round.Number, summary.Name, round.State)
		}
	}
	for _, role := range []string{"tally", "keeper", "relay"} {
		if summary.Resources[role] == nil {
			return fmt.Errorf("workload %s has no resources for role %s", summary.Name, role)
		}
	}
	return nil
}

func (b *benchmark) measureNetwork(ctx context.Context) error {
	summary, err := b.runWorkload(ctx, "network", b.plan.Text)
	if err != nil {
		return err
	}
	b.network = &networkFigures{
		slowestRound: summary.Rounds[0], tally: summary.Resources["tally"], keeper: summary.Resources["keeper"], relay: summary.Resources["relay"],
	}
	for _, round := range summary.Rounds {
		if *round.TurnaroundSeconds > *b.network.slowestRound.TurnaroundSeconds {
			b.network.slowestRound = round
		}
		b.network.maxFinalizeSeconds = math.Max(b.network.maxFinalizeSeconds, *round.FinalizeSeconds)
	}
	return nil
}

// panicReporter lets this program call protocoltest, which uses no other method and fails only on invalid arguments.
type panicReporter struct{ testing.TB }

func (panicReporter) Helper()                {}
func (panicReporter) Fatal(arguments ...any) { panic(fmt.Sprint(arguments...)) }

// buildRound returns a descriptor with the vector shape, noise and sketch parameters of the workload.
func (b *benchmark) buildRound() *protocol.Round {
	builder := protocoltest.NewBuilder("benchmark", b.plan.Network.KeeperCount, 0)
	builder.Measurement = b.plan.Measurement
	builder.Roster.Relays = slices.Clone(b.plan.Relays)
	for index, relay := range builder.Roster.Relays {
		builder.Roster.Relays[index].PublicKey = protocoltest.NewKey(relay.Name).Public()
	}
	return builder.BuildRound(panicReporter{}, protocol.RoundID(b.roundDuration.Seconds()))
}
