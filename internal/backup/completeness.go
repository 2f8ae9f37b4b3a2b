package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
)

const (
	maxListedOmissionCount = 5
	catchUpPollInterval    = 100 * time.Millisecond
)

// catchUpTimeout lets a backup follow the node's start at once. It is a variable so that a test need not wait.
var catchUpTimeout = 5 * time.Second

// fetchPublishedCount returns the number of results of a collector's running node, or 0 if none runs. It fails unless the node
// shows within catchUpTimeout that it has every round.
func fetchPublishedCount(cfg *config.Config) (int, error) {
	if cfg.Role == config.Relay {
		return 0, nil
	}
	for deadline := time.Now().Add(catchUpTimeout); ; time.Sleep(catchUpPollInterval) {
		report, err := status.Fetch(context.Background(), cfg)
		hasProblem := func(kind node.ProblemKind) bool {
			return slices.ContainsFunc(report.Problems, func(problem node.Problem) bool { return problem.Kind == kind })
		}
		switch {
		case err != nil:
			return 0, fmt.Errorf("cannot ask the node whether it has every round: %w", err)
		case hasProblem(status.NotRunning):
			return 0, nil
		case report.History != nil && !hasProblem(node.CatchingUp):
			return report.History.RoundCounts[string(ledger.Published)], nil
		case !time.Now().Before(deadline):
			return 0, newCatchUpError(report)
		}
	}
}

// newCatchUpError quotes the node, since it can also wait for a former collector that never returns.
func newCatchUpError(report *status.Report) error {
	for _, problem := range report.Problems {
		if report.History != nil && problem.Kind == node.CatchingUp {
			return fmt.Errorf("the node is catching up: %s %s "+
				"Keep the file, and back up again once kalcount status no longer reports %s", problem.Description, problem.Action, problem.Kind)
		}
	}
	return errors.New("the node is catching up with the other collectors, cannot reach them, or does not respond. " +
		"Back up again once it answers /v1/rounds, or stop it to save only the rounds that it has")
}

// savedRecord describes the part of the public record that an archive holds.
type savedRecord struct {
	// names maps each saved file to true, and each other one that a saved file refers to, to false.
	names                    map[string]bool
	corruptNames             []string
	recordCount, resultCount int
	// usageRound is 0 if the collector has had no round.
	usageRound protocol.RoundID
	// hasPredecessors is set if earlier generations may have had rounds.
	hasPredecessors bool
}

// addFile notes a saved file of the ledger. A record with a result, that result and its summary need each other.
func (s *savedRecord) addFile(name string, payload []byte) error {
	s.names[name] = true
	var referencedDirectories []string
	switch path.Dir(name) {
	case ledger.RecordDirectory:
		resultName, err := ledger.FindResultName(payload)
		if s.recordCount++; err != nil || resultName == "" {
			return err
		}
		s.resultCount++
		referencedDirectories = []string{ledger.ResultDirectory, ledger.SummaryDirectory}
	case ledger.ResultDirectory:
		referencedDirectories = []string{ledger.RecordDirectory}
	}
	for _, directory := range referencedDirectories {
		if referenced := path.Join(directory, path.Base(name)); !s.names[referenced] {
			s.names[referenced] = false
		}
	}
	return nil
}

// checkCompleteness returns an error that continues a sentence about the archive. It takes the results of fetchPublishedCount.
func (s *savedRecord) checkCompleteness(cfg *config.Config, publishedCount int, statusErr error) error {
	if statusErr != nil && (s.recordCount > 0 || s.usageRound > 0 || s.hasPredecessors) {
		return fmt.Errorf("may be incomplete: %w", statusErr)
	}
	var omissions []string
	for _, name := range s.corruptNames {
		omissions = append(omissions, name+" is corrupt")
	}
	for _, name := range slices.Sorted(maps.Keys(s.names)) {
		if !s.names[name] && !slices.Contains(s.corruptNames, name) {
			omissions = append(omissions, name+" is missing")
		}
	}
	if s.recordCount == 0 && s.usageRound > 0 {
		omissions = append(omissions, fmt.Sprintf("the collector has had rounds, but %s holds none", cfg.StateDirectory))
	}
	if len(omissions) == 0 && s.resultCount < publishedCount {
		omissions = append(omissions, fmt.Sprintf("the node has published %d rounds, but %s holds %d", publishedCount, cfg.StateDirectory, s.resultCount))
	}
	if len(omissions) == 0 {
		return nil
	}
	return fmt.Errorf("is incomplete (%d omissions): %s. Mount the state directory, or restart the node and request "+
		"/v1/rounds/ID/result and /v1/rounds/ID/summary of each such round from it, and then back up again", len(omissions), strings.Join(omissions[:min(len(omissions), maxListedOmissionCount)], "; "))
}
