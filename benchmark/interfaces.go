package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/plan"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/traffic"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const (
	repeatCount = 3
	// checkedStatistic has a single counter, of the events of kind traffic.ExitCircuit.
	checkedStatistic = "exit_circuits"
)

func (b *benchmark) measureInterfaces(ctx context.Context) error {
	for _, relayCount := range []int{localRelayCount, b.scaleCount(6500, 20), b.scaleCount(100_000, 30)} {
		if err := b.measureFileCommands(ctx, relayCount); err != nil {
			return err
		}
	}
	if err := b.measureSend(ctx); err != nil {
		return err
	}
	for _, roundCount := range []int{2, b.scaleCount(3650, 3)} {
		if err := b.measureHistory(ctx, roundCount); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) addInterfaceRow(name, input string, wallTime time.Duration, resources string) {
	b.interfaceRows = append(b.interfaceRows, []string{name, input, formatSeconds(wallTime.Seconds()), resources})
}

// timeCommand records the medians of repeatCount calls of run, each of which runs and checks a kalcount command.
func (b *benchmark) timeCommand(ctx context.Context, name, input string, arguments []string, run func(command) error) error {
	var wallTimes, cpuTimes []time.Duration
	for range repeatCount {
		c := newCommand(ctx, b.getPath("kalcount"), arguments...)
		start := time.Now()
		if err := run(c); err != nil {
			return fmt.Errorf("%s with %s: %w", name, input, err)
		}
		wallTimes = append(wallTimes, time.Since(start))
		cpuTimes = append(cpuTimes, c.ProcessState.UserTime()+c.ProcessState.SystemTime())
	}
	b.addInterfaceRow("`"+name+"`", input, findMedian(wallTimes), formatSeconds(findMedian(cpuTimes).Seconds())+" CPU")
	return nil
}

// measureFileCommands times plan and verify, which need no running node.
func (b *benchmark) measureFileCommands(ctx context.Context, relayCount int) error {
	builder := protocoltest.NewBuilder("benchmark", b.plan.Network.KeeperCount, relayCount)
	result := builder.BuildPublication(panicReporter{}, getToday(), protocoltest.Outcome{HasNoise: true}).Encoded
	getPath := func(name string) string { return b.getPath(fmt.Sprint(relayCount, "-", name)) }
	rosterPath := getPath("roster.csv")
	measurementPath := getPath("measurement.toml")
	networkPath := getPath("network.toml")
	resultPath := getPath("result")
	var rosterText bytes.Buffer
	if err := errors.Join(builder.Roster.WriteCSV(&rosterText), os.WriteFile(rosterPath, rosterText.Bytes(), 0o600),
		os.WriteFile(measurementPath, []byte(measurement.DefaultTOML), 0o600), os.WriteFile(resultPath, result, 0o600),
		installed.WriteNetwork(networkPath, builder.Generations)); err != nil {
		return err
	}
	input, digest := fmt.Sprint(relayCount, " relays"), codec.HashBytes(result).String()
	planErr := b.timeCommand(ctx, "plan", input, []string{"plan", "--measurement", measurementPath, "--roster", rosterPath, "--format", "json"}, func(c command) error {
		output, err := c.readOutput()
		var actual plan.Plan
		if err == nil && (json.Unmarshal(output, &actual) != nil || actual.RelayCount != relayCount || len(actual.Statistics) != len(builder.Measurement.Statistics)) {
			err = fmt.Errorf("output does not cover every relay and statistic:\n%s", output)
		}
		return err
	})
	return errors.Join(planErr, b.timeCommand(ctx, "verify", input, []string{"verify", "--network", networkPath, resultPath}, func(c command) error {
		output, err := c.readOutput()
		if err == nil && !bytes.Contains(output, []byte(digest)) {
			err = fmt.Errorf("output lacks the digest %s:\n%s", digest, output)
		}
		return err
	}))
}

// writeEvents writes eventCount valid events, by repeating a sample of the workload's traffic.
func (b *benchmark) writeEvents(path string, eventCount int) (circuitCount int64, err error) {
	const maxEventsPerRelay = 100
	model := traffic.NewModel(b.plan)
	var sample []traffic.Event
	for relayIndex := range b.plan.Relays {
		for eventIndex := range min(model.CountEvents(relayIndex), maxEventsPerRelay) {
			// The first events of a guard are all connections.
			if next := model.Generate(relayIndex, 1, model.CountEvents(relayIndex)-1-eventIndex); next.Kind != traffic.Malformed {
				sample = append(sample, next)
			}
		}
	}
	var lines []byte
	for index := range eventCount {
		next := &sample[index%len(sample)]
		lines = append(next.AppendJSON(lines), '\n')
		if next.Kind == traffic.ExitCircuit {
			circuitCount++
		}
	}
	return circuitCount, os.WriteFile(path, lines, 0o600)
}

// startCountingNetwork returns a network with little noise, once its relays count in round.
func (b *benchmark) startCountingNetwork(ctx context.Context, name string, schedule measurement.Schedule) (*localNetwork, api.Round, error) {
	m := measurement.NewDefault()
	m.Schedule = schedule
	for index := range m.Statistics {
		m.Statistics[index].UserBound = 1
	}
	var round api.Round
	n, err := b.createNetwork(ctx, name, m)
	if err != nil {
		return nil, round, err
	}
	if _, err = n.startNodes(); err == nil {
		round, err = n.waitForRound(time.Now().Add(schedule.RoundDuration+2*shortEnrollWindow), "counting")
	}
	if err != nil {
		n.stopNodes()
	}
	return n, round, err
}

func (b *benchmark) measureSend(ctx context.Context) error {
	n, round, err := b.startCountingNetwork(ctx, "send", newShortSchedule(shortRoundDuration))
	if err != nil {
		return err
	}
	defer n.stopNodes()
	var expected int64
	for _, eventCount := range []int{1, b.scaleCount(5_000_000, 100_000)} {
		path := b.getPath("events.jsonl")
		circuitCount, err := b.writeEvents(path, eventCount)
		if err != nil {
			return err
		}
		expected += repeatCount * circuitCount
		arguments := []string{"send", "--socket", n.GetPath(n.Relays[0].Name, layout.EventSocket), path}
		if err := b.timeCommand(n.ctx, "send", fmt.Sprint(eventCount, "-line file"), arguments, func(c command) error {
			_, err := c.readOutput()
			return err
		}); err != nil {
			return err
		}
	}
	return n.checkCircuitTotal(round, expected)
}

// checkCircuitTotal checks the totals from round until now, which have real noise, to six standard deviations.
func (n *localNetwork) checkCircuitTotal(round api.Round, expected int64) (err error) {
	var actual int64
	var variance float64
	for instant, end := round.Start, time.Now(); instant.Before(end); instant = round.End {
		round, err = n.waitForRound(instant, "published")
		if err != nil {
			return err
		}
		totals, err := api.FetchTotals(n.getURL(0), round.ID)
		index := slices.IndexFunc(totals.Counters, func(counter api.Counter) bool { return counter.Statistic == checkedStatistic })
		if index < 0 {
			return errors.Join(fmt.Errorf("round %s has no total of %s", round.ID, checkedStatistic), err)
		}
		counter := totals.Counters[index]
		actual = actual + counter.Value
		variance = variance + counter.Sigma*counter.Sigma
	}
	if tolerance := 6 * math.Sqrt(variance); math.Abs(float64(actual-expected)) > tolerance {
		return fmt.Errorf("published %s is %d, expected %d within %.0f", checkedStatistic, actual, expected, tolerance)
	}
	return nil
}
