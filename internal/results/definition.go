package results

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
)

// formatDigest starts with a letter, which keeps a spreadsheet from reading digits, or text such as 12e34, as a number.
func formatDigest(parts ...any) string { return fmt.Sprintf("d%.11s", codec.HashValue(parts)) }

// GetDefinition returns a short digest for one bin. Values of two rounds are comparable if their digests are equal.
// A digest covers what is counted, for how long, and the scope of the estimate, but neither the noise nor the scale.
func (s *Statistic) GetDefinition(binIndex int) string {
	if s.defineBin == nil {
		s.defineBin = s.buildDefinitions()
	}
	return s.defineBin(binIndex)
}

// defineTotal is GetDefinition for all bins of a counter or a distinct count together.
func (s *Statistic) defineTotal() string {
	duration := s.view.Round.Measurement.Schedule.RoundDuration
	if distinct := s.Distinct; distinct != nil {
		return formatDigest(duration, string(s.Role), distinct.Event, distinct.Where, distinct.Field)
	}
	// Edges omit the events without their field.
	var requiredFields []string
	for _, grouping := range s.Counter.ListGroupings() {
		if len(grouping.Edges) > 0 {
			requiredFields = append(requiredFields, grouping.GroupBy)
		}
	}
	return formatDigest(duration, string(s.Role), s.Counter.Event, s.Counter.Where, s.Counter.Sum, requiredFields, s.view.GetScope())
}

func (s *Statistic) buildDefinitions() func(binIndex int) string {
	switch s.Kind {
	case KindRatio:
		o := s.operands
		return func(index int) string {
			operands := formatDigest(o.numerator.GetDefinition(o.findIndex(o.numerator, index)), o.denominator.GetDefinition(o.findIndex(o.denominator, index)))
			// The coverages of two roles do not cancel, so the included relays' ratio is another quantity than the network's.
			if o.numerator.Role != o.denominator.Role && s.GetValue(index).IsPartial {
				return formatDigest(operands, "included")
			}
			return operands
		}
	case KindQuantile:
		return func(int) string { return formatDigest(s.defineTotal(), s.Counter.Edges) }
	case KindDistinct:
		total := s.defineTotal()
		defineGroup := defineBins(total, []*measurement.Grouping{&s.Distinct.Grouping})
		firstGroupIndex := s.CountBins() - s.Distinct.GetBinCount()
		return func(index int) string {
			if s.GetBin(index) == "" {
				return total
			}
			return defineGroup(index - firstGroupIndex)
		}
	}
	defineGroup := defineBins(formatDigest(s.defineTotal(), s.Counter.Interval), s.Counter.ListGroupings())
	return func(index int) string { return defineGroup(index / max(s.Counter.IntervalCount, 1)) }
}

// defineBins returns the digest of a bin by its row-major index. Most bins share theirs, so it hashes each only once.
func defineBins(common string, groupings []*measurement.Grouping) func(binIndex int) string {
	var dimensions [][]string
	for _, grouping := range groupings {
		common = formatDigest(common, grouping.GroupBy, grouping.Match, grouping.Table)
		dimensions = append(dimensions, listMemberDigests(grouping))
	}
	digests := map[string]string{}
	return func(binIndex int) string {
		key := ""
		for _, members := range slices.Backward(dimensions) {
			key += members[binIndex%len(members)] + measurement.BinSeparator
			binIndex /= len(members)
		}
		if digests[key] == "" {
			digests[key] = formatDigest(common, key)
		}
		return digests[key]
	}
}

// listMemberDigests returns for each bin of g what decides its members, besides its name and the address table.
func listMemberDigests(g *measurement.Grouping) []string {
	members := make([]string, g.GetBinCount())
	if len(g.Edges) > 0 {
		return members
	} else if g.Table != nil {
		// A table maps addresses to indexes, so its digest does not say which name has which addresses.
		for index := range members {
			members[index] = strconv.Itoa(index)
		}
		return members
	}
	for index, class := range g.Classes {
		members[index] = formatDigest(class.Members)
	}
	members[len(members)-1] = formatDigest(members[:len(g.Classes)], g.Values)
	if g.Match != measurement.MatchSuffix {
		addOtherSpellings(members, g)
		return members
	}
	binIndexes := map[string]int{}
	for index, suffix := range g.ListStrings {
		binIndexes[suffix] = index
	}
	// A longer suffix takes hosts from each shorter one.
	for _, suffix := range g.ListStrings {
		for _, parent, ok := strings.Cut(suffix, "."); ok; _, parent, ok = strings.Cut(parent, ".") {
			if index, isListed := binIndexes[parent]; isListed {
				members[index] = formatDigest(members[index], suffix)
			}
		}
	}
	return members
}

// addOtherSpellings extends the digests of bins whose strings differ only in letter case. An event goes to the bin of its exact
// spelling, and else to the first of them.
func addOtherSpellings(members []string, g *measurement.Grouping) {
	foldText := func(text string) string { return strings.ToLower(strings.ToUpper(norm.NFD.String(text))) }
	spellings := map[string][]string{}
	for _, text := range g.ListStrings {
		spellings[foldText(text)] = append(spellings[foldText(text)], text)
	}
	digests := map[string]string{}
	for folded, texts := range spellings {
		if len(texts) > 1 {
			digests[folded] = formatDigest(texts)
		}
	}
	for index, text := range g.ListStrings {
		if digest := digests[foldText(text)]; digest != "" {
			members[index] = formatDigest(members[index], digest)
		}
	}
}
