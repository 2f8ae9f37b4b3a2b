package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

// rosterFollower approves the rosters that the maintainers sign, within the operator's limits.
type rosterFollower struct {
	daemon  *daemon
	problem atomic.Pointer[node.Problem]
}

// run polls the source until ctx ends. It also polls after each reload of the settings, which may hold the approval
// that a roster was waiting for.
func (f *rosterFollower) run(ctx context.Context) {
	d := f.daemon
	for ctx.Err() == nil {
		settings := d.settings.current.Load()
		f.poll(ctx)
		for next := time.Now().Add(d.config.FollowRoster.PollInterval.Duration); time.Now().Before(next) && d.settings.current.Load() == settings; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(collectorPollInterval):
			}
		}
	}
}

func (f *rosterFollower) poll(ctx context.Context) {
	d := f.daemon
	isApproved := false
	text, err := fetchSignedRoster(ctx, d.config)
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		isApproved, err = admin.FollowRoster(d.config, text, time.Now())
	}
	if isApproved {
		d.logger.Info("approved a signed roster")
	}
	problem := describeFollowError(d.config, err)
	if previous := f.problem.Swap(problem); problem != nil && (previous == nil || *previous != *problem) {
		d.logger.Warn("the signed roster is not approved", "error", err)
	}
}

func describeFollowError(cfg *config.Config, err error) *node.Problem {
	if err == nil {
		return nil
	}
	if waiting, isWaiting := errors.AsType[*admin.WaitingError](err); isWaiting {
		return &node.Problem{
			Kind: node.ApprovalMissing, Description: fmt.Sprintf("Rounds keep an earlier roster: %v.", waiting),
			Action: fmt.Sprintf("Review it with --dry-run, and if it is right, run: kalcount approve --config %q %q", cfg.Path, waiting.Path),
		}
	}
	return &node.Problem{
		Kind: node.RosterSourceFailing, Description: fmt.Sprintf("Rounds keep an earlier roster, because follow_roster.source gave none to approve: %v.", err),
		Action: "Check [follow_roster] in the configuration, or ask the maintainers to sign and publish their current roster again.",
	}
}

// fetchSignedRoster follows no redirect, so a node contacts only the server that its operator has named.
func fetchSignedRoster(ctx context.Context, cfg *config.Config) ([]byte, error) {
	if !cfg.FollowRoster.HasURL() {
		return textfile.Read(cfg.GetRosterSourcePath(), roster.MaxFileBytes)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, cfg.FollowRoster.Source, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := results.NewHTTPClient().Do(request)
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		// The URL may hold a token, which does not belong in the log.
		err = urlErr.Err
	}
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status is %d (%s), expected 200", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, roster.MaxFileBytes))
}

func (f *rosterFollower) listProblems() []node.Problem {
	if problem := f.problem.Load(); problem != nil {
		return []node.Problem{*problem}
	}
	return nil
}
