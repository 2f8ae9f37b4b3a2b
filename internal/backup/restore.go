package backup

import (
	"archive/tar"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
)

// maxResultBytes bounds a result in an archive. It is several times that of the largest network. A restore reads the other files
// whole, and roster.MaxFileBytes bounds those.
const maxResultBytes = 512 << 20

type restorer struct {
	identities []age.Identity
	output     io.Writer
	prepare    func(*config.Config) error
	runCommand CommandRunner
	// notes is what output receives after a success.
	notes strings.Builder
}

// RestoreOption is an optional argument of Restore.
type RestoreOption func(*restorer)

// WithIdentities decrypts the backup.
func WithIdentities(identities ...age.Identity) RestoreOption {
	return func(r *restorer) { r.identities = identities }
}

// WithOutput names on output each setting, approval and endorsement of the backup that the node lacks.
func WithOutput(output io.Writer) RestoreOption { return func(r *restorer) { r.output = output } }

// WithPreparation calls prepare for the complete node in its staging directory. An error of prepare restores nothing.
func WithPreparation(prepare func(*config.Config) error) RestoreOption {
	return func(r *restorer) { r.prepare = prepare }
}

// CommandRunner calls command for the collector's node of cfg.
type CommandRunner func(cfg *config.Config, command func(*control.Node) error) error

// WithCommandRunner lets the restore read the collector's other nodes. Without it, none answers.
func WithCommandRunner(runCommand CommandRunner) RestoreOption {
	return func(r *restorer) { r.runCommand = runCommand }
}

func runOffline(cfg *config.Config, command func(*control.Node) error) error {
	key, err := config.LoadKey(cfg.IdentityKey)
	if err != nil {
		return err
	}
	return command(&control.Node{Files: installed.Open(cfg), Runtime: control.NewOfflineRuntime(), Key: key, Slot: cfg.NodeIndex, Output: io.Discard})
}

// Restore unpacks a backup into directory, and returns the node's configuration. The directory must be missing or empty, but for
// a keeper's round_key_directory. Its files appear only once all are complete. A collector loses its pending decisions,
// unless its other nodes confirm them.
func Restore(archivePath, directory string, options ...RestoreOption) (*config.Config, error) {
	r := restorer{output: io.Discard, prepare: func(*config.Config) error { return nil }, runCommand: runOffline}
	for _, option := range options {
		option(&r)
	}
	file, err := os.Open(archivePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	archive, err := newDecryptor(file, r.identities)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", archivePath, err)
	}
	var staged *config.Config
	holdsRoundKeys := func(name string) bool {
		return staged.Role == config.Keeper && config.IsInside(staged.RoundKeyDirectory, filepath.Join(filepath.Dir(staged.Path), name))
	}
	var renamer *strings.Replacer
	err = storage.CreateDirectoryAround(directory, holdsRoundKeys, func(stagingPath string) (err error) {
		absolutePath, _ := filepath.Abs(stagingPath) // loadNode reports the error.
		renamer = strings.NewReplacer(absolutePath, filepath.Clean(directory), stagingPath, filepath.Clean(directory))
		if err := extractArchive(archive, stagingPath); err != nil {
			return fmt.Errorf("%s: %w", archivePath, err)
		}
		if staged, err = loadNode(stagingPath); err == nil {
			err = r.prepareNode(staged)
		}
		if err != nil {
			return errors.New(renamer.Replace(err.Error()))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	fmt.Fprint(r.output, renamer.Replace(r.notes.String()))
	return config.Load(filepath.Join(directory, config.FileName))
}

// prepareNode completes and migrates the extracted files.
func (r *restorer) prepareNode(cfg *config.Config) error {
	store, err := storage.Open(filepath.Join(filepath.Dir(cfg.Path), stateDirectory))
	if err != nil {
		return err
	}
	err = migrate.Run(cfg, store)
	if err == nil && cfg.Role != config.Relay {
		err = ledger.MarkRestored(store)
	}
	if err := errors.Join(err, store.Close(), WriteRelocations(&r.notes, cfg)); err != nil {
		return err
	}
	if cfg.Role == config.Relay {
		err = createRunDirectory(cfg)
	} else {
		err = r.runCommand(cfg, func(n *control.Node) error { return installed.Open(cfg).RecoverDecisions(n, &r.notes) })
	}
	if err != nil {
		return err
	}
	return r.prepare(cfg)
}

// createRunDirectory writes what init writes for the sources of a relay, if its socket is in the restored directory.
func createRunDirectory(cfg *config.Config) error {
	if !config.IsInside(cfg.EventSocket, filepath.Dir(cfg.Path)) || config.IsInside(cfg.EventSocket, cfg.StateDirectory) {
		return nil
	}
	key, err := config.LoadKey(cfg.IdentityKey)
	if err := cmp.Or(err, os.MkdirAll(filepath.Dir(cfg.EventSocket), 0o755)); err != nil {
		return err
	}
	return installed.Open(cfg).SyncRunFiles(key.Public(), -1)
}

func extractArchive(input io.Reader, directory string) error {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return err
	}
	reader := tar.NewReader(decompressor)
	if header, err := reader.Next(); err != nil || header.Name != formatName {
		return fmt.Errorf("archive does not start with %s", formatName)
	}
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			// The checksum of the archive follows the last member.
			_, err := io.Copy(io.Discard, io.LimitReader(decompressor, maxResultBytes))
			return err
		}
		if err != nil {
			return err
		}
		if err := extractMember(header, reader, directory); err != nil {
			return err
		}
	}
}

func extractMember(header *tar.Header, content io.Reader, directory string) error {
	name := header.Name
	isLedgerFile := isLedgerName(path.Base(name)) && slices.ContainsFunc(ledger.ListDirectories(), func(ledgerDirectory string) bool {
		return path.Dir(name) == path.Join(stateDirectory, ledgerDirectory)
	})
	isInstalledFile := path.Dir(name) == approvedDirectory ||
		slices.Contains([]string{config.FileName, keyName, networkName, config.MembershipFileName, string(approval.Measurement), string(approval.Roster)}, name) ||
		slices.Contains(relayFileNames, name) || name == config.AuditExportLogName
	isStateFile := path.Dir(name) == stateDirectory && slices.Contains(stateFileNames, path.Base(name))
	isAllowedName := fs.ValidPath(name) && (isLedgerFile || isStateFile || isInstalledFile)
	if !isAllowedName || header.Typeflag != tar.TypeReg {
		return fmt.Errorf("member %.80q does not belong in a backup", name)
	}
	maxBytes := int64(roster.MaxFileBytes)
	if path.Dir(name) == path.Join(stateDirectory, ledger.ResultDirectory) {
		maxBytes = maxResultBytes
	}
	if header.Size > maxBytes {
		return fmt.Errorf("member %.80q has %d bytes, expected at most %d", name, header.Size, maxBytes)
	}
	return writeMember(directory, member{name: name, modifiedAt: header.ModTime}, content)
}

// writeMember creates a file below directory, with content in place of m.data.
func writeMember(directory string, m member, content io.Reader) error {
	name, modifiedAt := m.name, m.modifiedAt
	fileMode, directoryMode := fs.FileMode(0o644), fs.FileMode(0o755)
	if strings.HasPrefix(name, stateDirectory+"/") || name == keyName {
		fileMode, directoryMode = 0o600, 0o700
	}
	target := filepath.Join(directory, name)
	if err := os.MkdirAll(filepath.Dir(target), directoryMode); err != nil {
		return err
	}
	err := storage.CreateFileWith(target, fileMode, func(file io.Writer) error {
		_, err := io.Copy(file, content)
		return err
	})
	// Releases up to v0.2.0 gave every member the time 0.
	if err != nil || modifiedAt.Unix() <= 0 {
		return err
	}
	return os.Chtimes(target, modifiedAt, modifiedAt)
}
