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
}

// updateGaps records the collectors that are down once the last known round has ended.
func (l *Ledger) updateGaps(now time.Time) {
	if len(l.entries) == 0 || now.Before(l.entries[len(l.entries)-1].Times.EndTime()) {
		return
	}
	after, hasChanged := l.entries[len(l.entries)-1].ID, false
	for _, collector := range l.GetChain().At(now.Unix()).ListCollectors() {
		if _, isDown := l.listFailingNodes(collector.PublicKey); !isDown || collector.PublicKey == l.env.Key.Public() {
			continue
		}
		if len(l.gaps) == 0 || l.gaps[len(l.gaps)-1].After != after {
			l.gaps = append(l.gaps[max(len(l.gaps)+1-maxGapCount, 0):], gap{After: after})
		}
		if current := &l.gaps[len(l.gaps)-1]; !slices.Contains(current.Unanswered, collector.Name) {
			current.Unanswered, hasChanged = append(current.Unanswered, collector.Name), true
		}
	}
	if hasChanged {
		l.env.Save(gapsName, l.gaps)
	}
}

// addGapReasons sets GapReason in rounds, which has one element per entry. It skips a gap that catch-up has filled.
func (l *Ledger) addGapReasons(rounds []RoundInfo) {
	for _, recorded := range l.gaps {
		index, isFound := searchEntries(l.entries, recorded.After)
		if isFound && (index+1 == len(rounds) || int64(rounds[index+1].Times.ID) > rounds[index].Times.End) {
			rounds[index].GapReason = strings.Join(recorded.Unanswered, ", ") + " did not answer this collector in that period"
		}
	}
}
