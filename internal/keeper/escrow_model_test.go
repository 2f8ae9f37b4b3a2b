package keeper_test

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

// This file is an exhaustive search of the rules for escrowed shares, without the package's code. It has one key, whose
// share of slot 2 exists only in escrow. Any process can reach any other, also one that has been replaced.

// Two faults take three minutes and 8 GB. Use them after a change to these rules. See journal/bugs/key-with-two-shares.md.
var modelFaultCount = flag.Int("model-faults", 1, "number of restarts, losses and replacements in the search of the escrow rules")

// modelRules can leave out one rule each.
type modelRules struct {
	keepsEscrowKeyAtBallot, keepsEscrowKeyAtRefresh, opensTwice, opensUnderAnyIncarnation, forgetsPlacement, dropsEscrowWithShare bool
}

// modelEpoch is zero without a share.
type modelEpoch struct{ number, excludedSlot int8 }

var firstModelEpoch = modelEpoch{number: 1}

func (e modelEpoch) canAdvanceTo(next modelEpoch, slot int8) bool {
	return e.number > 0 && next.number == e.number+1 && next.excludedSlot != slot
}

// modelAnswer is a sibling's latest current answer to a process that is no member or has no share.
type modelAnswer struct {
	incarnation                int8
	share                      modelEpoch
	isAborting, hasCertificate bool
}

type modelProcess struct {
	exists, isMember bool
	slot             int8
	// placement is in memory, and savedPlacement on disk.
	placement, savedPlacement [nodeCount]int8
	// hasEscrowKey is set while the disk has the key that opens the slot's escrowed share, and hasEscrow while it has the ciphertexts.
	hasEscrowKey, hasEscrow, isReservationUsed bool
	// hasUsedKey is set once the process has stored a share or has requested an epoch.
	hasUsedKey                 bool
	share, requestedEpoch      modelEpoch
	answers                    [nodeCount]modelAnswer
	ballot                     int8
	ballotEpoch                modelEpoch
	isAborting, hasCertificate bool
}

type modelState struct {
	processes              [nodeCount + 2]modelProcess
	faultCount, votes      int8
	lastIncarnation        int8
	hasAborted, hasRelease bool
}

type modelSearch struct {
	modelRules
	maxFaultCount int8
	// isLivenessRun allows one proposal, no abort and no fault but restarts.
	isLivenessRun bool
}

// modelStep is a transition in which the processes with the given bits take part. A fault has none.
type modelStep struct {
	label        string
	participants uint8
	next         modelState
}

func newModelState() (s modelState) {
	s.lastIncarnation = 1
	for slot := range int8(nodeCount) {
		p := modelProcess{exists: true, slot: slot, hasEscrowKey: slot > 0}
		p.placement[slot] = 1
		if slot < 2 {
			p.isMember = true
			p.hasEscrow = true
			p.isReservationUsed = true
			p.hasUsedKey = true
			p.share = firstModelEpoch
			p.placement = [nodeCount]int8{1, 1, 1}
		}
		p.savedPlacement = p.placement
		s.processes[slot] = p
	}
	return s
}

func (p *modelProcess) hasRecord() bool { return p.ballot != 0 || p.isAborting }

func (m modelSearch) savePlacement(p *modelProcess) {
	if p.share.number > 0 || p.hasRecord() || !p.isReservationUsed && !m.forgetsPlacement {
		p.savedPlacement = p.placement
	}
}

func (m modelSearch) discardShare(p *modelProcess) {
	p.share = modelEpoch{}
	p.requestedEpoch = modelEpoch{}
	p.answers = [nodeCount]modelAnswer{}
	p.hasEscrowKey = p.hasEscrowKey && m.keepsEscrowKeyAtBallot
	p.hasEscrow = p.hasEscrow && !m.dropsEscrowWithShare
	m.savePlacement(p)
}

// exchangePlacements reports whether both processes are current. One that learns of its successor stops, and leaves its disk.
func (m modelSearch) exchangePlacements(p, q *modelProcess) bool {
	if p.placement[q.slot] > q.placement[q.slot] || q.placement[p.slot] > p.placement[p.slot] {
		return false
	}
	for slot := range p.placement {
		p.placement[slot] = max(p.placement[slot], q.placement[slot])
	}
	q.placement = p.placement
	m.savePlacement(p)
	m.savePlacement(q)
	return true
}

func (m modelSearch) followEpoch(p *modelProcess, epoch modelEpoch) {
	if p.share.canAdvanceTo(epoch, p.slot) {
		p.share = epoch
		p.hasEscrowKey = p.hasEscrowKey && m.keepsEscrowKeyAtRefresh
	}
}

// pollSibling lets p take every step that the answer of q allows, apart from opening its escrow.
func (m modelSearch) pollSibling(p, q *modelProcess) {
	m.followEpoch(q, p.requestedEpoch)
	m.followEpoch(q, p.share)
	m.followEpoch(p, q.share)
	if p.share.number > 0 || p.hasRecord() {
		return
	}
	p.hasEscrow = p.hasEscrow || q.hasEscrow
	// The creator withholds the escrow during its offer, so the safety of a join must not depend on its absence.
	if m.isLivenessRun && m.mayOpenEscrow(p) {
		return
	}
	p.answers[q.slot] = modelAnswer{q.placement[q.slot], q.share, q.isAborting, q.hasCertificate}
	other := p.answers[nodeCount-p.slot-q.slot]
	if other.incarnation == 0 || other.incarnation != p.placement[nodeCount-p.slot-q.slot] {
		return
	}
	switch p.isReservationUsed = true; {
	case q.share.number == 0 || other.share.number == 0:
		p.isMember, p.hasCertificate = true, p.hasCertificate || q.hasCertificate || other.hasCertificate
		p.isAborting = q.isAborting || other.isAborting
		if p.isAborting {
			m.discardShare(p)
		}
	case q.share != other.share:
	case q.share == p.requestedEpoch:
		p.isMember = true
		p.share = q.share
		p.requestedEpoch = modelEpoch{}
		p.answers = [nodeCount]modelAnswer{}
		p.hasCertificate = p.hasCertificate || q.hasCertificate || other.hasCertificate
		m.savePlacement(p)
	case q.share.number >= p.requestedEpoch.number:
		p.hasUsedKey = true
		p.requestedEpoch = modelEpoch{q.share.number + 1, p.slot}
	}
}

func (m modelSearch) mayOpenEscrow(p *modelProcess) bool {
	isReserved := p.placement[p.slot] == 1 || m.opensUnderAnyIncarnation
	return p.hasEscrow && p.hasEscrowKey && p.share.number == 0 && !p.hasRecord() && (isReserved && !p.hasUsedKey || m.opensTwice)
}

func (m modelSearch) restartProcess(s *modelState, p *modelProcess) {
	p.isMember = p.share.number > 0 || p.hasRecord()
	p.answers = [nodeCount]modelAnswer{}
	p.requestedEpoch = modelEpoch{}
	p.placement = p.savedPlacement
	if !p.isMember && (p.isReservationUsed || m.opensUnderAnyIncarnation) {
		s.lastIncarnation++
		p.placement = [nodeCount]int8{}
		p.placement[p.slot] = s.lastIncarnation
	}
}

func (m modelSearch) listFaults(s modelState, index int, add func(label string, participants uint8, change func(*modelState))) {
	addFault := func(label string, change func(*modelState, *modelProcess)) {
		add(label, 0, func(s *modelState) { s.faultCount++; change(s, &s.processes[index]) })
	}
	if addFault("restarts", m.restartProcess); m.isLivenessRun {
		return
	}
	addFault("loses its share file", func(s *modelState, p *modelProcess) { p.share = modelEpoch{}; m.restartProcess(s, p) })
	// With two slots empty at once, a keeper forgets its release whether or not it has an escrow.
	isOtherSlotEmpty := slices.ContainsFunc(s.processes[nodeCount:], func(p modelProcess) bool { return p.exists && !p.isMember && p.slot != s.processes[index].slot })
	if free := slices.IndexFunc(s.processes[:], func(p modelProcess) bool { return !p.exists }); free >= 0 && !isOtherSlotEmpty {
		addFault("is replaced", func(s *modelState, p *modelProcess) {
			s.processes[free] = modelProcess{exists: true, slot: p.slot, isReservationUsed: true}
			m.restartProcess(s, &s.processes[free])
		})
	}
}

func (m modelSearch) listPairSteps(p, q *modelProcess, add func(label string, change func(s *modelState, p, q *modelProcess))) {
	add("polls", func(_ *modelState, p, q *modelProcess) { m.pollSibling(p, q) })
	if p.ballot != 0 && p.ballot == q.ballot && (p.ballotEpoch == q.ballotEpoch || p.ballotEpoch.canAdvanceTo(q.ballotEpoch, p.slot)) && !p.isAborting && !q.isAborting {
		add("votes with", func(s *modelState, p, _ *modelProcess) { s.votes |= 1 << p.ballot })
	}
	if !p.isMember || !q.isMember || m.isLivenessRun {
		return
	}
	if !p.hasCertificate && !q.hasCertificate {
		add("aborts with", func(s *modelState, p, q *modelProcess) {
			s.hasAborted, p.isAborting, q.isAborting = true, true, true
			m.discardShare(p)
			m.discardShare(q)
		})
	}
	if p.ballot != 0 && !p.isAborting && !q.isAborting {
		add("releases with", func(s *modelState, p, q *modelProcess) {
			if s.votes>>p.ballot&1 != 0 {
				s.hasRelease, p.hasCertificate, q.hasCertificate = true, true, true
			}
		})
	}
}

func (m modelSearch) listSteps(s modelState) (steps []modelStep) {
	for index, p := range s.processes {
		if !p.exists {
			break
		}
		add := func(label string, participants uint8, change func(*modelState)) {
			next := s
			if change(&next); next != s {
				steps = append(steps, modelStep{string(rune('0'+index)) + " " + label, participants, next})
			}
		}
		if s.faultCount < m.maxFaultCount {
			m.listFaults(s, index, add)
		}
		if m.mayOpenEscrow(&p) {
			add("opens its escrow", 1<<index, func(s *modelState) {
				p := &s.processes[index]
				p.isMember, p.isReservationUsed, p.hasUsedKey = true, true, true
				p.share = firstModelEpoch
				p.requestedEpoch = modelEpoch{}
				p.answers = [nodeCount]modelAnswer{}
				m.savePlacement(p)
			})
		}
		for proposal := int8(1); p.share.number > 0 && (proposal == 1 || proposal == 2 && !m.isLivenessRun); proposal++ {
			add("casts a ballot", 1<<index, func(s *modelState) {
				p := &s.processes[index]
				p.ballot = proposal
				p.ballotEpoch = p.share
				m.discardShare(p)
			})
		}
		for otherIndex, q := range s.processes {
			if !q.exists || q.slot == p.slot {
				continue
			}
			m.listPairSteps(&p, &q, func(label string, change func(*modelState, *modelProcess, *modelProcess)) {
				add(label+" "+string(rune('0'+otherIndex)), 1<<index|1<<otherIndex, func(s *modelState) {
					if p, q := &s.processes[index], &s.processes[otherIndex]; m.exchangePlacements(p, q) {
						change(s, p, q)
					}
				})
			})
		}
	}
	return steps
}

// findViolation assumes that the ciphertexts outlive every erasure.
func (s *modelState) findViolation() string {
	listShares := func(p modelProcess) []modelEpoch {
		if p.hasEscrowKey {
			return []modelEpoch{p.share, firstModelEpoch}
		}
		return []modelEpoch{p.share}
	}
	switch {
	case s.votes == 1<<1|1<<2:
		return "two votes"
	case s.hasAborted && s.hasRelease:
		return "release and abort"
	}
	for _, p := range s.processes {
		for _, q := range s.processes {
			for _, share := range listShares(p) {
				isPair := func(other modelEpoch) bool {
					return share.number > 0 && share == other || share.canAdvanceTo(other, p.slot)
				}
				if s.votes != 0 && p.slot != q.slot && slices.ContainsFunc(listShares(q), isPair) {
					return "key after the vote"
				}
			}
		}
	}
	return ""
}

// canVote reports whether the processes with the given bits reach a vote by themselves.
func (m modelSearch) canVote(s modelState, pair uint8, isVisited map[modelState]bool) bool {
	if s.votes != 0 || isVisited[s] {
		return s.votes != 0
	}
	isVisited[s] = true
	return slices.ContainsFunc(m.listSteps(s), func(step modelStep) bool {
		return step.participants != 0 && step.participants&^pair == 0 && m.canVote(step.next, pair, isVisited)
	})
}

// run returns the first violation with its shortest trace, or "".
func (m modelSearch) run() (violation string, stateCount int) {
	type visit struct {
		parent int
		step   modelStep
	}
	visits := []visit{{step: modelStep{next: newModelState()}}}
	isVisited := map[modelState]bool{}
	for index := 0; index < len(visits); index++ {
		s := visits[index].step.next
		violation = s.findViolation()
		if m.isLivenessRun && slices.ContainsFunc([]uint8{0b011, 0b101, 0b110}, func(pair uint8) bool { return !m.canVote(s, pair, map[modelState]bool{}) }) {
			violation = "no vote"
		}
		if violation != "" {
			var labels []string
			for ; index > 0; index = visits[index].parent {
				labels = slices.Insert(labels, 0, visits[index].step.label)
			}
			return violation + ": " + strings.Join(labels, ", "), len(visits)
		}
		for _, step := range m.listSteps(s) {
			if !isVisited[step.next] {
				isVisited[step.next] = true
				visits = append(visits, visit{index, step})
			}
		}
	}
	return "", len(visits)
}

func TestModelOfEscrowIsSafeAndLive(t *testing.T) {
	for _, search := range []modelSearch{{maxFaultCount: int8(*modelFaultCount)}, {maxFaultCount: 3, isLivenessRun: true}} {
		violation, stateCount := search.run()
		if t.Logf("%d states with %d faults", stateCount, search.maxFaultCount); violation != "" {
			t.Error(violation)
		}
	}
}

func TestModelOfEscrowNeedsEachRule(t *testing.T) {
	for _, search := range []modelSearch{
		{modelRules: modelRules{keepsEscrowKeyAtBallot: true}},
		{modelRules: modelRules{keepsEscrowKeyAtRefresh: true}, maxFaultCount: 1},
		{modelRules: modelRules{opensTwice: true}, maxFaultCount: 2},
		{modelRules: modelRules{opensUnderAnyIncarnation: true}, maxFaultCount: 2},
		{modelRules: modelRules{forgetsPlacement: true}, maxFaultCount: 2},
		{modelRules: modelRules{dropsEscrowWithShare: true}, isLivenessRun: true},
	} {
		if int(search.maxFaultCount) > *modelFaultCount {
			t.Logf("%+v needs -model-faults %d", search.modelRules, search.maxFaultCount)
		} else if violation, stateCount := search.run(); violation == "" {
			t.Errorf("%+v has no violation in %d states", search, stateCount)
		} else {
			t.Logf("%+v: %s (%d states)", search.modelRules, violation, stateCount)
		}
	}
}
