package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
)

// ExportNetwork writes the collector's network file to path, which must not exist, with the addresses that its running
// node knows in the generation in force and in later ones.
func ExportNetwork(ctx context.Context, output io.Writer, cfg *config.Config, path string) error {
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
	for _, generation := range generations[slices.Index(generations, generations.FindByRoundStart(now)):] {
		updateAddresses(generation, changed)
	}
	if err := createNetworkFile(path, generations); err != nil {
		return err
	}
	PrintGenerations(output, generations)
	return nil
}

// updateAddresses gives each collector of generation the addresses that known has for its key.
func updateAddresses(generation *network.Generation, known []node.CollectorNodes) {
	update := func(collector *network.Collector) {
		if index := slices.IndexFunc(known, func(nodes node.CollectorNodes) bool { return nodes.PublicKey == collector.PublicKey }); index >= 0 {
			collector.Address = known[index].Addresses[0]
			collector.OtherAddresses = known[index].Addresses[1:]
		}
	}
	update(&generation.Tally)
	for index := range generation.Keepers {
		update(&generation.Keepers[index])
	}
}
