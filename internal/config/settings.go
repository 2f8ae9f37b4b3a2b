package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/roster"
)

// MaxApprovedCount is the number of latest approvals of each kind that a collector loads. It bounds memory.
// A file in use stays approved regardless.
const MaxApprovedCount = 8

// Kind is the kind of an installed file. Its value is the default name, which in an approval follows the sequence number.
type Kind string

// The values of Kind.
const (
	MeasurementKind Kind = "measurement.toml"
	RosterKind      Kind = "roster.csv"
	NetworkKind     Kind = "network.toml"
)

// GetCommand returns the command that installs a file of this kind.
func (k Kind) GetCommand() string {
	if k == NetworkKind {
		return "kalcount network install"
	}
	return "kalcount approve"
}

// LoadSettings reads the network file and, for a collector, the membership and the approved measurements and rosters.
func (c *Config) LoadSettings() (settings *node.Settings, err error) {
	settings = &node.Settings{}
	settings.Chain, err = LoadNetwork(c.Network)
	if err != nil {
		return nil, explainMissingFile(err, NetworkKind)
	}
	if c.Role == Relay {
		return settings, nil
	}
	settings.Membership, err = c.loadMembership()
	if err != nil {
		return nil, err
	}
	settings.Measurements, err = loadApproved(c, MeasurementKind, measurement.Load, node.ApproveMeasurement)
	if err != nil {
		return nil, err
	}
	settings.Rosters, err = loadApproved(c, RosterKind, roster.Load, node.ApproveRoster)
	if err != nil {
		return nil, err
	}
	return settings, nil
}

func explainMissingFile(err error, kind Kind) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w (%s creates it)", err, kind.GetCommand())
	}
	return err
}

func loadApproved[File, Content any](c *Config, kind Kind, load func(string) (File, error), approve func(File) node.Approved[Content]) ([]node.Approved[Content], error) {
	paths, err := c.ListUsable(kind)
	if err != nil {
		return nil, err
	}
	var files []node.Approved[Content]
	for _, path := range paths {
		file, err := load(path)
		if err != nil {
			return nil, explainMissingFile(err, kind)
		}
		// A file that is approved again counts as approved at the later time only.
		approved := approve(file)
		files = slices.DeleteFunc(files, func(earlier node.Approved[Content]) bool { return earlier.Digest == approved.Digest })
		files = append(files, approved)
	}
	return files, nil
}

// ListApproved returns the paths of the latest MaxApprovedCount approvals of one kind, oldest first. The file
// that the configuration names is the first approval; the approved directory holds the later ones.
func (c *Config) ListApproved(kind Kind) ([]string, error) {
	numbers, err := c.listSequenceNumbers(kind)
	if err != nil {
		return nil, err
	}
	paths := []string{c.Roster}
	if kind == MeasurementKind {
		paths[0] = c.Measurement
	}
	for _, number := range numbers {
		paths = append(paths, filepath.Join(c.ApprovedDirectory, formatApprovedName(number, kind)))
	}
	return paths[max(len(paths)-MaxApprovedCount, 0):], nil
}

// ListUsable is ListApproved without the superseded measurements that are invalid. An earlier release may have accepted
// them, and approving a corrected file must be enough.
func (c *Config) ListUsable(kind Kind) ([]string, error) {
	paths, err := c.ListApproved(kind)
	if err != nil || kind != MeasurementKind {
		return paths, err
	}
	latestPath := paths[len(paths)-1]
	return slices.DeleteFunc(paths, func(path string) bool {
		text, readErr := os.ReadFile(path)
		if readErr != nil || path == latestPath {
			return false
		}
		_, err := measurement.Parse(path, text)
		return err != nil
	}), nil
}

// AddApproved stores text, which the caller has validated, as the latest approval of its kind. It deletes a followed
// roster that ListApproved thereby stops listing, so that a signer cannot fill the disk.
func (c *Config) AddApproved(kind Kind, text []byte) (path string, err error) {
	numbers, err := c.listSequenceNumbers(kind)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(c.ApprovedDirectory, 0o755); err != nil {
		return "", err
	}
	path = filepath.Join(c.ApprovedDirectory, formatApprovedName(slices.Max(append(numbers, 0))+1, kind))
	if err := ReplaceFile(path, text); err != nil || kind != RosterKind || len(numbers) < MaxApprovedCount {
		return path, err
	}
	return path, removeIfFollowed(filepath.Join(c.ApprovedDirectory, formatApprovedName(numbers[len(numbers)-MaxApprovedCount], kind)))
}

func formatApprovedName(number int, kind Kind) string { return fmt.Sprintf("%06d-%s", number, kind) }

// listSequenceNumbers refuses a file of another name, which the operator may believe to be approved. It skips
// hidden files, among them those that ReplaceFile is writing.
func (c *Config) listSequenceNumbers(kind Kind) (numbers []int, err error) {
	entries, err := os.ReadDir(c.ApprovedDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		prefix, _, _ := strings.Cut(entry.Name(), "-")
		number, _ := strconv.Atoi(prefix)
		switch name := entry.Name(); {
		case name == formatApprovedName(number, kind):
			numbers = append(numbers, number)
		case name != formatApprovedName(number, MeasurementKind) && name != formatApprovedName(number, RosterKind) && name[0] != '.':
			return nil, fmt.Errorf("%s is not named like %s: move it out and run kalcount approve on it",
				filepath.Join(c.ApprovedDirectory, name), formatApprovedName(1, kind))
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// FingerprintSettings returns a value that changes when a file that LoadSettings or LoadRevision reads does. It reads no content.
func (c *Config) FingerprintSettings() string {
	var fingerprint strings.Builder
	paths := []string{c.Network}
	if c.Role != Relay {
		paths = append(paths, c.Membership)
		for _, kind := range SharedKinds {
			paths = append(paths, c.getRevisionPath(kind))
		}
		for _, kind := range []Kind{MeasurementKind, RosterKind} {
			approvedPaths, err := c.ListApproved(kind)
			paths = append(paths, approvedPaths...)
			fmt.Fprintln(&fingerprint, err)
		}
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			fmt.Fprintln(&fingerprint, path, info.Size(), info.ModTime().UnixNano(), info.Mode())
		}
	}
	return fingerprint.String()
}
