package backup

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/kalvane/kalcount/internal/config"
)

// visitor receives a file with its name in the default layout of a node's directory.
type visitor func(name string, data []byte) error

// CopyInstalledFiles writes cfg, its identity key and its installed files to an empty directory, without any state, and
// returns the configuration there.
func CopyInstalledFiles(cfg *config.Config, directory string) (*config.Config, error) {
	if err := visitInstalledFiles(cfg, func(name string, data []byte) error { return writeMember(directory, name, data) }); err != nil {
		return nil, err
	}
	return loadNode(directory)
}

// loadNode returns the configuration in directory, once it has checked that the files that it names are valid.
func loadNode(directory string) (*config.Config, error) {
	cfg, err := config.Load(filepath.Join(directory, config.FileName))
	if err != nil {
		return nil, err
	}
	_, keyErr := config.LoadKey(cfg.IdentityKey)
	_, settingsErr := cfg.LoadSettings()
	return cfg, errors.Join(keyErr, settingsErr)
}

func visitInstalledFiles(cfg *config.Config, visit visitor) error {
	text, err := relocateConfig(*cfg).Encode()
	if err != nil {
		return err
	}
	err = errors.Join(visit(config.FileName, text), visitFile(keyName, cfg.IdentityKey, visit), visitFile(networkName, cfg.Network, visit))
	if err != nil || cfg.Role == config.Relay {
		return err
	}
	for _, optional := range []struct{ name, source string }{
		{config.MembershipFileName, cfg.Membership}, {path.Join(approvedDirectory, config.BaselineFileName), cfg.GetBaselinePath()},
	} {
		if err := visitFile(optional.name, optional.source, visit); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, kind := range []config.Kind{config.MeasurementKind, config.RosterKind} {
		sources, err := cfg.ListUsable(kind)
		if err != nil {
			return err
		}
		// The oldest approval that still counts becomes the first.
		err = visitFile(string(kind), sources[0], visit)
		for _, source := range sources[1:] {
			err = errors.Join(err, visitFile(path.Join(approvedDirectory, filepath.Base(source)), source, visit))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func visitFile(name, source string, visit visitor) error {
	data, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return visit(name, data)
}

// relocateConfig returns cfg for the default layout. It keeps a round key directory or event socket that the
// operator has placed outside the node's directory.
func relocateConfig(cfg config.Config) *config.Config {
	cfg.IdentityKey, cfg.Network, cfg.StateDirectory, cfg.Measurement, cfg.Roster, cfg.ApprovedDirectory, cfg.Membership = "", "", "", "", "", "", ""
	if config.IsInside(cfg.RoundKeyDirectory, filepath.Dir(cfg.Path)) {
		cfg.RoundKeyDirectory = ""
	}
	if filepath.Dir(cfg.EventSocket) == filepath.Dir(cfg.Path) {
		cfg.EventSocket = filepath.Base(cfg.EventSocket)
	}
	return &cfg
}
