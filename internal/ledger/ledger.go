// Package ledger keeps a collector's durable, verified evidence for every round and exchanges it with the other
// collectors. Evidence only accumulates and verifies by itself, so the order and the source of its parts do not
// matter, and a collector with an old or empty disk recovers by the same exchange that runs all the time.
package ledger

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Directories of the store.
const (
	RecordDirectory  = "rounds"
	ResultDirectory  = "results"
	SummaryDirectory = "summaries"
	rosterDirectory  = "rosters"
	// reassignedDirectory holds the records with a proposal whose round the network file has moved.
	reassignedDirectory = "reassigned"
)

// ListDirectories returns the ledger's directories, which hold only public evidence. A record is written after the
// files that it refers to, so copying them in this order gives a consistent copy of a running collector.
func ListDirectories() []string {
	return []string{RecordDirectory, rosterDirectory, ResultDirectory, SummaryDirectory}
}

// Ledger is safe for concurrent use. It never calls its role, which may therefore hold a lock while calling it.
type Ledger struct {
	// env has clock as its runtime.
	env       *node.Environment
	clock     *clock.Clock
	key       identity.PublicKey
	runID     uint64
	runSecret string
	// openedAt is the uptime of Open.
	openedAt time.Duration
	// witnessStart is the uptime since which this run has lost no evidence. mutex guards it.
	witnessStart time.Duration
	// The generations in generationState change only while mutex and all roundMutexes are held.
	generationState atomic.Pointer[generationState]

	// roundMutexes serializes the changes of a round, so that its files can be written without mutex. It is indexed
	// by round start modulo a prime, and taken before mutex.
	roundMutexes [61]sync.Mutex
	// historyMutex serializes the merges for which isLowPriorityFetch holds. It is taken before roundMutexes.
	historyMutex sync.Mutex
	// unattestedResults maps a round to an unattestedResult, until its result is stored.
	unattestedResults sync.Map

	mutex       sync.Mutex
	incarnation uint64
	// entries is ordered by round. open holds those that are not closed, in the same order.
	entries, open []*Entry
	// saving holds the entries whose record is being written. They are not visible yet, but need their stored roster.
	saving   []*Entry
	sequence uint64
	// uncachedCount is the number of published entries that the record cache lacks.
	uncachedCount int

	// history includes the periods of the closed rounds. savedHistory is its value at the latest write.
	history        storedHistory
	savedHistory   protocol.History
	isSavingRanges bool
	// hasNewOutcome is set if history may lack the period of a closed round.
	hasNewOutcome bool
	// pollCount is the number of polls that this run has begun.
	pollCount uint64
	// reads is in the order of the calls.
	reads        []pendingRead
	sentStatuses sentStatuses
	// queueDelay is the result of GetQueueDelay.
	queueDelay atomic.Int64

	// usages includes the witnesses of usageSettings. rosterInUse is nil if the node lacks that file.
	usages        map[approval.Kind]Usage
	usageSettings *node.Settings
	rosterInUse   *node.Roster
	rosterFetch   node.Retry

	// memberships holds the latest record of each collector for each generation that it has amended.
	memberships []protocol.CollectorMembership
	// reportedMemberships holds this keeper's records as other parties report them. The node neither uses nor forwards them.
	reportedMemberships network.Memberships
	// unconfirmedSince is the arrival of the reported record that has made findUnconfirmedAddresses non-nil.
	unconfirmedSince time.Time
	blockLists       blockLists
	// peers is derived from peerSettings, peerGenerations and, if arePeersCurrent is set, memberships.
	peers []*peer
	// peerKeys lists the keys of the collectors in peers, after this collector's.
	peerKeys         []identity.PublicKey
	peersByCollector map[identity.PublicKey][]*peer
	verifications    []pendingVerification
	peerSettings     *node.Settings
	// peerGeneration was in force then, and has given each collector its addresses.
	peerGeneration  *network.Generation
	peerGenerations network.Generations
	arePeersCurrent bool
	addressTrials   map[identity.PublicKey]addressTrial
	// confirmedTime is the latest confirmed time that boundTime has seen.
	confirmedTime        time.Time
	readQuotas           map[identity.PublicKey]readQuota
	hedgedCalls          []*hedgedCall
	unsignedObservations map[protocol.RoundID]*protocol.Observation
	gaps                 []gap
	hasUnsavedGaps       bool
	isSavingGaps         bool
	activity             activity
	auditInventory       protocol.AuditInventory
}

// Open loads the ledger from the store of env.
func Open(env *node.Environment) *Ledger {
	agreedClock := clock.New(env.Runtime, env.Key.Public())
	agreedEnv := *env
	agreedEnv.Runtime = agreedClock
	runID := env.DrawRandom() | 1
	l := &Ledger{
		env: &agreedEnv, clock: agreedClock, key: env.Key.Public(), runID: runID, runSecret: rand.Text(), incarnation: runID,
		unsignedObservations: map[protocol.RoundID]*protocol.Observation{}, readQuotas: map[identity.PublicKey]readQuota{},
		addressTrials: map[identity.PublicKey]addressTrial{},
	}
	settings := env.GetSettings()
	l.generationState.Store(&generationState{checked: settings, generations: settings.Generations})
	if err := cmp.Or(l.restoreEntries(), l.checkStoredResults()); err != nil {
		env.Exit(fmt.Errorf("%w: restore the previous file", err))
	}
	l.openedAt = env.GetUptime()
	l.witnessStart = l.openedAt
	l.restoreRanges()
	l.restoreUsage()
	env.LoadOrExit(MembershipsName, &l.memberships)
	env.LoadOrExit(BlockListsName, &l.blockLists.lists)
	env.LoadOrExit(gapsName, &l.gaps)
	l.updatePeers(agreedClock.Now())
	return l
}

// restoreEntry fails if the descriptor does not verify with the generation list.
func (l *Ledger) restoreEntry(stored record) (_ *Entry, isValid bool) {
	generations := l.GetGenerations()
	entry := &Entry{record: stored, Scope: protocol.NewScope(generations, stored.Times.ID)}
	if stored.Descriptor != nil {
		round, err := protocol.VerifyDescriptor(generations, *stored.Descriptor)
		if err != nil {
			return nil, false
		}
		entry.Round = round
		entry.Roster = l.findRoster(round.Roster)
	}
	if stored.Proposal != nil {
		entry.Inventory.Proposal = stored.Proposal.ComputeDigest()
	}
	entry.setPendingSets(stored.PendingSets)
	entry.updateInventory()
	return entry, true
}

func (l *Ledger) getRoundMutex(id protocol.RoundID) *sync.Mutex {
	return &l.roundMutexes[uint64(id)%uint64(len(l.roundMutexes))]
}

func formatName(directory string, id protocol.RoundID) string { return directory + "/" + id.String() }

func searchEntries(entries []*Entry, id protocol.RoundID) (int, bool) {
	return slices.BinarySearchFunc(entries, id, func(entry *Entry, id protocol.RoundID) int { return cmp.Compare(entry.ID, id) })
}

// putEntry makes entry visible. The caller has made it durable.
func (l *Ledger) putEntry(entry *Entry) {
	l.sequence++
	entry.sequence = l.sequence
	index, found := searchEntries(l.entries, entry.ID)
	if wasPublished := found && l.entries[index].IsPublished(); entry.IsPublished() && !wasPublished && !entry.isFromCache {
		l.uncachedCount++
	}
	if found {
		l.entries[index] = entry
	} else {
		l.entries = slices.Insert(l.entries, index, entry)
	}
	// Callers of ListOpen keep the old slice.
	l.open = slices.DeleteFunc(slices.Clone(l.open), func(other *Entry) bool { return other.ID == entry.ID })
	if !entry.IsClosed() {
		index, _ = searchEntries(l.open, entry.ID)
		l.open = slices.Insert(l.open, index, entry)
	}
}

func (l *Ledger) removeEntries(isSelected func(*Entry) bool) {
	l.entries = slices.DeleteFunc(l.entries, isSelected)
	l.open = slices.DeleteFunc(slices.Clone(l.open), isSelected)
}

// dropAbandonedEntries removes the abandoned entries from the open ones. putEntry returns one that gains a result.
func (l *Ledger) dropAbandonedEntries(confirmed clock.Confirmed) {
	now, _ := confirmed.GetTime()
	isAbandoned := func(entry *Entry) bool { return entry.IsAbandoned(now) }
	if slices.ContainsFunc(l.open, isAbandoned) {
		// Callers of ListOpen keep the old slice.
		l.open = slices.DeleteFunc(slices.Clone(l.open), isAbandoned)
	}
}

func (l *Ledger) findEntry(id protocol.RoundID) *Entry {
	if index, found := searchEntries(l.entries, id); found {
		return l.entries[index]
	}
	return nil
}

func (l *Ledger) getInventory(id protocol.RoundID) protocol.Inventory {
	if entry := l.findEntry(id); entry != nil {
		return entry.Inventory
	}
	return protocol.Inventory{Times: protocol.Times{ID: id}}
}

// Get returns the entry of a round, or nil.
func (l *Ledger) Get(id protocol.RoundID) *Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findEntry(id)
}

// ListTimesFrom returns the times of the rounds that start after instant and of the one before them, oldest first.
func (l *Ledger) ListTimesFrom(instant time.Time) (times []protocol.Times) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, _ := searchEntries(l.entries, protocol.RoundID(instant.Unix()+1))
	for _, entry := range l.entries[max(index-1, 0):] {
		times = append(times, entry.Times)
	}
	return times
}

// ListOpen returns the entries without an outcome, oldest first. The caller must not modify the slice.
func (l *Ledger) ListOpen() []*Entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.open
}

// ListOverlapping returns the entries of other rounds that share time with times.
func (l *Ledger) ListOverlapping(times protocol.Times) (overlapping []*Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range l.entries {
		if entry.Times.Overlaps(times) {
			overlapping = append(overlapping, entry)
		}
	}
	return overlapping
}

// SelectEvidence returns the evidence of entry that the holder of remote lacks.
func (l *Ledger) SelectEvidence(entry *Entry, remote protocol.Inventory) protocol.Evidence {
	evidence := entry.selectEvidence(remote)
	evidence.Attestation = l.findAttestation(entry)
	if entry.Inventory.HasResult() && !remote.HasResult() {
		evidence.Result, _ = l.loadOutcomeFile(ResultDirectory, entry.ID)
	}
	return evidence
}

// Answer returns this collector's inventory of the round that remote names, and the evidence that its holder lacks.
func (l *Ledger) Answer(remote protocol.Inventory) (protocol.Inventory, protocol.Evidence) {
	id := remote.Times.ID
	entry := l.Get(id)
	if entry == nil {
		return protocol.Inventory{Times: protocol.Times{ID: id}}, protocol.Evidence{Round: id}
	}
	return entry.Inventory, l.SelectEvidence(entry, remote)
}
