package protocol_test

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The model has runs of the tally in sequence, each with any earlier disk or none. Keepers hide every proposal, any message
// can be lost, and the colluding relays are in every set and consent to everything. Honest relays act in groups.
const (
	modelGroupCount, modelRunCount = 3, 3
	severalRuns                    = modelRunCount + 1
)

type modelPhase uint8

const (
	beforeEnd modelPhase = iota
	beforeLastVotingTime
	afterLastVotingTime
)

// groupSet has one bit per group of honest relays.
type groupSet uint8

type modelGroup struct {
	// recipient is the run that has had the report: 0 for none, or severalRuns.
	recipient uint8
	consent   groupSet
	isTimely  bool
}

type modelState struct {
	phase, startPhase modelPhase
	run               uint8
	draft             groupSet
	groups            [modelGroupCount]modelGroup
	// first is the set that a run from before the round's end has proposed. proposed has one bit per set of a later run.
	first    groupSet
	proposed uint8
}

type consentModel struct {
	threshold  privacy.Threshold
	groupSizes [modelGroupCount]int
	// defect names the condition that is left out, if any.
	defect string
}

func (m consentModel) countRelays(isSelected func(groupIndex int) bool) int {
	count := m.threshold.ColludingCount
	for index, size := range m.groupSizes {
		if isSelected(index) {
			count += size
		}
	}
	return count
}

func (s groupSet) hasGroup(index int) bool { return s>>index&1 != 0 }

func (m consentModel) mayPropose(s modelState) bool {
	consentCount := m.countRelays(func(index int) bool {
		group := s.groups[index]
		return s.draft.hasGroup(index) && group.consent == s.draft && (group.isTimely || s.startPhase < afterLastVotingTime || m.defect == "late consent counts")
	})
	requiredCount := protocol.CountRequiredConsents(m.threshold, m.countRelays(s.draft.hasGroup))
	if s.startPhase == beforeEnd || m.defect == "any run needs only the threshold" {
		requiredCount = min(requiredCount, m.threshold.MinIncludedCount)
	}
	if m.defect == "quorum is one less" {
		requiredCount--
	}
	isFallbackDue := s.phase == afterLastVotingTime || m.defect == "fallback is early"
	return consentCount >= requiredCount || isFallbackDue && (s.startPhase == beforeEnd || m.defect == "any run falls back")
}

func (m consentModel) listSuccessors(s modelState) (successors []modelState) {
	addIf := func(isEnabled bool, change func(*modelState)) {
		if next := s; isEnabled {
			change(&next)
			successors = append(successors, next)
		}
	}
	addIf(s.phase < afterLastVotingTime, func(next *modelState) { next.phase++ })
	addIf(s.run < modelRunCount, func(next *modelState) { next.run, next.startPhase, next.draft = s.run+1, s.phase, 0 })
	addIf(s.draft != 0 && m.mayPropose(s), func(next *modelState) {
		if s.startPhase == beforeEnd {
			next.first = s.draft
		} else {
			next.proposed |= 1 << s.draft
		}
	})
	var reported groupSet
	for index, group := range s.groups {
		addIf(s.phase > beforeEnd && group.recipient == 0, func(next *modelState) { next.groups[index].recipient = s.run })
		if group.recipient == 0 {
			continue
		}
		reported |= 1 << index
		addIf(group.recipient != s.run, func(next *modelState) { next.groups[index].recipient = severalRuns })
		addIf(s.draft != 0 && group.consent == 0, func(next *modelState) {
			next.groups[index].consent, next.groups[index].isTimely = s.draft, s.phase < afterLastVotingTime || group.recipient == s.run
		})
	}
	for draft := groupSet(1); draft < 1<<modelGroupCount && s.draft == 0; draft++ {
		addIf(draft&^reported == 0 && m.countRelays(draft.hasGroup) >= m.threshold.MinIncludedCount, func(next *modelState) { next.draft = draft })
	}
	return successors
}

// searchStates returns an error if a combination of the proposed sums can isolate fewer honest relays than a result may have:
// if the sets of later runs share one, or leave the first set too few of its own.
func (m consentModel) searchStates() error {
	queue, visited := []modelState{{run: 1}}, map[modelState]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		var covered groupSet
		for set := range groupSet(1 << modelGroupCount) {
			if queue[0].proposed>>set&1 == 0 || set == queue[0].first {
				continue
			} else if covered&set != 0 {
				return fmt.Errorf("%+v reaches %+v", m, queue[0])
			}
			covered |= set
		}
		if first := queue[0].first; first != 0 && m.countRelays((first&^covered).hasGroup) < m.threshold.MinIncludedCount {
			return fmt.Errorf("%+v reaches %+v", m, queue[0])
		}
		for _, next := range m.listSuccessors(queue[0]) {
			if !visited[next] {
				visited[next], queue = true, append(queue, next)
			}
		}
	}
	return nil
}

func TestConsentModelIsolatesNoRelay(t *testing.T) {
	search := func(defect string) error {
		for _, sizes := range [][modelGroupCount]int{{3, 2, 1}, {7, 7, 1}, {5, 5, 5}} {
			honestCount := sizes[0] + sizes[1] + sizes[2]
			for _, colludingCount := range []int{0, honestCount / 3} {
				listedCount := honestCount + colludingCount
				for _, percent := range []int{30, 60, 85} {
					threshold := privacy.Threshold{ListedCount: listedCount, ColludingCount: colludingCount, MinIncludedCount: max((listedCount*percent+99)/100, colludingCount+3)}
					if err := (consentModel{threshold, sizes, defect}).searchStates(); err != nil {
						return err
					}
				}
			}
		}
		return nil
	}
	if err := search(""); err != nil {
		t.Fatal(err)
	}
	for _, defect := range []string{"late consent counts", "quorum is one less", "fallback is early", "any run falls back", "any run needs only the threshold"} {
		if search(defect) == nil {
			t.Errorf("the search finds no violation with the defect %q", defect)
		}
	}
}
