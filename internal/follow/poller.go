package follow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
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
	for isDue := err == nil; isDue; {
		isApproved, err = ApproveSigned(f.Config, text, time.Now(), func() approval.Version { return f.FetchVersion(approval.Roster) })
		if isDue = errors.Is(err, storage.ErrLocked); isDue && !node.WaitForDelay(ctx, reloadCheckInterval) {
			return
		}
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

// ListProblems returns why the latest poll has approved no roster, unless there was none to approve.
func (f *Poller) ListProblems() []node.Problem {
	if problem := f.problem.Load(); problem != nil {
		return []node.Problem{*problem}
	}
	return nil
}
