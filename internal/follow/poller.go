package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

// reloadCheckInterval is the time between two checks for a reload of the settings.
const reloadCheckInterval = 250 * time.Millisecond

// Poller reads the source of a collector's [follow_roster].
type Poller struct {
	Config      *config.Config
	Logger      *slog.Logger
	GetSettings func() *node.Settings
	// FetchVersion is control.Node.FetchVersion.
	FetchVersion func(approval.Kind) approval.Version

	problem atomic.Pointer[node.Problem]
}

// Run polls the source until ctx ends. It also polls after each reload of the settings, which may hold the approval
// that a roster was waiting for.
func (f *Poller) Run(ctx context.Context) {
	for ctx.Err() == nil {
		settings := f.GetSettings()
		if !settings.AwaitsSiblings {
			f.poll(ctx)
		}
		for next := time.Now().Add(f.Config.FollowRoster.PollInterval.Duration); time.Now().Before(next) && f.GetSettings() == settings; {
			if !node.WaitForDelay(ctx, reloadCheckInterval) {
				return
			}
		}
	}
}

func (f *Poller) poll(ctx context.Context) {
	isApproved := false
	text, err := fetchSignedRoster(ctx, f.Config)
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		isApproved, err = ApproveSigned(f.Config, text, time.Now(), func() approval.Version { return f.FetchVersion(approval.Roster) })
	}
	if isApproved {
		f.Logger.Info("approved a signed roster")
	}
	problem := newFollowProblem(f.Config, err)
	if previous := f.problem.Swap(problem); problem != nil && (previous == nil || *previous != *problem) {
		f.Logger.Warn("the signed roster is not approved", "error", err)
	}
}

func newFollowProblem(cfg *config.Config, err error) *node.Problem {
	if err == nil {
		return nil
	}
	if waiting, isWaiting := errors.AsType[*WaitingError](err); isWaiting {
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

// ListProblems returns why the latest poll has approved no roster, unless there was none to approve.
func (f *Poller) ListProblems() []node.Problem {
	if problem := f.problem.Load(); problem != nil {
		return []node.Problem{*problem}
	}
	return nil
}
