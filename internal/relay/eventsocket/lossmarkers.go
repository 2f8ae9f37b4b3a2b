package eventsocket

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

const markerInfix = ".lost-"

// LossMarkers implements relay.LossMarkers with an empty file per round beside the event socket, whose path it is.
type LossMarkers string

func (m LossMarkers) formatPath(id protocol.RoundID) string {
	return string(m) + markerInfix + id.String()
}

// AddRound durably records the round.
func (m LossMarkers) AddRound(id protocol.RoundID) error {
	file, err := os.OpenFile(m.formatPath(id), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	// After a failed fsync, the next call finds the file.
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return storage.SyncDirectory(filepath.Dir(string(m)))
}

// ListRounds returns the rounds that have a marker.
func (m LossMarkers) ListRounds() (ids []protocol.RoundID) {
	entries, _ := os.ReadDir(filepath.Dir(string(m))) // The relay has just created its socket there.
	for _, entry := range entries {
		text, isMarker := strings.CutPrefix(entry.Name(), filepath.Base(string(m))+markerInfix)
		if id, err := protocol.ParseRoundID(text); isMarker && err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// RemoveRound deletes the round's marker.
func (m LossMarkers) RemoveRound(id protocol.RoundID) {
	_ = os.Remove(m.formatPath(id)) // The marker of a closed round has no effect.
}
