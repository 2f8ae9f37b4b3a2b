package daemon

import (
	"errors"
	"os"

	"github.com/kalvane/kalcount/internal/protocol"
)

// lossMarkers implements relay.LossMarkers with an empty file per round beside the event socket, whose path it is.
type lossMarkers string

func (m lossMarkers) formatPath(id protocol.RoundID) string {
	return string(m) + ".lost-" + id.String()
}

func (m lossMarkers) AddRound(id protocol.RoundID) error {
	file, err := os.OpenFile(m.formatPath(id), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (m lossMarkers) HasRound(id protocol.RoundID) bool {
	_, err := os.Lstat(m.formatPath(id))
	return err == nil
}

func (m lossMarkers) RemoveRound(id protocol.RoundID) {
	_ = os.Remove(m.formatPath(id)) // The marker of a closed round has no effect.
}
