package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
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
	if !offered.Supersedes(settings.Membership) || offered.Verify(d.settings.key) != nil {
		return
	}
	own, err := d.config.FindOwnCollector(settings.Chain, d.settings.key)
	if err == nil && slices.Index(offered.Addresses, own.WithMembership(settings.Membership).ListAddresses()[slot]) == slot {
		err = d.config.InstallMembership(offered)
	}
	if err != nil {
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
	for _, kind := range config.SharedKinds {
		own, other := f.daemon.settings.shared.Load().Files[string(kind)], response.Files[string(kind)]
		if len(other.Digests) == 0 {
			continue
		}
		ownLatest, otherLatest := own.Digests[len(own.Digests)-1], other.Digests[len(other.Digests)-1]
		var description string
		if other.Revision > own.Revision {
			if err := f.copyFiles(ctx, sibling, kind, own, other); err != nil {
				description = fmt.Sprintf("This node lacks the %s that was installed at node %d (%s): %v.", kind, slot, sibling.Address, err)
			}
		} else if ownLatest != otherLatest {
			description = fmt.Sprintf("The latest %s has the digest %.12s at node %d (%s), and %.12s at this node.", kind, otherLatest, slot, sibling.Address, ownLatest)
		}
		if description != "" {
			action := fmt.Sprintf("Run %s with the right file at any one node. The others copy it, if they may write to their directories.", kind.GetCommand())
			problem = &node.Problem{Kind: node.NodesDiffer, Description: description, Action: action}
		}
	}
	return problem
}

// errRevised reports that the files on disk are newer than those that the node has loaded.
var errRevised = errors.New("the files were revised meanwhile")

// copyFiles installs what own lacks of other.
func (f *siblingFollower) copyFiles(ctx context.Context, sibling network.Collector, kind config.Kind, own, other protocol.InstalledFiles) error {
	// Addresses and endorsements are outside the digest of a network file.
	missing := other.Digests
	if kind != config.NetworkKind {
		missing = listMissingApprovals(own.Digests, other.Digests)
	}
	// So is the origin of a roster, which changes when a person approves one that the collector has followed.
	if kind == config.RosterKind && len(missing) == 0 {
		missing = other.Digests[len(other.Digests)-1:]
	}
	texts := make([][]byte, len(missing))
	for index, digest := range missing {
		var err error
		if texts[index], err = f.fetchFile(ctx, sibling, kind, digest); err != nil {
			return err
		}
	}
	baselineText, err := f.fetchBaseline(ctx, sibling, texts)
	if err != nil {
		return err
	}
	return f.daemon.config.Revise(kind, func(revision int64) (int64, error) {
		if revision != own.Revision {
			return 0, errRevised
		}
		if baselineText != nil {
			if err := config.ReplaceFile(f.daemon.config.GetBaselinePath(), baselineText); err != nil {
				return 0, err
			}
		}
		for index, text := range texts {
			if err := installSharedFile(f.daemon.config, kind, text); err != nil {
				return 0, err
			}
			f.daemon.logger.Info("copied a file from another node", "kind", kind, "digest", missing[index], "address", sibling.Address)
		}
		return other.Revision, nil
	})
}

// fetchBaseline returns nil unless the last of texts is a followed roster whose baseline this node lacks.
func (f *siblingFollower) fetchBaseline(ctx context.Context, sibling network.Collector, texts [][]byte) ([]byte, error) {
	if len(texts) == 0 {
		return nil, nil
	}
	record := roster.ParseFollowRecord(texts[len(texts)-1])
	if record == nil {
		return nil, nil
	}
	if _, err := f.daemon.config.LoadBaseline(record); err == nil {
		return nil, nil
	}
	return f.fetchFile(ctx, sibling, config.RosterKind, record.Baseline)
}

func (f *siblingFollower) fetchFile(ctx context.Context, sibling network.Collector, kind config.Kind, digest codec.Digest) ([]byte, error) {
	response, err := callSibling[protocol.FileResponse](ctx, f, sibling, &protocol.FileRequest{Kind: string(kind), Digest: digest})
	if err != nil {
		return nil, err
	}
	actual, err := computeFileDigest(kind, response.Text)
	if err == nil && actual != digest {
		err = fmt.Errorf("the file has the digest %s, expected %s", actual, digest)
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
