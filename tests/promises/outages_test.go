package promises

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// Offsets in seconds around the only round of an outage scenario.
const (
	// beforeEndOffset precedes the round's end, and so every report.
	beforeEndOffset = 17
	// beforeVoteOffset follows every report, so a keeper that fails then does not delay the proposal.
	beforeVoteOffset = 28.5
	// afterVoteOffset follows the votes of the keepers that ran at the report deadline.
	afterVoteOffset = 35
	expiryOffset    = roundSeconds + graceSeconds + timeoutSeconds
	lastGraceOffset = expiryOffset - graceSeconds
)

// outageActions are assigned in rotation, so that the grid covers each without their full product.
var outageActions = []record.Action{record.Kill, record.Pause, record.Partition}

func selectOutageAction(index int) record.Action { return outageActions[index%len(outageActions)] }

func formatKeeperName(index int) string { return fmt.Sprint("keeper-", index%keeperCount) }

func newOutage(node string, action record.Action, beginOffset, returnOffset float64) fault {
	return fault{beginOffset, node, action, returnOffset - beginOffset}
}

// listOutageScenarios returns a grid of collector outages around the last grace period and the expiry.
func listOutageScenarios() []scenario {
	return slices.Concat(
		[]scenario{newScenario("outage_one_late_one_past_expiry", []expectation{noResult}, fault{17, "keeper-1", record.Kill, 38}, fault{17, "keeper-2", record.Kill, 50})},
		listSingleOutages(), listTwoKeeperOutages(), listAllKeeperOutages(), listTallyAndKeeperOutages(), listVoterOutages(), listObserverRestarts(),
	)
}

// newOutageScenario derives the name and the expected outcome from faults.
func newOutageScenario(group string, faults ...fault) scenario {
	nameParts := []string{"outage", group}
	expected := published
	for _, planned := range faults {
		returnOffset := planned.offset + planned.duration
		nameParts = append(nameParts, fmt.Sprintf("%s_%s_%.3g-%.3g", planned.node, planned.action, planned.offset, returnOffset))
		if planned.offset <= beforeVoteOffset && returnOffset > expiryOffset {
			expected = noResult
		} else if returnOffset > lastGraceOffset && expected.outcome == published.outcome {
			expected = either
		}
	}
	return newScenario(strings.Join(nameParts, "_"), []expectation{expected}, faults...)
}

func listSingleOutages() (scenarios []scenario) {
	for nodeIndex, node := range []string{"keeper-0", "keeper-1", "keeper-2", "tally"} {
		for offsetIndex, returnOffset := range []float64{49.4, 50.6, 59.3, 60.7} {
			scenarios = append(scenarios, newOutageScenario("single", newOutage(node, selectOutageAction(nodeIndex+offsetIndex), beforeEndOffset, returnOffset)))
		}
	}
	return scenarios
}

// listLateReturnScenarios returns outages that end 20.4 s before the expiry. With a grace period of 40 s the tally
// then waits a full 10 s for the relays, so none may be excluded.
func listLateReturnScenarios() (scenarios []scenario) {
	for _, node := range []string{"tally", "keeper-1"} {
		for _, action := range outageActions {
			s := newScenario(fmt.Sprintf("late_return_%s_%s", node, action), []expectation{published}, newOutage(node, action, beforeEndOffset, 54.9))
			s.timeScale = 4
			scenarios = append(scenarios, s)
		}
	}
	return scenarios
}

// listTwoKeeperOutages returns each ordered pair of keepers, of which the second returns after the expiry.
func listTwoKeeperOutages() (scenarios []scenario) {
	for firstIndex := range keeperCount {
		for distance := 1; distance < keeperCount; distance++ {
			for offsetIndex, returnOffset := range []float64{49.4, 50.6, 55, 59.3, 63, 67} {
				action := selectOutageAction(firstIndex + distance + offsetIndex)
				scenarios = append(scenarios, newOutageScenario("two",
					newOutage(formatKeeperName(firstIndex), action, beforeEndOffset, returnOffset),
					newOutage(formatKeeperName(firstIndex+distance), action, beforeEndOffset, 67),
				))
			}
		}
	}
	return scenarios
}

func listAllKeeperOutages() (scenarios []scenario) {
	for firstIndex := range keeperCount {
		for offsetIndex, returnOffsets := range [][keeperCount]float64{{45, 49.4, 67}, {49.4, 55, 67}, {55, 55, 67}, {55, 63, 67}, {67, 67, 67}} {
			var faults []fault
			for distance, returnOffset := range returnOffsets {
				faults = append(faults, newOutage(formatKeeperName(firstIndex+distance), selectOutageAction(firstIndex+offsetIndex), beforeEndOffset, returnOffset))
			}
			scenarios = append(scenarios, newOutageScenario("three", faults...))
		}
	}
	return scenarios
}

func listTallyAndKeeperOutages() (scenarios []scenario) {
	for keeperIndex := range keeperCount {
		for offsetIndex, returnOffsets := range []struct{ tally, keeper float64 }{{49.4, 67}, {55, 67}, {67, 49.4}, {67, 55}, {67, 63}} {
			action := selectOutageAction(keeperIndex + offsetIndex)
			scenarios = append(scenarios, newOutageScenario("tally",
				newOutage("tally", action, beforeEndOffset, returnOffsets.tally),
				newOutage(formatKeeperName(keeperIndex), action, beforeEndOffset, returnOffsets.keeper),
			))
		}
	}
	return scenarios
}

// listVoterOutages returns outages of a keeper that has voted while another, which has not, is down.
// Keeper 0 is never the latter, because no keeper votes before it.
func listVoterOutages() (scenarios []scenario) {
	for absentIndex := 1; absentIndex < keeperCount; absentIndex++ {
		for distance := 1; distance < keeperCount; distance++ {
			for offsetIndex, returnOffsets := range []struct{ absent, voter float64 }{{45, 67}, {67, 49.4}, {67, 55}, {63, 67}, {67, 63}} {
				action := selectOutageAction(absentIndex + distance + offsetIndex)
				s := newOutageScenario("voter",
					newOutage(formatKeeperName(absentIndex), action, beforeVoteOffset, returnOffsets.absent),
					newOutage(formatKeeperName(absentIndex+distance), action, afterVoteOffset, returnOffsets.voter),
				)
				if returnOffsets.absent < lastGraceOffset {
					// The absent keeper votes before the expiry, so the voter's return publishes the unconfirmed
					// round. After a restart it signs nothing until it has reached both other keepers.
					s.expected = []expectation{published}
					if action == record.Kill {
						s.expected = []expectation{noResult}
					}
				}
				scenarios = append(scenarios, s)
			}
		}
	}
	return scenarios
}

// listObserverRestarts restarts a keeper that observes another's outage, around the expiry.
// The third keeper has no fault, or returns within the last grace period.
func listObserverRestarts() (scenarios []scenario) {
	for absentIndex := range keeperCount {
		absence := newOutage(formatKeeperName(absentIndex), record.Kill, beforeEndOffset, 67)
		for offsetIndex, restartOffset := range []float64{48, 58.7, 59.5, 60.3, 66.5} {
			distance := 1 + offsetIndex%2
			restart := fault{restartOffset, formatKeeperName(absentIndex + distance), record.Kill, 1}
			faults := []fault{absence, restart}
			if (absentIndex+offsetIndex)%2 == 0 {
				faults = append(faults, newOutage(formatKeeperName(absentIndex+keeperCount-distance), record.Kill, beforeEndOffset, 55))
			}
			scenarios = append(scenarios, newOutageScenario("observer", faults...))
		}
	}
	return scenarios
}
