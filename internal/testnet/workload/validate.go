package workload

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/countries"
)

const (
	maxRoundCount  = 100_000
	maxEventCount  = 1 << 40
	maxClientCount = 1 << 30
	maxSkew        = 10
	// maxRelaysPerProcess keeps a process below 20,000 open files.
	maxRelaysPerProcess = 2000
)

// keyError is a defect of one key in the index-th table with the given name.
type keyError struct {
	table, key, cause string
	index             int
}

func (e *keyError) Error() string { return e.key + " " + e.cause }

func (e *keyError) setTable(table string, index int) *keyError {
	if e != nil {
		e.table = table
		e.index = index
	}
	return e
}

func checkRange[Number int | float64](key string, value, low, high Number) *keyError {
	if value >= low && value <= high {
		return nil
	}
	return &keyError{key: key, cause: fmt.Sprintf("is %v, expected %v to %v", value, low, high)}
}

func checkChoice[Name ~string](key string, value Name, choices []Name) *keyError {
	if slices.Contains(choices, value) {
		return nil
	}
	return &keyError{key: key, cause: fmt.Sprintf("is %q, expected one of %q", value, choices)}
}

func checkNodeKey(key string, role Target, nodeCount int) *keyError {
	if err := CheckNodeCount(role, nodeCount); err != nil {
		return &keyError{key: key, cause: err.Error()}
	}
	return nil
}

func checkNoiseFraction(value any) *keyError {
	fraction, err := measurement.ParseNoiseFraction(value)
	if err != nil {
		return &keyError{key: "noise_fraction", cause: err.Error()}
	}
	return checkRange("noise_fraction", fraction.ToFloat(), 0, 1)
}

func (w *Workload) validate() *keyError {
	n := &w.Network
	t := &w.Traffic
	err := cmp.Or(
		checkRange("rounds", w.RoundCount, 1, maxRoundCount),
		checkRange("min_included_fraction", w.Privacy.MinIncludedFraction, 0, 1).setTable("privacy", 0),
		checkNoiseFraction(w.Privacy.NoiseFraction).setTable("privacy", 0),
		cmp.Or(
			checkRange("relays", n.RelayCount, 1, roster.MaxRelayCount),
			checkRange("operators", n.OperatorCount, 1, n.RelayCount),
			checkRange("keepers", n.KeeperCount, network.MinKeeperCount, network.MaxKeeperCount),
			checkNodeKey("tally_nodes", Tally, n.TallyNodeCount),
			checkNodeKey("keeper_nodes", Keeper, n.KeeperNodeCount),
			checkRange("counters", cmp.Or(n.CounterCount, 2), 2, measurement.MaxCounterCount),
			checkRange("guard_fraction", n.GuardFraction, 0, 1),
			checkRange("exit_fraction", n.ExitFraction, 0, 1),
			checkRange("bridge_fraction", n.BridgeFraction, 0, 1),
			checkRange("countries", n.CountryCount, 0, len(countries.Counts)),
			checkRange("relays_per_process", n.RelaysPerProcess, 1, maxRelaysPerProcess),
		).setTable("network", 0),
		cmp.Or(
			checkRange("events_per_round", t.EventsPerRound, 0, maxEventCount),
			checkRange("clients", t.ClientCount, 0, maxClientCount),
			checkRange("guards_per_client", t.GuardsPerClient, 1, 100),
			checkRange("relay_skew", t.RelaySkew, 0, maxSkew),
			checkRange("counter_skew", t.CounterSkew, 0, maxSkew),
			checkRange("client_skew", t.ClientSkew, 0, maxSkew),
		).setTable("traffic", 0),
	)
	if w.Surge != nil {
		err = cmp.Or(err, cmp.Or(
			checkRange("round", w.Surge.Round, 1, w.RoundCount),
			checkRange("country", w.Surge.Country, 1, n.CountryCount),
			checkRange("factor", w.Surge.Factor, 1, float64(maxClientCount/max(t.ClientCount, 1))),
		).setTable("surge", 0))
	}
	for index := range w.Faults {
		err = cmp.Or(err, w.validateFault(&w.Faults[index]).setTable("faults", index))
	}
	for index, expectation := range w.Expectations {
		err = cmp.Or(err, cmp.Or(
			checkRange("round", expectation.Round, 1, w.RoundCount),
			checkChoice("outcome", expectation.Outcome, []Outcome{ExpectPublished, ExpectNoResult, ExpectEither}),
			checkRange("min_included_fraction", expectation.MinIncludedFraction, 0, 1),
		).setTable("expect", index))
	}
	return err
}

func (w *Workload) validateFault(fault *Fault) *keyError {
	actions := nodeActions
	if fault.Target == Source {
		actions = sourceActions
	}
	err := cmp.Or(
		checkRange("round", fault.Round, 1, w.RoundCount),
		checkChoice("phase", fault.Phase, Phases),
		checkChoice("target", fault.Target, targets),
		checkChoice("action", fault.Action, actions),
		checkRange("fraction", fault.Fraction, 0, 1),
	)
	for _, index := range fault.Indexes {
		err = cmp.Or(err, checkRange("indexes", index, 0, w.countCandidates(fault.Target)-1))
	}
	for _, index := range fault.Nodes {
		if !fault.Target.IsCollector() {
			return cmp.Or(err, &keyError{key: "nodes", cause: "is set, but applies only to the targets tally and keeper"})
		}
		err = cmp.Or(err, checkRange("nodes", index, 0, w.Network.CountNodes(fault.Target)-1))
	}
	if fault.Direction != "" {
		err = cmp.Or(err, checkChoice("direction", fault.Direction, []Direction{Inbound, Outbound}))
	}
	switch hasFraction, hasIndexes := fault.Fraction > 0, len(fault.Indexes) > 0; {
	case err != nil:
		return err
	case hasFraction && hasIndexes:
		return &keyError{key: "fraction", cause: "and indexes are both set, expected one of them"}
	case !hasFraction && !hasIndexes && fault.Target != Tally:
		return &keyError{key: "target", cause: "needs fraction or indexes"}
	case fault.Action.IsInstant() && fault.Duration != nil:
		return &keyError{key: "duration", cause: fmt.Sprintf("is set, but the action %s has none", fault.Action)}
	case fault.Action == Lie && (fault.Target.IsCollector() || fault.Amount.Duration != 0):
		return &keyError{key: "action", cause: "is lie, which applies to relays and operators, and takes a number as its amount"}
	case fault.Action != Lie && fault.Amount.Multiple != 0:
		return &keyError{key: "amount", cause: `is a number, which applies only to the action lie; skew takes a duration such as "3s"`}
	case (fault.Action == Skew) != (fault.Amount.Duration != 0):
		return &keyError{key: "amount", cause: "must be set for the action skew, and only for it"}
	case fault.Direction != "" && (fault.Action != Partition || !fault.Target.IsCollector()):
		return &keyError{key: "direction", cause: "is set, but applies only to a partition of the tally or of keepers"}
	case fault.Action == Duplicate && fault.Target == Keeper:
		return &keyError{key: "action", cause: "is duplicate, which applies to relays and the tally: two copies of a keeper could sign two sets"}
	}
	return nil
}

// countCandidates returns the number of values that an index of target can take.
func (w *Workload) countCandidates(target Target) int {
	switch target {
	case Tally:
		return 1
	case Keeper:
		return w.Network.KeeperCount
	case Operator:
		return w.Network.OperatorCount
	default:
		return w.Network.RelayCount
	}
}
