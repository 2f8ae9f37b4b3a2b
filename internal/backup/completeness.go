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

// fetchCaughtUpReport returns the report of a collector's running node, or nil. The report lacks a history if the node
// cannot show within catchUpTimeout that it has every round.
func fetchCaughtUpReport(cfg *config.Config) (*status.Report, error) {
	if cfg.Role == config.Relay {
		return nil, nil
	}
	for deadline := time.Now().Add(catchUpTimeout); ; time.Sleep(catchUpPollInterval) {
		report, err := status.Fetch(context.Background(), cfg)
		if err != nil || slices.ContainsFunc(report.Problems, func(problem node.Problem) bool { return problem.Kind == status.NotRunning }) {
			return nil, err
		}
		if report.History != nil || !time.Now().Before(deadline) {
			return report, nil
		}
	}
}

// savedRecord describes the part of the public record that an archive holds.
type savedRecord struct {
	// names maps each saved file to true, and each other one that a saved file refers to, to false.
	names                    map[string]bool
	corruptNames             []string
	recordCount, resultCount int
	// usageRound is 0 if the collector has had no round.
	usageRound protocol.RoundID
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

// checkCompleteness returns an error that continues a sentence about the archive. report is that of fetchCaughtUpReport.
func (s *savedRecord) checkCompleteness(cfg *config.Config, report *status.Report) error {
	if report != nil && report.History == nil && (s.recordCount > 0 || s.usageRound > 0) {
		return errors.New("may be incomplete: the node is catching up with the other collectors, cannot reach them, or does not respond. " +
			"Back up again once it answers /v1/rounds, or stop it to save only the rounds that it has")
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
	if len(omissions) == 0 && report != nil && report.History != nil {
		if publishedCount := report.History.RoundCounts[string(ledger.Published)]; s.resultCount < publishedCount {
			omissions = append(omissions, fmt.Sprintf("the node has published %d rounds, but %s holds %d", publishedCount, cfg.StateDirectory, s.resultCount))
		}
	}
	if len(omissions) == 0 {
		return nil
	}
	return fmt.Errorf("is incomplete (%d omissions): %s. Mount the state directory, or restart the node and request "+
		"/v1/rounds/ID/result and /v1/rounds/ID/summary of each such round from it, and then back up again", len(omissions), strings.Join(omissions[:min(len(omissions), maxListedOmissionCount)], "; "))
}
