package ledger

import (
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	gapsName = "gaps"
	// maxGapCount bounds the file. Older gaps lose their reason.
	maxGapCount = 1000
)

// gap is this node's own, unsigned record of a period for which it knew no round.
type gap struct {
	// After is the last round before the period.
	After protocol.RoundID `cbor:"after"`
	// Unanswered names the collectors that failed their polls at some time in the period.
	Unanswered []string `cbor:"unanswered"`
	// Stopped is the name of this collector, if it was not running at some time in the period.
	Stopped string `cbor:"stopped,omitempty"`
}

// updateGaps records the collectors that are down once the last known round has ended. That includes this collector, if
// its only node has started since then.
func (l *Ledger) updateGaps(now time.Time) {
	if len(l.entries) == 0 || now.Before(l.entries[len(l.entries)-1].Times.GetEndTime()) {
		return
	}
	last, ownKey, hasChanged := l.entries[len(l.entries)-1], l.env.Key.Public(), false
	for _, collector := range l.GetChain().At(now.Unix()).ListCollectors() {
		_, isDown := l.listFailingNodes(collector.PublicKey, last.Times.GetEndTime())
		if collector.PublicKey == ownKey {
			isDown = len(l.peersByCollector[ownKey]) == 0 && l.env.GetUptime() < now.Sub(last.Times.GetEndTime())
		}
		if !isDown {
			continue
		}
		if len(l.gaps) == 0 || l.gaps[len(l.gaps)-1].After != last.ID {
			l.gaps = append(l.gaps[max(len(l.gaps)+1-maxGapCount, 0):], gap{After: last.ID})
		}
		switch current := &l.gaps[len(l.gaps)-1]; {
		case collector.PublicKey == ownKey:
			current.Stopped, hasChanged = collector.Name, hasChanged || current.Stopped == ""
		case !slices.Contains(current.Unanswered, collector.Name):
			current.Unanswered, hasChanged = append(current.Unanswered, collector.Name), true
		}
	}
	if hasChanged {
		l.env.SaveOrExit(gapsName, l.gaps)
	}
}

func (g gap) formatReason() string {
	var facts []string
	if g.Stopped != "" {
		facts = append(facts, g.Stopped+" was not running")
	}
	if len(g.Unanswered) > 0 {
		facts = append(facts, strings.Join(g.Unanswered, ", ")+" did not answer this collector")
	}
	return strings.Join(facts, " and ") + " in that period"
}

// addGapReasons sets GapReason in rounds, which has one element per entry. It skips a gap that catch-up has filled.
func (l *Ledger) addGapReasons(rounds []RoundInfo) {
	for _, recorded := range l.gaps {
		index, isFound := searchEntries(l.entries, recorded.After)
		if isFound && (index+1 == len(rounds) || int64(rounds[index+1].Times.ID) > rounds[index].Times.End) {
			rounds[index].GapReason = recorded.formatReason()
		}
	}
}
