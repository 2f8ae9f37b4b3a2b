// Package results turns verified results and summaries into tables, CSV and JSON, and fetches and verifies them
// from a collector's public HTTP API.
package results

import (
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
)

// View is the readable form of a published round. It is not safe for concurrent use.
type View struct {
	Round  *protocol.Round
	Totals *protocol.Totals
	// Result is nil in the view of a summary.
	Result *protocol.Result
	// Recent holds up to RecentRoundCount earlier published rounds. Without them, no value is anomalous.
	Recent []*View
	// Estimates may be nil.
	Estimates *EstimateCache
	// Staleness is the warning of FormatStaleness, if the round was fetched as the latest.
	Staleness string
	// LateDisputedCount is that of the round's RoundEntry. No signature covers it.
	LateDisputedCount int
	// LateDisputes has their ascending roster indexes. Only a collector's own site knows them.
	LateDisputes []int

	// names lists the selected statistics, distinct counts and ratios. loaders has all, and builds each on first use.
	names   []string
	loaders map[string]func() *Statistic
}

// CountDisputed returns the number of included relays whose counts may lack events.
func (v *View) CountDisputed() int {
	return v.Totals.DisputedCount + min(max(v.LateDisputedCount, 0), v.Totals.IncludedCount)
}

// NewView returns the view of totals, which must have the shape of round.
func NewView(round *protocol.Round, totals *protocol.Totals) *View {
	view := &View{Round: round, Totals: totals, loaders: map[string]func() *Statistic{}}
	addLoader := func(name string, build func() *Statistic) {
		view.names = append(view.names, name)
		view.loaders[name] = sync.OnceValue(build)
	}
	m := &round.Measurement
	for index, values := range round.SplitCounters(totals) {
		addLoader(m.Statistics[index].Name, func() *Statistic { return view.newCounter(index, values) })
	}
	for index := range m.Distincts {
		addLoader(m.Distincts[index].Name, func() *Statistic { return view.newDistinct(index) })
	}
	for index := range m.Ratios {
		addLoader(m.Ratios[index].Name, func() *Statistic { return view.newRatio(&m.Ratios[index]) })
	}
	return view
}

// ComputeTotalEpsilon returns the sum of the counters' epsilon and that of each distinct count.
func (v *View) ComputeTotalEpsilon() float64 {
	return privacy.ComputeTotalEpsilon(&v.Round.Measurement)
}

// FindStatistic returns the statistic, distinct count or ratio with the given name, selected or not, or nil.
func (v *View) FindStatistic(name string) *Statistic {
	if load := v.loaders[name]; load != nil {
		return load()
	}
	return nil
}

// FindValue returns the statistic name, or its quantiles, with the index of bin. It returns nil if neither has that bin.
func (v *View) FindValue(name, bin string) (statistic *Statistic, binIndex int) {
	for s := v.FindStatistic(name); s != nil; s = s.Quantiles {
		if index := s.FindBin(bin, 0); index >= 0 {
			return s, index
		}
	}
	return nil, -1
}

// ListStatistics returns the selected statistics, each followed by its quantiles, then the distinct counts and the ratios.
func (v *View) ListStatistics() (statistics []*Statistic) {
	for _, name := range v.names {
		for s := v.FindStatistic(name); s != nil; s = s.Quantiles {
			statistics = append(statistics, s)
		}
	}
	return statistics
}

// ListNames returns the names of the selected statistics, distinct counts and ratios.
func (v *View) ListNames() []string { return v.names }

// KeepStatistics deselects the statistics that are not in names. An empty list keeps all.
func (v *View) KeepStatistics(names []string) {
	if len(names) > 0 {
		v.names = slices.DeleteFunc(v.names, func(name string) bool { return !slices.Contains(names, name) })
	}
}

// Exclusion names a relay that is not in a round's total.
type Exclusion struct {
	Relay  string `json:"relay"`
	Reason string `json:"reason"`
}

// ListRelays returns the included and the excluded relays in roster order. It requires v.Result.
func (v *View) ListRelays() (included []string, excluded []Exclusion) {
	included = make([]string, 0, v.Totals.IncludedCount)
	excluded = []Exclusion{}
	for index, inclusion := range v.Result.Proposal.Inclusions {
		if name := v.Result.Roster.Relays[index].Name; inclusion == protocol.Included {
			included = append(included, name)
		} else {
			excluded = append(excluded, Exclusion{name, inclusion.String()})
		}
	}
	return included, excluded
}
