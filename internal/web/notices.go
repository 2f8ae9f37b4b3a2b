package web

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/results"
)

// notice is a condition of the collector that every page shows.
type notice struct{ Text, Link, LinkText string }

func (p *pageRequest) listNotices() (notices []notice) {
	if p.catchUpError != nil {
		notices = append(notices, notice{Text: fmt.Sprintf("This %v. Its published rounds are final, but others may be missing.", p.catchUpError)})
	}
	var downNames, degradedNames []string
	for _, nodes := range p.health.Nodes {
		if nodes.IsIncoming {
			continue
		}
		if nodes.IsDown {
			downNames = append(downNames, nodes.Name)
		} else if hasLostRedundancy(nodes) {
			degradedNames = append(degradedNames, nodes.Name)
		}
	}
	if len(downNames) > 0 {
		notices = append(notices, notice{"No answer from " + strings.Join(downNames, ", ") + ". A round needs every collector.", "/about#collectors", "Collectors"})
	}
	if len(degradedNames) > 0 {
		text := "Redundancy lost at " + strings.Join(degradedNames, ", ") + ": a node does not answer."
		if len(downNames) == 0 {
			text += " Rounds go on."
		}
		notices = append(notices, notice{text, "/about#collectors", "Collectors"})
	}
	for _, round := range p.health.Rounds {
		if round.Shortfall != "" {
			notices = append(notices, notice{"An open round is at risk. " + round.Shortfall, "/rounds/" + round.ID, "Round " + round.ID})
		}
	}
	if text := results.FormatStaleness(p.entries, p.now); text != "" {
		notices = append(notices, notice{text, "/rounds", "Later rounds"})
	}
	return notices
}

// clearShortfallsDuringOutage omits the lack of relays while a collector is down, because no relay can enroll then.
func clearShortfallsDuringOutage(health node.Health) node.Health {
	if slices.ContainsFunc(health.Nodes, func(nodes node.CollectorNodes) bool { return nodes.IsDown && !nodes.IsIncoming }) {
		health.Rounds = slices.Clone(health.Rounds)
		for index := range health.Rounds {
			health.Rounds[index].Shortfall = ""
		}
	}
	return health
}

func hasLostRedundancy(nodes node.CollectorNodes) bool {
	return len(nodes.Unreachable) > 0 && len(nodes.Addresses) >= network.ReplicaCount
}

// collectorRow is a collector with its nodes as this node sees them. The site does not disclose their addresses.
type collectorRow struct {
	network.Collector
	Nodes, Warning string
}

func (p *pageRequest) buildAboutPage() (any, error) {
	var rows []collectorRow
	for _, collector := range p.GetGenerations().FindByRoundStart(p.now.Unix()).ListCollectors() {
		row := collectorRow{Collector: collector}
		if index := slices.IndexFunc(p.health.Nodes, func(nodes node.CollectorNodes) bool { return nodes.PublicKey == collector.PublicKey }); index >= 0 {
			nodes := p.health.Nodes[index]
			row.Nodes = fmt.Sprintf("%d of %d nodes answer", len(nodes.Addresses)-len(nodes.Unreachable), len(nodes.Addresses))
			if nodes.IsDown {
				row.Warning = "down"
			} else if hasLostRedundancy(nodes) {
				row.Warning = "redundancy lost"
			}
		}
		rows = append(rows, row)
	}
	return struct {
		page
		Collectors []collectorRow
	}{p.newPage("How to read these figures", "/about"), rows}, nil
}
