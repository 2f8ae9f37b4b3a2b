package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/benchmark/procfs"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const day = protocol.RoundID(24 * 60 * 60)

func getToday() protocol.RoundID { return protocol.RoundID(time.Now().Unix()) / day * day }

// history is a network whose keepers hold daily results. In the round with index I, checkedStatistic is I.
type history struct {
	*localNetwork
	firstRound protocol.RoundID
	roundCount int
}

func (h *history) getRoundID(index int) protocol.RoundID {
	return h.firstRound + protocol.RoundID(index)*day
}

// writeRounds fills the state directory of keeper 0 through its ledger.
func (h *history) writeRounds() error {
	name := workload.Node{Collector: 1}.GetName()
	store, err := storage.Open(h.GetPath(name, layout.StateDirectory))
	if err != nil {
		return err
	}
	settings := &node.Settings{Generations: h.builder.Generations}
	settings.Measurements = append(settings.Measurements, node.ApproveMeasurement(h.builder.Measurement))
	settings.Rosters = append(settings.Rosters, node.ApproveRoster(h.builder.Roster))
	env, _ := nodetest.NewEnvironment(protocoltest.NewKey(name), store, settings, time.Now())
	env.Logger = slog.New(slog.DiscardHandler)
	// Without this file the keepers would count as restored, and list no round until the tally has run.
	complete := protocol.NewRange(0, time.Now().Unix())
	if err := store.Write(ledger.RangesName, codec.Encode(protocol.History{Complete: complete, Searched: complete, CreatedAt: 1})); err != nil {
		return errors.Join(err, store.Close())
	}
	rounds := ledger.Open(env)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < h.roundCount && h.ctx.Err() == nil; index++ {
		group.Go(func() error {
			outcome := protocoltest.Outcome{Counts: map[string][]int64{checkedStatistic: {int64(index)}}}
			publication := h.builder.BuildPublication(panicReporter{}, h.getRoundID(index), outcome)
			return rounds.Merge(&protocol.Evidence{Round: publication.Round.ID, Result: publication.Encoded, Receipts: publication.Summary.Receipts})
		})
	}
	return errors.Join(group.Wait(), store.Close(), h.ctx.Err())
}

// linkRounds gives the other keepers hard links to the files of keeper 0. A store replaces files and never modifies them.
func (h *history) linkRounds() (err error) {
	getDirectory := func(collectorIndex int, name string) string {
		return filepath.Join(h.GetPath(workload.Node{Collector: collectorIndex}.GetName(), layout.StateDirectory), name)
	}
	for _, name := range ledger.ListDirectories() {
		paths, _ := filepath.Glob(filepath.Join(getDirectory(1, name), "*"))
		for index := 2; index <= h.KeeperCount && err == nil; index++ {
			err = os.MkdirAll(getDirectory(index, name), 0o700)
			for _, path := range paths {
				err = errors.Join(err, os.Link(path, filepath.Join(getDirectory(index, name), filepath.Base(path))))
			}
		}
	}
	for index := 2; index <= h.KeeperCount && err == nil; index++ {
		err = os.Link(getDirectory(1, ledger.RangesName), getDirectory(index, ledger.RangesName))
	}
	return err
}

// checkRoundList fails unless a collector lists every stored round as published.
func (h *history) checkRoundList(collectorIndex int) error {
	rounds, err := api.FetchRounds(h.getURL(collectorIndex))
	for index := 0; index < h.roundCount && err == nil; index++ {
		if id := h.getRoundID(index).String(); index >= len(rounds) || rounds[index].ID != id || rounds[index].State != "published" {
			err = fmt.Errorf("collector %d does not list round %s as published", collectorIndex, id)
		}
	}
	return err
}

// timeStartup starts a collector, and records the time until it lists every round.
func (b *benchmark) timeStartup(h *history, name string, collectorIndex int) (*nodeProcess, error) {
	start := time.Now()
	process, err := h.startCollector(collectorIndex)
	if err != nil {
		return nil, err
	}
	if err := waitUntil(h.ctx, func() error { return h.checkRoundList(collectorIndex) }); err != nil {
		return nil, err
	}
	wallTime := time.Since(start)
	cpuTime, cpuErr := procfs.ReadCPUTime(process.id)
	residentBytes, memoryErr := procfs.ReadPeakResidentBytes(process.id)
	b.addInterfaceRow(name, fmt.Sprint(h.roundCount, " rounds"), wallTime, formatSeconds(cpuTime.Seconds())+" CPU, "+formatMebibytes(residentBytes))
	return process, errors.Join(cpuErr, memoryErr)
}

func (b *benchmark) measureHistory(ctx context.Context, roundCount int) error {
	n, err := b.createNetwork(ctx, fmt.Sprint("history-", roundCount), measurement.NewDefault())
	if err != nil {
		return err
	}
	defer n.stopNodes()
	h := &history{n, getToday() - protocol.RoundID(roundCount)*day, roundCount}
	if err := errors.Join(h.writeRounds(), h.linkRounds()); err != nil {
		return err
	}
	for index := 2; index <= h.KeeperCount; index++ {
		if _, err := h.startCollector(index); err != nil {
			return err
		}
	}
	for index := 2; index <= h.KeeperCount; index++ {
		if err := waitUntil(h.ctx, func() error { _, err := api.FetchBytes(h.getURL(index) + "/metrics"); return err }); err != nil {
			return err
		}
	}
	if _, err := b.timeStartup(h, "keeper start-up", 1); err != nil {
		return err
	}
	tally, err := b.timeStartup(h, "catch-up of an empty tally", 0)
	if err != nil {
		return err
	}
	tally.stop()
	if _, err := b.timeStartup(h, "tally start-up", 0); err != nil {
		return err
	}
	start := time.Now()
	list, err := api.FetchBytes(h.getURL(0) + "/v1/rounds")
	b.addInterfaceRow("`/v1/rounds`", fmt.Sprint(roundCount, " rounds"), time.Since(start), formatKilobytes(float64(len(list))))
	if err != nil {
		return err
	}
	return b.measureResults(h)
}

func (b *benchmark) measureResults(h *history) error {
	rowsPerRound := h.Measurement.GetCounterCount() + len(h.Measurement.Distincts)
	lastIndex := h.roundCount - 1
	selectSeries := func(firstIndex int, flags ...string) []string {
		return append(flags, "--from", h.getRoundID(firstIndex).String(), "--to", h.getRoundID(lastIndex).String())
	}
	lastYearIndex := max(h.roundCount-365, 0)
	for _, query := range []struct {
		name                     string
		flags                    []string
		firstIndex, rowsPerRound int
	}{
		{"results", nil, lastIndex, rowsPerRound},
		{"results --from", selectSeries(0), 0, rowsPerRound},
		{"results --from --statistic", selectSeries(0, "--statistic", checkedStatistic), 0, 1},
		{"results --from --verify-full", selectSeries(lastYearIndex, "--verify-full"), lastYearIndex, rowsPerRound},
	} {
		arguments := append([]string{"results", "--url", h.getURL(0), "--network", filepath.Join(h.Directory, layout.NetworkFile), "--format", "csv"}, query.flags...)
		selectedCount := h.roundCount - query.firstIndex
		if err := b.timeCommand(h.ctx, query.name, fmt.Sprint(selectedCount, " of ", h.roundCount, " rounds"), arguments, func(c command) error {
			reader, writer := io.Pipe()
			c.Stdout = writer
			go func() { _, err := c.readOutput(); writer.CloseWithError(err) }()
			defer reader.Close()
			return checkSeries(reader, query.firstIndex, selectedCount, query.rowsPerRound)
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkSeries checks the number of CSV rows, and the value of checkedStatistic in each round from firstIndex on.
func checkSeries(output io.Reader, firstIndex, roundCount, rowsPerRound int) error {
	const valueColumn = 4
	lines := bufio.NewScanner(output)
	marker := []byte("," + checkedStatistic + ",")
	lines.Buffer(make([]byte, mebibyte), mebibyte)
	rowCount, checkedCount := -1, 0
	for ; lines.Scan(); rowCount++ {
		if !bytes.Contains(lines.Bytes(), marker) {
			continue
		}
		if cells := bytes.Split(lines.Bytes(), []byte(",")); len(cells) <= valueColumn || string(cells[valueColumn]) != strconv.Itoa(firstIndex+checkedCount) {
			return fmt.Errorf("row is %s, expected the value %d", lines.Bytes(), firstIndex+checkedCount)
		}
		checkedCount++
	}
	if lines.Err() == nil && (checkedCount != roundCount || rowCount != roundCount*rowsPerRound) {
		return fmt.Errorf("output has %d rows of %d rounds, expected %d rows in each of %d", rowCount, checkedCount, rowsPerRound, roundCount)
	}
	return lines.Err()
}
