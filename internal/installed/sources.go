package installed

import (
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
)

// SyncRunFiles gives the relay that has key exactly the run files of its sources. A groupID of -1 keeps the default group.
func (d Directory) SyncRunFiles(key identity.PublicKey, groupID int) error {
	return runfile.SyncDirectory(d.config.EventSocket, stream.FormatKey(key[:]), d.config.ListSources(), groupID)
}
