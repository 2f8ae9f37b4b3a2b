package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// busiestRelayWeight is the roster weight of relay 0.
const busiestRelayWeight = 1e9

// Plan is a valid workload with everything that follows from its seed.
type Plan struct {
	Workload
	// Text is the workload file.
	Text        []byte
	Measurement *measurement.Measurement
	// Relays holds the rows of the roster, without public keys.
	Relays []roster.Relay
	// RelayFaults holds, for each relay, the indexes of the faults that select it or its source.
	RelayFaults [][]int
	// Groups holds the relay indexes of each relay process. The same faults select all relays of a group.
	Groups [][]int
}

// FormatRelayName returns the name of a relay in the roster and in the network directory.
func FormatRelayName(index int) string { return fmt.Sprintf("relay-%d", index) }

// FormatOperatorName returns the name of an operator in the roster.
func FormatOperatorName(index int) string { return fmt.Sprintf("operator-%d", index) }

// DeriveSeed returns 32 bytes that depend only on a workload's seed and on labels.
func DeriveSeed(seed int64, labels ...any) [32]byte {
	return codec.HashValue([]any{"kalcount-testnet", seed, labels})
}

// DeriveNoiseSeed returns the seed of one relay's noise in the round that starts at roundStart.
func DeriveNoiseSeed(seed, roundStart int64, relayKey [32]byte) [32]byte {
	return DeriveSeed(seed, "noise", roundStart, relayKey)
}

func newPlan(w Workload, text []byte) (*Plan, error) {
	m, err := w.buildMeasurement()
	if err != nil {
		return nil, err
	}
	p := &Plan{Workload: w, Text: text, Measurement: m}
	random := rand.New(rand.NewChaCha8(DeriveSeed(w.Seed, "plan")))
	operators := p.drawRelays(random)
	if err := p.selectTargets(random, operators); err != nil {
		return nil, err
	}
	p.groupRelays()
	return p, nil
}

// drawRelays sets p.Relays and returns each relay's operator index. A bridge has no other role.
func (p *Plan) drawRelays(random *rand.Rand) []int {
	relayCount := p.Network.RelayCount
	operators := random.Perm(relayCount)
	guardRanks := random.Perm(relayCount)
	exitRanks := random.Perm(relayCount)
	p.Relays = make([]roster.Relay, relayCount)
	exitOrder := make([]*roster.Relay, relayCount)
	for index := range p.Relays {
		operators[index] %= p.Network.OperatorCount
		relay := &p.Relays[index]
		relay.Name, relay.Operator = FormatRelayName(index), FormatOperatorName(operators[index])
		relay.Weight = uint64(math.Ceil(busiestRelayWeight * math.Pow(float64(index+1), -p.Traffic.RelaySkew)))
		if guardRanks[index] >= relayCount-scaleCount(p.Network.BridgeFraction, relayCount) {
			relay.Roles = BridgeRole
		} else if guardRanks[index] < scaleCount(p.Network.GuardFraction, relayCount) {
			relay.Roles = roster.Guard
		}
		exitOrder[exitRanks[index]] = relay
	}
	exitOrder = slices.DeleteFunc(exitOrder, func(relay *roster.Relay) bool { return relay.Roles == BridgeRole })
	for _, relay := range exitOrder[:min(scaleCount(p.Network.ExitFraction, relayCount), len(exitOrder))] {
		relay.Roles = relay.Roles.Union(roster.Exit)
	}
	return operators
}

func scaleCount(fraction float64, count int) int { return int(math.Round(fraction * float64(count))) }

// selectTargets sets Selected of each fault, in scheduled order, and p.RelayFaults.
func (p *Plan) selectTargets(random *rand.Rand, operators []int) error {
	computeTime := func(faultIndex int) time.Duration {
		fault := &p.Faults[faultIndex]
		return p.ComputePhaseOffset(fault.Round, fault.Phase) + fault.GetOffset()
	}
	order := ListIndexes(len(p.Faults))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(computeTime(a), computeTime(b)) })

	p.RelayFaults = make([][]int, len(p.Relays))
	for _, faultIndex := range order {
		fault := &p.Faults[faultIndex]
		// A fraction spares the relays that are down or lying.
		isExempt := func(relayIndex int) bool {
			return slices.ContainsFunc(p.RelayFaults[relayIndex], func(earlierIndex int) bool {
				earlier := &p.Faults[earlierIndex]
				return (earlier.Action.EndsProcess() || earlier.Action == Pause || earlier.Action == Lie) &&
					(earlier.Duration == nil || computeTime(earlierIndex)+earlier.Duration.Duration > computeTime(faultIndex))
			})
		}
		selected := slices.Clone(fault.Indexes)
		if len(selected) == 0 {
			selected = random.Perm(p.countCandidates(fault.Target))
			count := max(scaleCount(fault.Fraction, len(selected)), 1)
			if fault.Target == Relay || fault.Target == Source {
				selected = slices.DeleteFunc(selected, isExempt)
			}
			selected = selected[:min(count, len(selected))]
			if len(selected) == 0 {
				return fmt.Errorf("fault %d selects nothing: no relay is running at that time", faultIndex+1)
			}
		}
		slices.Sort(selected)
		fault.Selected = slices.Compact(selected)
		if fault.Target == Operator {
			fault.Selected = listRelaysOfOperators(operators, fault.Selected)
		}
		if fault.Target.IsCollector() {
			fault.SelectedNodes = slices.DeleteFunc(p.Network.ListNodes(), func(node Node) bool {
				return node.GetRole() != fault.Target || !slices.Contains(fault.Selected, max(node.Collector-1, 0)) ||
					len(fault.Nodes) > 0 && !slices.Contains(fault.Nodes, node.Index)
			})
			continue
		}
		for _, relayIndex := range fault.Selected {
			p.RelayFaults[relayIndex] = append(p.RelayFaults[relayIndex], faultIndex)
		}
	}
	return nil
}

func listRelaysOfOperators(operators, sortedOperators []int) (relayIndexes []int) {
	for relayIndex, operator := range operators {
		if _, isSelected := slices.BinarySearch(sortedOperators, operator); isSelected {
			relayIndexes = append(relayIndexes, relayIndex)
		}
	}
	return relayIndexes
}

// groupRelays sets p.Groups. It assigns relays to groups in rotation, so that the busiest do not share a process.
func (p *Plan) groupRelays() {
	var keys []string
	relaysByFaults := map[string][]int{}
	for relayIndex, faultIndexes := range p.RelayFaults {
		key := fmt.Sprint(faultIndexes)
		if relaysByFaults[key] == nil {
			keys = append(keys, key)
		}
		relaysByFaults[key] = append(relaysByFaults[key], relayIndex)
	}
	for _, key := range keys {
		p.Groups = append(p.Groups, Distribute(relaysByFaults[key], (len(relaysByFaults[key])-1)/p.Network.RelaysPerProcess+1)...)
	}
}

// Distribute assigns values to groupCount groups in rotation.
func Distribute(values []int, groupCount int) [][]int {
	groups := make([][]int, groupCount)
	for position, value := range values {
		groups[position%groupCount] = append(groups[position%groupCount], value)
	}
	return groups
}

// ListIndexes returns the integers from 0 to count-1.
func ListIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
