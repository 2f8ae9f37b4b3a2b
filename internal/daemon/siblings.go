package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
)

const (
	siblingPollInterval = time.Second
	// toleratedPollCount is the number of successive polls that may find a difference while a copy is under way.
	toleratedPollCount = 4
)

// siblingFollower copies the files that the operator has installed at another node of the same collector.
type siblingFollower struct {
	daemon *daemon
	ledger *ledger.Ledger
	// failedVersion is that of the latest membership whose failed installation has been logged.
	failedVersion atomic.Uint64

	mutex sync.Mutex
	slots [network.MaxTallyNodeCount]siblingState
}

type siblingState struct {
	isPolling bool
	// problem is what the latest differenceCount polls have found.
	problem         *node.Problem
	differenceCount int
}

// run polls until ctx ends.
func (f *siblingFollower) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(siblingPollInterval):
		}
		if f.ledger.IsReplaced() {
			continue
		}
		f.installMembership(f.ledger.GetMembership())
		for slot, sibling := range f.ledger.ListOwnNodes() {
			if slot != f.daemon.config.NodeIndex && f.beginPoll(slot) {
				f.daemon.services.Go(func() { f.endPoll(slot, f.pollSibling(ctx, slot, sibling)) })
			}
		}
	}
}

// installMembership keeps a later record outside the state directory, for backups and for a start without that directory.
// It omits one that gives this node's slot to another address: the installed record is how a node knows its own.
func (f *siblingFollower) installMembership(offered *network.Membership) {
	d := f.daemon
	settings, slot := d.settings.current.Load(), d.config.NodeIndex
	if !offered.Supersedes(settings.Membership) || offered.Version == 0 || offered.Verify(d.settings.key) != nil {
		return
	}
	own, err := d.config.FindOwnCollector(settings.Chain, d.settings.key)
	if err == nil && slices.Index(offered.Addresses, own.WithMembership(settings.Membership).ListAddresses()[slot]) == slot {
		err = d.config.TryWithLock(func() error { return d.config.InstallMembership(offered) })
	}
	if err != nil && !errors.Is(err, storage.ErrLocked) && f.failedVersion.Swap(offered.Version) != offered.Version {
		d.logger.Error("cannot install the latest membership", "error", err)
	}
}

func (f *siblingFollower) beginPoll(slot int) (hasBegun bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasBegun, f.slots[slot].isPolling = !f.slots[slot].isPolling, true
	return hasBegun
}

func (f *siblingFollower) endPoll(slot int, problem *node.Problem) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	differenceCount := 0
	if problem != nil {
		differenceCount = f.slots[slot].differenceCount + 1
	}
	f.slots[slot] = siblingState{problem: problem, differenceCount: differenceCount}
}

func (f *siblingFollower) listProblems() (problems []node.Problem) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, state := range f.slots {
		if state.differenceCount > toleratedPollCount {
			problems = append(problems, *state.problem)
		}
	}
	return problems
}

// pollSibling copies newer files, and returns a difference that remains. The ledger reports a sibling that does not answer.
func (f *siblingFollower) pollSibling(ctx context.Context, slot int, sibling network.Collector) (problem *node.Problem) {
	response, err := callSibling[protocol.SettingsResponse](ctx, f, sibling, &protocol.SettingsRequest{})
	if err != nil {
		return nil
	}
	f.installMembership(response.Membership)
	for _, kind := range slices.Concat([]config.Kind{config.NetworkKind}, config.ApprovedKinds) {
		own, other := (*f.daemon.settings.shared.Load())[string(kind)], response.Files[string(kind)]
		if len(own) == 0 || len(other) == 0 {
			continue
		}
		ownLatest, otherLatest := own[len(own)-1], other[len(other)-1]
		var err error
		if kind != config.NetworkKind {
			err = f.copyApprovals(ctx, sibling, kind, own, other)
		} else if otherLatest.Version > ownLatest.Version {
			err = f.copyNetworkFile(ctx, sibling, otherLatest)
		}
		var description string
		if err != nil {
			description = fmt.Sprintf("This node lacks the %s that was installed at node %d (%s): %v.", kind, slot, sibling.Address, err)
		} else if ownLatest.Digest != otherLatest.Digest {
			description = fmt.Sprintf("The latest %s has the digest %.12s at node %d (%s), and %.12s at this node.", kind, otherLatest.Digest, slot, sibling.Address, ownLatest.Digest)
		}
		if description != "" {
			action := fmt.Sprintf("Run %s with the right file at any one node. The others copy it, if they may write to their directories.", kind.GetCommand())
			problem = &node.Problem{Kind: node.NodesDiffer, Description: description, Action: action}
		}
	}
	return problem
}

func (f *siblingFollower) copyNetworkFile(ctx context.Context, sibling network.Collector, file protocol.InstalledFile) error {
	text, err := f.fetchFile(ctx, sibling, config.NetworkKind, file)
	if err != nil {
		return err
	}
	return f.daemon.config.TryWithLock(func() error { return installNetworkFile(f.daemon.config, text, file.Version) })
}

// copyApprovals adds what the log lacks of offered, oldest first. own is this node's offer.
func (f *siblingFollower) copyApprovals(ctx context.Context, sibling network.Collector, kind config.Kind, own, offered []protocol.InstalledFile) error {
	if !slices.ContainsFunc(offered, func(file protocol.InstalledFile) bool {
		return file.Version >= config.MinTimedVersion && !slices.ContainsFunc(own, func(known protocol.InstalledFile) bool { return known.Version == file.Version })
	}) {
		return nil
	}
	cfg := f.daemon.config
	log, err := cfg.LoadApprovalLog(kind)
	if err != nil {
		return err
	}
	missing := listMissingApprovals(log, offered)
	if len(missing) == 0 {
		return nil
	}
	texts, baselineTexts := make([][]byte, len(missing)), make([][]byte, len(missing))
	for index, file := range missing {
		if texts[index], err = f.fetchFile(ctx, sibling, kind, file); err != nil {
			return err
		}
		if baselineTexts[index], err = f.fetchBaseline(ctx, sibling, kind, texts[index], index == len(missing)-1); err != nil {
			return err
		}
	}
	// Under one lock, so that the node loads no approval without its withdrawal.
	return cfg.TryWithLock(func() error {
		for index, file := range missing {
			if err := cfg.MergeApproval(kind, file.Version, texts[index], baselineTexts[index]); err != nil {
				return err
			}
			f.daemon.logger.Info("copied a file from another node", "kind", kind, "digest", file.Digest, "address", sibling.Address)
		}
		return nil
	})
}

// fetchBaseline returns nil unless text is the sibling's latest approval, and a followed roster whose baseline this node lacks.
func (f *siblingFollower) fetchBaseline(ctx context.Context, sibling network.Collector, kind config.Kind, text []byte, isLatest bool) ([]byte, error) {
	record := roster.ParseFollowRecord(text)
	if record == nil || kind != config.RosterKind || !isLatest {
		return nil, nil
	}
	if _, err := f.daemon.config.LoadBaseline(record); err == nil {
		return nil, nil
	}
	baselineText, err := f.fetchFile(ctx, sibling, kind, protocol.InstalledFile{Digest: record.Baseline})
	if errors.Is(err, errOtherDigest) {
		// The sibling has a later baseline, whose own approval it offers.
		return nil, nil
	}
	return baselineText, err
}

var errOtherDigest = errors.New("the file has another digest than announced")

func (f *siblingFollower) fetchFile(ctx context.Context, sibling network.Collector, kind config.Kind, file protocol.InstalledFile) ([]byte, error) {
	response, err := callSibling[protocol.FileResponse](ctx, f, sibling, &protocol.FileRequest{Kind: string(kind), File: file})
	if err != nil {
		return nil, err
	}
	actual, err := computeFileDigest(kind, response.Text)
	if err == nil && actual != file.Digest {
		err = fmt.Errorf("%w: %s, expected %s", errOtherDigest, actual, file.Digest)
	}
	return response.Text, err
}

func callSibling[Response any](ctx context.Context, f *siblingFollower, sibling network.Collector, request protocol.Message) (*Response, error) {
	type outcome struct {
		response *Response
		err      error
	}
	outcomes := make(chan outcome, 1)
	node.Request(f.daemon.environment, sibling, request, f.ledger.GetTiming().RequestTimeout, func(response *Response, err error) { outcomes <- outcome{response, err} })
	select {
	case result := <-outcomes:
		return result.response, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
