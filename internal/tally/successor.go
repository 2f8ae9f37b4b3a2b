package tally

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// GetLatestDraft returns the latest round for which this node stores an unsigned descriptor, or 0.
func (t *Tally) GetLatestDraft() (latest protocol.RoundID) {
	if drafts := t.drafts.Load(); drafts != nil {
		for _, draft := range t.decodeDrafts(drafts.GetValue()) {
			latest = max(latest, draft.Round)
		}
	}
	return latest
}

// checkNoCommitIsOpen refuses a round of a successor that the tally has begun to endorse. Another of its nodes may have
// committed that successor, and passed it on to relays.
func checkNoCommitIsOpen(settings node.Settings, id protocol.RoundID) error {
	if pending := settings.PendingSuccessor; pending != nil && int64(id) >= pending.Start {
		return fmt.Errorf("the tally's endorsement of the successor at %s is unfinished: repeat it, or install the previous file",
			pending.FormatStart())
	}
	return nil
}
