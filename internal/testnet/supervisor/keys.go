package supervisor

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// listKeyHolders returns the keeper nodes on this host, running or not, whose disk has a key file of round id.
func (r *run) listKeyHolders(id protocol.RoundID) []*process {
	isKeyOfRound := func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), strconv.FormatInt(int64(id), 10)+"-")
	}
	return slices.DeleteFunc(r.listProcesses(workload.Keeper), func(p *process) bool {
		entries, _ := os.ReadDir(r.layout.GetPath(p.name, layout.RoundKeyDirectory))
		return !slices.ContainsFunc(entries, isKeyOfRound)
	})
}

// checkKeysExist shows that listKeyHolders finds key files: without a fault on collectors, every keeper node has one at
// the start of a round. On several machines, faults can come from outside the workload.
func (r *run) checkKeysExist(round *roundState) {
	if len(r.layout.Hosts) > 1 || slices.ContainsFunc(r.plan.Faults, func(fault workload.Fault) bool { return fault.Target.IsCollector() }) {
		return
	}
	if holders := r.listKeyHolders(round.times.ID); len(holders) != len(r.listProcesses(workload.Keeper)) {
		r.addViolation("round %d: only %q hold a key file at the start", round.number, listNames(holders))
	}
}

// recordKeyHolders notes the key files that remain after every keeper's vote, apart from those that a rollback has
// written since the round's end.
func (r *run) recordKeyHolders(round *roundState) {
	if round.outcome.State != record.StatePublished {
		return
	}
	for _, p := range r.listKeyHolders(round.times.ID) {
		if rollbackTime := p.rollbackTime.Load(); rollbackTime == nil || rollbackTime.Before(round.times.GetEndTime()) {
			round.outcome.KeyHolders = append(round.outcome.KeyHolders, p.node)
		}
	}
}

// recordKeyFiles notes the key files that the disks have kept while this host was down.
func (r *run) recordKeyFiles() {
	for number := 1; number <= r.plan.RoundCount; number++ {
		id := r.getRoundID(number)
		for _, p := range r.listKeyHolders(id) {
			r.addObservations(func(o *record.Observations) {
				o.KeyFiles = append(o.KeyFiles, record.KeyFile{Node: p.node, Round: id, Time: truetime.Now()})
			})
		}
	}
}

// auditKeys requires that no running node keeps a key file of a closed round. A node that cannot catch up has until
// the expiry.
func (r *run) auditKeys(round *roundState) {
	ctx, cancel := context.WithTimeout(r.ctx, max(round.times.GetExpiryTime().Sub(truetime.Now()), 0)+abortTimeout)
	defer cancel()
	var holders []*process
	if !pollUntil(ctx, pollInterval/4, func() bool {
		holders = slices.DeleteFunc(r.listKeyHolders(round.times.ID), func(p *process) bool { return !p.isResponsive() })
		return len(holders) == 0
	}) {
		r.addViolation("round %d is %s, but %q still hold its key file", round.number, round.outcome.State, listNames(holders))
	}
}

func listNames(processes []*process) (names []string) {
	for _, p := range processes {
		names = append(names, p.name)
	}
	return names
}
