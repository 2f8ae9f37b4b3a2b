package installed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
)

// SyncRunFiles gives the relay that has key exactly the run files of its sources. A groupID of -1 keeps the default group.
func (d Directory) SyncRunFiles(key identity.PublicKey, groupID int) error {
	return runfile.SyncDirectory(d.config.EventSocket, stream.FormatKey(key[:]), d.config.ListSources(), groupID)
}

// ReadSourceCount returns the number in the file of config.Config.GetSourceCountPath, or 0 without one.
func (d Directory) ReadSourceCount() (int, error) {
	text, err := os.ReadFile(d.config.GetSourceCountPath())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	count, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 16)
	if err != nil {
		return 0, fmt.Errorf("%s has %.40q, expected a number of daemons: correct it, or run kalcount reset-sources", d.config.GetSourceCountPath(), text)
	}
	return int(count), nil
}
