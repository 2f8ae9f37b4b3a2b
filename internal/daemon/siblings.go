package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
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

	mutex sync.Mutex
	slots [network.MaxTallyNodeCount]siblingState
	// mergedOffers holds, by slot and kind, the hashes of this node's and the sibling's offer at the latest merge. Only the
	// poll of a slot uses its element.
	mergedOffers [network.MaxTallyNodeCount]map[config.Kind][2]codec.Digest
}

type siblingState struct {
	isPolling bool
	// problem is what the latest differenceCount polls have found.
	problem         *node.Problem
	differenceCount int
}

// run polls until ctx ends.
func (f *siblingFollower) run(ctx context.Context) {
	f.copyMissedApprovals(ctx)
	for waitForDelay(ctx, siblingPollInterval) {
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

// copyMissedApprovals ends awaitsSiblings. The nodes that sign a round need not include one that has a withdrawal, as
// when a collector has two nodes. The polls repeat and report whatever fails.
func (f *siblingFollower) copyMissedApprovals(ctx context.Context) {
	d := f.daemon
	ctx, cancel := context.WithTimeout(ctx, f.ledger.GetTiming().SyncTimeout)
	defer cancel()
	var copies sync.WaitGroup
	for slot, sibling := range f.ledger.ListOwnNodes() {
		if slot == d.config.NodeIndex {
			continue
		}
		for _, kind := range config.ApprovedKinds {
			copies.Go(func() {
				fetch := func(request *protocol.FileRequest) ([]byte, error) { return f.fetchFile(ctx, sibling, request) }
				for {
					if _, err := admin.CopyApprovals(d.config, kind, fetch, d.config.TryWithLock); !errors.Is(err, storage.ErrLocked) || !waitForDelay(ctx, collectorPollInterval) {
						return
					}
				}
			})
		}
	}
	copies.Wait()
	d.settings.awaitsSiblings.Store(false)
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
	for _, kind := range config.ApprovedKinds {
		own, hasOwn := (*f.daemon.settings.shared.Load())[string(kind)]
		other, hasOther := response.Files[string(kind)]
		if !hasOwn || !hasOther {
			continue
		}
		err := f.copyApprovals(ctx, slot, sibling, kind, [2]codec.Digest{own.Offer, other.Offer})
		var description string
		if err != nil {
			description = fmt.Sprintf("This node lacks the %s that was installed at node %d (%s): %v.", kind, slot, sibling.Address, err)
		} else if own.Digest != other.Digest {
			description = fmt.Sprintf("The latest %s has the digest %.12s at node %d (%s), and %.12s at this node.", kind, other.Digest, slot, sibling.Address, own.Digest)
		}
		if description != "" {
			action := fmt.Sprintf("Run %s with the right file at any one node. The others copy it, if they may write to their directories.", kind.GetCommand())
			problem = &node.Problem{Kind: node.NodesDiffer, Description: description, Action: action}
		} else if digest, isLacking := findLackingApproval(own, other); isLacking {
			problem = &node.Problem{
				Kind:        node.NodesDiffer,
				Description: fmt.Sprintf("Node %d (%s) approves the %s with the digest %.12s, which this node has retired.", slot, sibling.Address, kind, digest),
				Action:      "At this node, run kalcount approve with that file, or with the previous one to withdraw it.",
			}
		}
	}
	return problem
}

// findLackingApproval compares only nodes with the same file in use, since one may not have applied the latest round yet.
func findLackingApproval(own, other protocol.InstalledFile) (digest codec.Digest, isLacking bool) {
	index := slices.IndexFunc(other.Pending, func(digest codec.Digest) bool { return !slices.Contains(own.Pending, digest) })
	if index < 0 || own.InUse != other.InUse || own.InUse == (codec.Digest{}) {
		return digest, false
	}
	return other.Pending[index], true
}

// copyApprovals merges the sibling's approvals, unless offers, the hashes of both nodes' config.Offer, show that nothing is new.
func (f *siblingFollower) copyApprovals(ctx context.Context, slot int, sibling network.Collector, kind config.Kind, offers [2]codec.Digest) error {
	if offers[0] == offers[1] || f.mergedOffers[slot][kind] == offers {
		return nil
	}
	cfg := f.daemon.config
	isChanged, err := admin.CopyApprovals(cfg, kind, func(request *protocol.FileRequest) ([]byte, error) { return f.fetchFile(ctx, sibling, request) }, cfg.TryWithLock)
	if err != nil {
		return err
	} else if isChanged {
		f.daemon.logger.Info("copied a file from another node", "kind", kind, "address", sibling.Address)
	}
	if f.mergedOffers[slot] == nil {
		f.mergedOffers[slot] = map[config.Kind][2]codec.Digest{}
	}
	f.mergedOffers[slot][kind] = offers
	return nil
}

func (f *siblingFollower) fetchFile(ctx context.Context, sibling network.Collector, request *protocol.FileRequest) ([]byte, error) {
	response, err := callSibling[protocol.FileResponse](ctx, f, sibling, request)
	if err != nil {
		return nil, err
	}
	return response.Text, nil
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
