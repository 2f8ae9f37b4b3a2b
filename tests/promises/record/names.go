package record

import (
	"fmt"
	"strings"
)

// RelayPrefix precedes a relay's index in its name.
const RelayPrefix = "relay-"

const nodeSeparator = "-node-"

// FormatRelayName returns the name of the relay with the given index.
func FormatRelayName(index int) string { return fmt.Sprint(RelayPrefix, index) }

// IsRelayName reports whether node names a relay.
func IsRelayName(node string) bool { return strings.HasPrefix(node, RelayPrefix) }

// FormatNodeName returns the name of a collector's node. Node 0 has the collector's name.
func FormatNodeName(collector string, index int) string {
	if index == 0 {
		return collector
	}
	return fmt.Sprint(collector, nodeSeparator, index)
}

// GetCollectorName returns the collector to which node belongs.
func GetCollectorName(node string) string {
	collector, _, _ := strings.Cut(node, nodeSeparator)
	return collector
}

// ListCollectors returns the names of the tally and the keepers.
func (s *Setup) ListCollectors() []string {
	names := []string{"tally"}
	for index := range s.KeeperCount {
		names = append(names, fmt.Sprint("keeper-", index))
	}
	return names
}

// ListNodes returns the names of the nodes of collectors.
func (s *Setup) ListNodes(collectors ...string) (names []string) {
	for _, collector := range collectors {
		nodeCount := s.KeeperNodeCount
		if collector == "tally" {
			nodeCount = s.TallyNodeCount
		}
		for index := range max(nodeCount, 1) {
			names = append(names, FormatNodeName(collector, index))
		}
	}
	return names
}
