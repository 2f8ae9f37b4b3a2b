package backup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/migrate"
)

// member is a file with its name in the default layout of a node's directory.
type member struct {
	name string
	data []byte
	// modifiedAt dates an approval of v0.1.0. It is zero if unknown.
	modifiedAt time.Time
}

type visitor func(member) error

// relayFileNames lists the optional files beside a relay's configuration.
var relayFileNames = []string{migrate.SourceCountName, installed.LearnedNetworkFileName, installed.RosterLineFileName}

// CopyInstalledFiles writes cfg, its identity key and its installed files to an empty directory, without any state, and
// returns the configuration there. The caller holds the lock.
func CopyInstalledFiles(cfg *config.Config, directory string) (*config.Config, error) {
	if err := visitInstalledFiles(cfg, func(m member) error { return writeMember(directory, m, bytes.NewReader(m.data)) }); err != nil {
		return nil, err
	}
	created, err := loadNode(directory)
	if err == nil {
		_, err = installed.LoadSettings(created)
	}
	return created, err
}

// loadNode returns the configuration in a staging directory, once it has set its mode and checked the key and the network file.
// Approvals can be corrected in place.
func loadNode(directory string) (*config.Config, error) {
	cfg, err := config.Load(filepath.Join(directory, config.FileName))
	if err != nil {
		return nil, err
	}
	if err := installed.ProtectConfig(cfg); err != nil {
		return nil, err
	}
	_, keyErr := config.LoadKey(cfg.IdentityKey)
	_, networkErr := config.LoadNetwork(cfg.Network)
	return cfg, errors.Join(keyErr, networkErr)
}

func visitInstalledFiles(cfg *config.Config, visit visitor) error {
	text, err := encodeRelocated(cfg)
	if err != nil {
		return err
	}
	err = errors.Join(visit(member{name: config.FileName, data: text}), visitFile(keyName, cfg.IdentityKey, visit), visitFile(networkName, cfg.Network, visit))
	visitOptional := func(name, source string) {
		if visitErr := visitFile(name, source, visit); !errors.Is(visitErr, fs.ErrNotExist) {
			err = errors.Join(err, visitErr)
		}
	}
	if cfg.Role == config.Relay {
		for _, name := range relayFileNames {
			visitOptional(name, cfg.GetRelayFilePath(name))
		}
		return err
	}
	visitOptional(config.MembershipFileName, cfg.Membership)
	sources := []string{installed.Open(cfg).GetNetworkRecordPath()}
	for _, kind := range approval.Kinds {
		sources = append(sources, installed.Open(cfg).GetRecordPath(kind))
		err = errors.Join(err, visitApprovals(cfg, kind, visit))
	}
	for _, source := range sources {
		visitOptional(path.Join(approvedDirectory, filepath.Base(source)), source)
	}
	return err
}

// visitApprovals visits the configured file and the texts that the record needs.
func visitApprovals(cfg *config.Config, kind approval.Kind, visit visitor) error {
	directory := installed.Open(cfg)
	approvals, err := directory.LoadApprovals(kind)
	err = errors.Join(err, visitApproval(kind, string(kind), directory.GetConfiguredPath(kind), visit))
	for _, digest := range approvals.ListNeededTexts() {
		source := directory.GetTextPath(kind, digest)
		err = errors.Join(err, visitApproval(kind, path.Join(approvedDirectory, filepath.Base(source)), source, visit))
	}
	return err
}

func visitApproval(kind approval.Kind, name, source string, visit visitor) error {
	info, err := os.Lstat(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return visitFile(name, source, func(m member) error {
		// The target of a link may be any file, and only a valid approval is known to be public.
		if !info.Mode().IsRegular() {
			if _, parseErr := kind.Parse(source, m.data); parseErr != nil {
				return nil
			}
		}
		return visit(m)
	})
}

func visitFile(name, source string, visit visitor) error {
	data, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	info, err := os.Stat(source)
	if err != nil {
		return err
	}
	return visit(member{name: name, data: data, modifiedAt: info.ModTime()})
}
