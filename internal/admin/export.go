package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
)

// ExportNetwork writes the collector's network file to path, which must not exist, with the addresses that its running
// node knows in the generation in force and in later ones.
func ExportNetwork(ctx context.Context, output io.Writer, cfg *config.Config, path string) error {
	if err := cfg.CheckOutputPath(path); err != nil {
		return err
	}
	generations, err := config.LoadNetwork(cfg.Network)
	if err != nil {
		return err
	}
	report, err := status.Fetch(ctx, cfg)
	if err != nil {
		return err
	}
	if len(report.Nodes) == 0 {
		return fmt.Errorf("only a running %s knows the current addresses: start it", cfg.Role)
	}
	now := time.Now().Unix()
	// A collector whose nodes are those of the file keeps the addresses that a successor gives it.
	changed := slices.DeleteFunc(report.Nodes, func(nodes node.CollectorNodes) bool {
		return slices.Equal(nodes.Addresses, generations.FindCollector(nodes.PublicKey, now).ListAddresses())
	})
	state := installed.Open(cfg).GetState()
	for _, generation := range generations[slices.Index(generations, generations.FindByRoundStart(now)):] {
		instant := max(now, generation.Start)
		collectors := []*network.Collector{&generation.Tally}
		for index := range generation.Keepers {
			collectors = append(collectors, &generation.Keepers[index])
		}
		for _, collector := range collectors {
			key := collector.PublicKey
			// A move ends the present addresses, and only a record for that successor changes its own.
			if generations.FindAmendedGeneration(key, instant) != generations.FindAmendedGeneration(key, now) {
				records, err := ledger.ReadMemberships(state, key)
				if err != nil {
					return err
				}
				*collector = generations.ResolveCollector(key, instant, records)
			} else if index := slices.IndexFunc(changed, func(nodes node.CollectorNodes) bool { return nodes.PublicKey == key }); index >= 0 {
				collector.Address = changed[index].Addresses[0]
				collector.OtherAddresses = changed[index].Addresses[1:]
			}
		}
	}
	if err := createNetworkFile(path, generations); err != nil {
		return err
	}
	PrintGenerations(output, generations)
	return nil
}
