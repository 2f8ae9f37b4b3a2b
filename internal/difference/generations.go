package difference

import (
	"io"
	"strings"

	"github.com/kalvane/kalcount/internal/network"
)

// CompareGenerations writes the differences between the collectors of two generations.
func CompareGenerations(output io.Writer, before, after *network.Generation) {
	listProperties := func(generation *network.Generation) properties {
		items := properties{}
		for index, collector := range generation.ListCollectors() {
			items[FormatCollector(index, collector)] = map[string]any{"address": FormatAddresses(collector), "public_key": collector.PublicKey}
		}
		return items
	}
	Writer{output, true}.writeDifferences(listProperties(before), listProperties(after))
}

// FormatCollector names the collector at index of Generation.ListCollectors.
func FormatCollector(index int, collector network.Collector) string {
	if index == 0 {
		return "tally " + collector.Name
	}
	return "keeper " + collector.Name
}

// FormatAddresses lists the addresses of collector by slot.
func FormatAddresses(collector network.Collector) string {
	return strings.Join(collector.ListAddresses(), " and ")
}
