// Package tally is the state machine of one node of the tally. The tally describes rounds, relays enrollments to the
// keepers, adds up reports, and leads the keepers from a proposal to a result. It holds no key that recovers a mask.
//
// Its nodes agree through registers: one per shard of a round's relays, one for each round's proposal, and one for the
// drafts of descriptors. Everything else that a node holds, relays and keepers can supply again.
package tally

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/audit"
	"github.com/kalvane/kalcount/internal/grant"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
)

const (
	// messageOverhead bounds the bytes of a relay's request besides its vector or its layers.
	messageOverhead = 16 << 10
	// maxStatusRequestSize holds a signed consent for every listed round.
	maxStatusRequestSize = 1<<10 + protocol.MaxListedRoundCount*protocol.MaxHeldRoundSize
	// layerSizePerKeeper bounds the bytes of one encapsulation with its digest.
	layerSizePerKeeper = mask.EncapsulationSize + 64
)

// Tally implements node.Machine and node.Server.
type Tally struct {
	env          *node.Environment
	key          identity.PublicKey
	ledger       *ledger.Ledger
	audits       *audit.Recorder
	incarnation  uint64
	rawStartTime time.Duration
	buffers      operationBuffers
	pacer        register.Pacer
	outages      outageDetector
	pendingSets  pendingSetWriter
	uploads      *grant.Queue
	blocks       blocklist
	includedSets includedSetCache
	// extraTimeout bounds protocol.Status.ExtraTimeout, as of the latest Step.
	extraTimeout atomic.Int64
	// firstUse is the content of the file firstUseName, or 0 until it is known.
	firstUse atomic.Int64
	// isDatingDisk is set while that file is being written.
	isDatingDisk atomic.Bool
	// isSuperseded is set while another run holds this node's slot. The node then only follows the rounds and serves them.
	isSuperseded atomic.Bool
	// collections lists those of rounds. drafts is nil on a node that has never been one of the coordinators.
	collections atomic.Pointer[[]*collection]
	drafts      atomic.Pointer[register.Register]

	// relayMutex precedes mutex in the requests of relays, so that Step and the other nodes wait for one of those and not for
	// thousands. See journal/scale.md.
	relayMutex sync.Mutex
	// mutex guards the fields below, and the rounds except for their collections, which have their own locks.
	mutex  sync.Mutex
	rounds []*round
	// discarding lists the names of the collections whose files are being closed.
	discarding []string
	// needsCleanup is set when files may have become obsolete, and isCleaningUp while deleteObsoleteFiles runs.
	needsCleanup, isCleaningUp bool
	describer                  describer
	shortfalls                 shortfallCache
	draftCache                 draftCache
	announcer                  announcer
	tables                     tableServer
	priority                   priority
	drain                      drain
	// announcedReturns holds, by slot, the ReachableSince for which announceJoins has run.
	announcedReturns [network.MaxTallyNodeCount]time.Time
}

// New restores a node of the tally from its store.
func New(env *node.Environment) *Tally {
	store, monitoredEnv := node.NewMonitoredStore(env.Store, env.Runtime), *env
	monitoredEnv.Store = store
	evidence := ledger.Open(&monitoredEnv)
	t := &Tally{env: evidence.GetEnvironment(), key: env.Key.Public(), ledger: evidence, incarnation: env.DrawRandom() | 1}
	if env.RawClock.Read != nil {
		t.rawStartTime = env.RawClock.Read()
	}
	t.outages.store = store
	t.audits = audit.NewRecorder(evidence)
	t.uploads = grant.NewQueue(t.env)
	t.announcer = announcer{token: t.incarnation, downloads: newDownloadQueue(t.env), pollers: map[identity.PublicKey]*poller{}}
	var firstUse int64
	t.env.LoadOrExit(firstUseName, &firstUse)
	t.firstUse.Store(firstUse)
	t.openBlocklist()
	t.updateRounds()
	t.deleteObsoleteFiles()
	return t
}

// GetLedger returns the tally's evidence, from which it serves results.
func (t *Tally) GetLedger() *ledger.Ledger { return t.ledger }

// Step implements node.Machine.
func (t *Tally) Step() time.Time {
	now, _, _ := t.ledger.ReadClock()
	alarm := node.NewAlarm(now, time.Minute)
	t.ledger.Step(alarm)
	t.audits.Step(alarm)
	t.uploads.Step(alarm)
	t.recordFirstUse()
	t.stepBlocklist()
	if isSuperseded := t.ledger.IsSuperseded(); t.isSuperseded.Swap(isSuperseded) != isSuperseded && isSuperseded {
		t.env.Logger.Error("another process answers at the address of this node's slot, so this one takes no part in rounds", "slot", t.env.NodeIndex)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.updateRounds()
	timing := t.ledger.GetTiming()
	t.stepOutageDetector(timing)
	t.announcer.blockedRelays = t.listBlockedRelays()
	roundCount := len(t.rounds)
	t.priority.busyKeepers = nil
	t.priority.hasSlowClosing = false
	roundTiming := timing
	t.rounds = slices.DeleteFunc(t.rounds, func(r *round) bool {
		isKept := t.stepRound(r, alarm, roundTiming)
		if r.collection != nil {
			// Each open round repeats its own requests, so on a full link the later ones do so less often.
			roundTiming.QueueDelay += 2 * timing.QueueDelay
		}
		return !isKept
	})
	t.priority.isLinkBusy.Store(t.priority.hasSlowClosing)
	t.stepDrain(alarm)
	t.stepPendingSetWriter(alarm, timing)
	t.stepCleanup(len(t.rounds) < roundCount)
	if !t.isSuperseded.Load() {
		t.stepDescriber(alarm, timing)
		t.announceJoins()
	}
	t.stepTables()
	t.stepShortfalls(timing)
	t.stepAnnouncer(alarm, timing)
	t.stepDownloads(alarm, timing)
	return t.ledger.ConvertToWallClock(alarm.Next)
}

// stepRound returns false once the tally has nothing left to do for r.
func (t *Tally) stepRound(r *round, alarm *node.Alarm, timing ledger.Timing) bool {
	entry := t.ledger.Get(r.id)
	if entry == nil {
		return r.collection != nil
	}
	if r.collection != nil {
		r.clampStoredTimes(t.env.Now())
		t.stepUnblocking(r, alarm.Now)
		t.stepProgress(r, entry, alarm, timing)
	}
	if !t.isSuperseded.Load() {
		if r.collection != nil {
			t.forwardParts(r.collection, entry, alarm, timing)
			t.stepPendingSet(r, alarm, timing)
			r.collection.adoptStoredConflicts(entry)
			t.submitDeferredConflicts(r.collection, alarm, timing)
			t.repeatDisputedReports(r.collection, entry, alarm, timing)
			t.stepCoordinator(r, entry, alarm, timing)
			t.amendProposal(r.collection, entry)
			t.stepUploads(r.collection, alarm.Now)
			t.stepRegisters(r.collection, alarm)
		}
		t.advanceKeepers(r, entry, alarm, timing)
	}
	if !entry.IsClosed() {
		return true
	}
	if r.closedAt.IsZero() {
		t.prefetchIncludedSet(r, entry)
	}
	if r.closedAt.IsZero() || r.closedAt.After(alarm.Now) {
		r.closedAt = alarm.Now
	}
	// Relays learn the outcome one SyncInterval later, so that the answers to them do not delay readers' requests.
	return !alarm.PollDeadline(r.closedAt.Add(timing.SyncInterval)) || r.collection != nil || r.isLoadingIncludedSet
}

// GetRequestLimit implements node.Server. A relay is admitted if an open round that has not long expired or an approved roster lists it.
func (t *Tally) GetRequestLimit(peer identity.PublicKey) int {
	if peer == t.key {
		return protocol.MaxCollectorMessageSize
	}
	limit := 0
	now, _, isConfirmed := t.ledger.ReadClock()
	for _, entry := range t.ledger.ListOpen() {
		// An unconfirmed round stays open for ever.
		if entry.Roster != nil && entry.Roster.HasRelay(peer) && (!isConfirmed || now.Before(entry.Times.GetExpiryTime().Add(entry.Round.Measurement.Schedule.ReportGrace))) {
			limit = max(limit, computeRelayRequestLimit(entry.Round), maxStatusRequestSize)
		}
	}
	if t.ledger.IsCollector(peer) {
		return max(limit, messageOverhead)
	}
	listsPeer := func(approved node.Approved[*node.Roster]) bool { return approved.Content.HasRelay(peer) }
	if limit == 0 && slices.ContainsFunc(t.ledger.GetApprovals().Rosters, listsPeer) {
		return messageOverhead
	}
	return max(limit, t.ledger.GetFormerCollectorLimit(peer))
}

// IsCollector implements node.Server.
func (t *Tally) IsCollector(peer identity.PublicKey) bool { return t.ledger.IsCollector(peer) }

// Handle implements node.Server.
func (t *Tally) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	if peer != t.key {
		t.outages.lastRequest.Store(int64(t.env.GetUptime()))
	} else if reservation, isReservation := request.(*protocol.ResultReservation); isReservation {
		respond(t.ledger.HandleResultReservation(reservation))
		return
	} else if t.handleSibling(request, respond) {
		return
	}
	if refusal := t.refuseIfStalled(request); refusal != nil {
		respond(refusal)
		return
	}
	switch request := request.(type) {
	case *protocol.UploadRequest:
		t.handleUploadRequest(peer, request, respond)
		return
	case *protocol.EnrollRequest:
		t.handleEnroll(peer, request, t.receiveUpload(peer, protocol.UploadClass{Round: request.Round}, respond))
		return
	case *protocol.Report:
		t.handleReport(peer, request, t.receiveUpload(peer, protocol.UploadClass{Round: request.Round, IsReport: true}, respond))
		return
	case *protocol.ConflictNotice:
		t.handleConflictNotice(peer, request, respond)
		return
	case *protocol.TimeRequest:
		respond(t.answerTimeRequest(peer, request))
		return
	case *protocol.SequenceRequest:
		respond(t.answerSequence(peer, request))
		return
	case *protocol.StatusRequest:
		if t.GetRequestLimit(peer) > 0 {
			t.handleStatus(peer, request, respond)
			return
		}
	case *protocol.TableRequest:
		if t.GetRequestLimit(peer) > 0 {
			t.handleTableRequest(peer, request, respond)
			return
		}
	case *protocol.SyncRequest:
		if t.ledger.IsCollector(peer) {
			if peer != t.key {
				request.Sibling = nil
			}
			response := t.ledger.HandleSync(request)
			response.Keeper = t.ledger.BuildApprovalStatus()
			if peer == t.key {
				response.Keeper.BlockedRelays = t.env.GetSettings().BlockedRelays
			}
			response.Shortfalls = t.shortfalls.getShortfalls()
			respond(t.ledger.OmitKnownState(request, response))
			return
		}
	case *protocol.AuditRequest:
		if t.ledger.IsCollector(peer) {
			t.audits.Handle(peer, request, respond)
			return
		}
	case *protocol.FetchRequest:
		if t.ledger.IsCollector(peer) {
			respond(t.answerFetch(request))
			return
		}
	}
	if !t.ledger.IsCollector(peer) && t.ledger.GetFormerCollectorLimit(peer) > 0 {
		respond(t.ledger.AnswerFormerCollector(peer, request))
		return
	}
	respond(protocol.Refuse(protocol.Rejected, "the tally does not handle %T from %s", request, peer))
}
