package promises

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// The times of a successor, in seconds from the first round's start. The runbook needs every node of every keeper
// for the last endorsement, so no collector has a fault from quietSeconds until endorsedSeconds.
const proposalSeconds, quietSeconds, endorsedSeconds, successorSeconds = 1, 8, 36, 4 * roundSeconds

// removeSuccessorConflicts drops the faults that would keep the runbook from finishing, and those of the joining collector
// that the checker would blame on a round of its predecessor.
func (s scenario) removeSuccessorConflicts() scenario {
	if s.change != rekeying {
		return s
	}
	var faults []fault
	for _, planned := range s.faults {
		collector := record.GetCollectorName(planned.node)
		if collector == s.rekeyedCollector && planned.action == saveSnapshot {
			planned.offset = endorsedSeconds + settleSeconds
		} else if collector == s.rekeyedCollector && planned.offset < successorSeconds {
			continue
		} else if !record.IsRelayName(collector) && planned.offset < endorsedSeconds && planned.offset+planned.duration > quietSeconds {
			continue
		}
		faults = append(faults, planned)
	}
	s.faults = faults
	return s
}

// detachLeavingCollector returns the nodes to start. The record names the joining collector, and the leaving one has no faults.
func (r *run) detachLeavingCollector() []*harness.Node {
	requireNoError(r.t, r.network.SeparateNetworkFiles())
	joining := r.network.FindNode(r.scenario.rekeyedCollector)
	var err error
	r.leavingNodes, err = r.network.DetachCollector(joining)
	requireNoError(r.t, err)
	for _, node := range r.leavingNodes {
		r.t.Cleanup(node.Kill)
	}
	return slices.Concat(r.leavingNodes, slices.DeleteFunc(r.network.ListNodes(), func(node *harness.Node) bool { return slices.Contains(joining.Siblings, node) }))
}

// rekeyCollector follows the runbook for a successor. It ends the leaving collector once that has closed its last round, so that
// only the successor can publish later ones.
func (r *run) rekeyCollector() error {
	r.sleepUntil(proposalSeconds)
	start := r.setup.FirstRound.Add(r.scenario.scaleSeconds(successorSeconds))
	joining := r.network.FindNode(r.scenario.rekeyedCollector)
	networkFile, err := r.endorseSuccessor(joining, start)
	if err == nil {
		err = r.startJoiningCollector(joining, networkFile)
	}
	if err != nil {
		return err
	}
	time.Sleep(time.Until(start))
	err = harness.WaitUntil(r.scenario.scaleSeconds(2*graceSeconds+timeoutSeconds), "the leaving collector has closed its rounds", func() bool {
		rounds, err := api.FetchRounds(r.leavingNodes[0].URL)
		return err == nil && !slices.ContainsFunc(rounds, func(round api.Round) bool { return round.Start.Before(start) && !round.IsClosed() })
	})
	for _, node := range r.leavingNodes {
		err = errors.Join(err, node.Stop())
	}
	return err
}

// endorseSuccessor returns the path of the endorsed network file.
func (r *run) endorseSuccessor(joining *harness.Node, start time.Time) (string, error) {
	entryFile, err := joining.InitCollector()
	if err != nil {
		return "", err
	}
	path := r.getPath("next.toml")
	_, output, err := repeatAtAnyNode(r.leavingNodes, 0, "network", "propose", "--output", path, "--add", entryFile, "--rounds-ahead", "3")
	if expected := start.UTC().Format(time.RFC3339); err == nil && !strings.Contains(output, expected) {
		err = fmt.Errorf("the proposal does not start at %s: %s", expected, output)
	}
	for _, collector := range slices.Concat(r.network.Keepers, []*harness.Node{r.network.Tally}) {
		nodes := collector.Siblings
		if collector == joining {
			nodes = r.leavingNodes
		}
		if err == nil {
			_, _, err = repeatAtAnyNode(nodes, r.scenario.scaleSeconds(endorsedSeconds-quietSeconds), "network", "endorse", path)
		}
	}
	return path, err
}

func (r *run) startJoiningCollector(joining *harness.Node, networkFile string) error {
	for _, arguments := range [][]string{{"network", "install", networkFile}, {"approve", r.getPath("measurement.toml")}, {"approve", r.getPath("roster.csv")}} {
		if _, err := joining.RunCommand(arguments...); err != nil {
			return err
		}
	}
	for _, node := range joining.Siblings {
		var err error
		if node != joining {
			err = node.Add()
		}
		if err == nil {
			err = startNode(node)
		}
		if err != nil {
			return err
		}
		r.writer.Append(record.Record{Faults: []record.Fault{{Node: node.Name, Action: record.Unlisted, End: time.Now()}}})
	}
	return nil
}
