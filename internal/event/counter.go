package event

// statisticCounter adds events to one statistic.
type statisticCounter struct {
	sumFields           []int
	firstCounter        int
	filters, dimensions []*matcher
	// Both are 0 for a statistic without an interval.
	intervalSeconds, intervalCount int
	// hasPreviousBins is set if the plan's previous statistic puts every event in the same bin, as a count and a sum by port do.
	hasPreviousBins bool
}

// findBin returns the bin of an event at the given second of the round, or noBin.
func (s *statisticCounter) findBin(line []byte, values []fieldValue, second int) int {
	if !matchesFilters(s.filters, line, values) {
		return noBin
	}
	combined := 0
	for _, dimension := range s.dimensions {
		bin := dimension.findBin(line, values)
		if bin == noBin {
			return noBin
		}
		combined = combined*(dimension.otherBin+1) + bin
	}
	if s.intervalCount > 0 {
		return combined*s.intervalCount + min(second/s.intervalSeconds, s.intervalCount-1)
	}
	return combined
}

// addToCounters adds the event's increments times sign, and reports whether one of their counters has reached 2^63.
func (p *typePlan) addToCounters(line []byte, second int, values []fieldValue, counters []uint64, sign int64) (hasOverflowed bool) {
	var union uint64
	var bin int
	for index := range p.statistics {
		statistic := &p.statistics[index]
		if !statistic.hasPreviousBins {
			bin = statistic.findBin(line, values, second)
		}
		if bin == noBin {
			continue
		}
		var increment uint64
		if len(statistic.sumFields) == 0 {
			increment = 1
		}
		for _, field := range statistic.sumFields {
			increment += uint64(values[field].integer)
		}
		counter := &counters[statistic.firstCounter+bin]
		*counter += increment * uint64(sign)
		union |= *counter
	}
	return int64(union) < 0
}
