package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// measureRosters times the commands that read a large roster. Each run has its own files and its own keeper.
func (b *benchmark) measureRosters(ctx context.Context) error {
	relayCount := b.scaleCount(250_000, 1000)
	n, err := b.createNetwork(ctx, "rosters", measurement.NewDefault())
	if err != nil {
		return err
	}
	defer n.stopNodes()
	addedLine := fmt.Sprintf("added,%s,added,guard\n", codec.HashBytes(nil))
	if err := errors.Join(
		os.WriteFile(filepath.Join(n.Directory, "listing.csv"), formatListing(relayCount, 1), 0o600),
		os.WriteFile(filepath.Join(n.Directory, "weights.csv"), formatListing(relayCount, 2), 0o600),
		os.WriteFile(filepath.Join(n.Directory, "added.csv"), []byte(addedLine), 0o600),
		os.WriteFile(filepath.Join(n.Directory, "default.toml"), []byte(measurement.DefaultTOML), 0o600),
	); err != nil {
		return err
	}
	commands := []struct {
		name, arguments, expectedText string
	}{
		{"`roster import`", "roster import --output ROSTER listing.csv", fmt.Sprint(relayCount, " relays")},
		{"`roster add`", "roster add --roster ROSTER added.csv", fmt.Sprint(relayCount+1, " relays")},
		{"`roster remove`", "roster remove --roster ROSTER added", fmt.Sprint(relayCount, " relays")},
		{"`plan`", "plan --measurement default.toml --roster ROSTER", checkedStatistic},
		{"`approve` of new relays", "approve --config CONFIG ROSTER", fmt.Sprint(relayCount, " relays")},
		{"`roster weights`", "roster weights --roster ROSTER weights.csv", fmt.Sprint(relayCount, " relays")},
		{"`approve` of new weights", "approve --config CONFIG ROSTER", "weight"},
		{"`roster compare`", "roster compare ROSTER roster-0.csv", fmt.Sprint(relayCount, " relays")},
	}
	for _, timed := range commands {
		var wallTimes, cpuTimes []time.Duration
		for index := range repeatCount {
			configPath := n.GetPath(workload.Node{Collector: 1 + index}.GetName(), config.FileName)
			paths := strings.NewReplacer("ROSTER", fmt.Sprintf("roster-%d.csv", index), "CONFIG", configPath)
			arguments := strings.Fields(timed.arguments)
			for position := range arguments {
				arguments[position] = paths.Replace(arguments[position])
			}
			c := newCommand(ctx, n.binary, arguments...)
			c.Dir = n.Directory
			start := time.Now()
			output, err := c.readOutput()
			if err != nil {
				return err
			}
			wallTimes = append(wallTimes, time.Since(start))
			cpuTimes = append(cpuTimes, c.ProcessState.UserTime()+c.ProcessState.SystemTime())
			if !bytes.Contains(output, []byte(timed.expectedText)) {
				return fmt.Errorf("the output of %s lacks %q:\n%.2000s", timed.name, timed.expectedText, output)
			}
		}
		b.addInterfaceRow(timed.name, fmt.Sprint(relayCount, " relays"), findMedian(wallTimes), formatSeconds(findMedian(cpuTimes).Seconds())+" CPU")
	}
	return nil
}

// formatListing returns a directory's listing in random order, with an operator per 2.5 relays. Only the weights depend on weightSeed.
func formatListing(relayCount int, weightSeed uint64) []byte {
	relayRandom := rand.New(rand.NewPCG(0, 0))
	weightRandom := rand.New(rand.NewPCG(weightSeed, 0))
	flags := []string{"Fast Running", "Fast Guard Running Stable", "Fast Guard Running", "Exit Fast Running"}
	listing := []byte("name,public_key,operator,roles,weight\n")
	for range relayCount {
		name := strconv.FormatUint(relayRandom.Uint64(), 36)
		listing = fmt.Appendf(listing, "%s,%s,operator-%d@example.org,%s,%d\n", name, codec.HashBytes([]byte(name)),
			relayRandom.IntN(relayCount*2/5), flags[relayRandom.IntN(len(flags))], 1+weightRandom.IntN(100_000))
	}
	return listing
}
