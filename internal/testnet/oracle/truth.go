package oracle

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/traffic"
)

// truth holds the true counts of a set of events.
type truth struct {
	counters []uint64
	// clientCounts has the distinct clients of each bin of the distinct count.
	clientCounts []float64
	eventCount   uint64
}

// rule adds an event to one statistic. It shares no code with the relay's classifier.
type rule struct {
	statistic    *measurement.Statistic
	firstCounter int
	// portBins holds the bin of each port, if the statistic has classes or values.
	portBins []int32
}

// compileRules returns the rules that apply to each kind of event.
func compileRules(m *measurement.Measurement) (rules [traffic.KindCount][]rule) {
	firstCounter := 0
	for index := range m.Statistics {
		statistic := &m.Statistics[index]
		for kind := range traffic.KindCount {
			if kind.String() == statistic.Event {
				rules[kind] = append(rules[kind], rule{statistic, firstCounter, buildPortBins(statistic)})
			}
		}
		firstCounter += statistic.GetBinCount()
	}
	return rules
}

func buildPortBins(statistic *measurement.Statistic) []int32 {
	if statistic.GroupBy != "port" || len(statistic.Edges) > 0 {
		return nil
	}
	bins := slices.Repeat([]int32{int32(statistic.GetBinCount() - 1)}, math.MaxUint16+1)
	for classIndex, class := range statistic.Classes {
		for _, ports := range class.Members.Ranges {
			for port := ports.Low; port <= ports.High; port++ {
				bins[port] = int32(classIndex)
			}
		}
	}
	var bin int32
	for _, ports := range statistic.Values.Ranges {
		for port := ports.Low; port <= ports.High; port++ {
			bins[port] = bin
			bin++
		}
	}
	return bins
}

func readField(event *traffic.Event, name string) uint64 {
	switch name {
	case "port":
		return uint64(event.Port)
	case "bytes_read":
		return event.BytesRead
	case "bytes_written":
		return event.BytesWritten
	}
	panic("synthetic events have no numeric field " + name)
}

func (r *rule) addEvent(event *traffic.Event, counters []uint64) {
	bin := 0
	if r.portBins != nil {
		bin = int(r.portBins[event.Port])
	} else if r.statistic.GroupBy == "transport" {
		bin = slices.Index(r.statistic.Values.Strings, event.Transport)
	} else if edges := r.statistic.Edges; len(edges) > 0 {
		for value := int64(readField(event, r.statistic.GroupBy)); bin < len(edges) && value >= edges[bin]; {
			bin++
		}
	}
	if len(r.statistic.Sum) == 0 {
		counters[r.firstCounter+bin]++
	}
	for _, field := range r.statistic.Sum {
		counters[r.firstCounter+bin] += readField(event, field)
	}
}

// countSegments generates the events of segments again and counts them.
func (o *oracle) countSegments(segments []record.Segment) truth {
	counterCount := o.plan.Measurement.GetCounterCount()
	total := truth{counters: make([]uint64, counterCount), clientCounts: make([]float64, o.plan.Measurement.Distincts[0].GetBinCount())}
	seenClients := make([]atomic.Uint64, o.model.CountClients()/64+1)
	var mutex sync.Mutex
	parallel.ForRanges(len(segments), func(start, end int) {
		counters := make([]uint64, counterCount)
		for _, segment := range segments[start:end] {
			for index := segment.Start; index < segment.End; index++ {
				event := o.model.Generate(segment.Relay, segment.Round, index)
				for ruleIndex := range o.rules[event.Kind] {
					o.rules[event.Kind][ruleIndex].addEvent(&event, counters)
				}
				if event.Kind == traffic.GuardConnection {
					seenClients[event.Client/64].Or(1 << (event.Client % 64))
				}
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		addCounters(total.counters, counters)
	})
	for _, segment := range segments {
		total.eventCount += segment.End - segment.Start
	}
	for index := range seenClients {
		for word := seenClients[index].Load(); word != 0; word &= word - 1 {
			total.clientCounts[max(o.model.FindCountry(uint32(64*index+bits.TrailingZeros64(word))), 1)-1]++
		}
	}
	return total
}

func addCounters(total, addend []uint64) {
	for index, value := range addend {
		total[index] += value
	}
}
