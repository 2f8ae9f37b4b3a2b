// Package migrate converts the files of earlier releases, so that the roles know one stored format. It runs at a node's
// start and in a restore. It declares the earlier formats itself, because those never change.
package migrate

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
)

const (
	// VersionName is the file of the state directory that holds its version. Without it, the version is 0: that of
	// v0.1.0 to v0.3.0, and of an empty directory.
	VersionName = "version"
	// CurrentVersion is the version that the roles read and write. That of v0.4.0 is 1.
	CurrentVersion = 2
)

// step converts one kind of file of a node of any role. It must change nothing where it has already run, because it runs
// again after a crash, and after the loss of the state directory alone.
type step struct {
	// version is the first that does not need the step.
	version     int
	description string
	run         func(cfg *config.Config, store node.Store) error
}

// steps run in this order.
var steps = []step{
	{1, "record the complete ranges", importRanges},
	{1, "import the installed files", func(cfg *config.Config, _ node.Store) error { return ImportInstalledFiles(cfg) }},
	{1, "delete the sums of protocol 1", deleteLegacySums},
	{1, "import a relay's rounds", func(cfg *config.Config, store node.Store) error {
		if cfg.Role != config.Relay {
			return nil
		}
		return ImportRelayState(store, time.Now())
	}},
}

// Run brings the files of a stopped node to CurrentVersion. store is its state directory.
func Run(cfg *config.Config, store node.Store) error {
	var version int
	if _, err := loadFile(store, VersionName, &version); err != nil || version == CurrentVersion {
		return err
	}
	if version > CurrentVersion {
		return fmt.Errorf("the state has version %d, and this release reads up to version %d: upgrade kalcount", version, CurrentVersion)
	}
	for _, s := range steps {
		if s.version <= version {
			continue
		}
		if err := s.run(cfg, store); err != nil {
			return fmt.Errorf("migrate from state version %d: %s: %w", version, s.description, err)
		}
	}
	return store.Write(VersionName, codec.Encode(CurrentVersion))
}

// deleteLegacySums deletes what the tally of v0.1.0 has summed. Its open rounds end without a result.
func deleteLegacySums(_ *config.Config, store node.Store) error {
	names, err := store.List("sums")
	for _, name := range names {
		err = errors.Join(err, store.Remove("sums/"+name))
	}
	return err
}

// loadFile decodes a file of store into target. A corrupt file counts as missing, as it does in the roles.
func loadFile(store ledger.StoreReader, name string, target any) (isFound bool, _ error) {
	content, err := store.Read(name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return false, nil
	}
	if err == nil {
		err = codec.Decode(content, target)
	}
	if err != nil {
		return false, fmt.Errorf("state file %s: %w", name, err)
	}
	return true, nil
}
