package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// The nodes of a collector copy each kind of installed file from the node with the highest revision of that kind. Only
// a command raises a revision, so a file that an operator edits in place stays local. See journal/adding-nodes.md.

// SharedKinds lists the kinds of file that all nodes of a collector must have in common.
var SharedKinds = []Kind{NetworkKind, MeasurementKind, RosterKind}

func (c *Config) getRevisionPath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".revision-"+string(kind))
}

// LoadRevision returns 0 if no command has installed a file of this kind. The files are at least as new as the result.
func (c *Config) LoadRevision(kind Kind) (int64, error) {
	text, err := os.ReadFile(c.getRevisionPath(kind))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	revision, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s holds no number: delete it", c.getRevisionPath(kind))
	}
	return revision, nil
}

// Revise calls install, and then gives the files of one kind the revision that it returns. No other process revises
// this node's files meanwhile.
func (c *Config) Revise(kind Kind, install func(revision int64) (int64, error)) error {
	if err := os.MkdirAll(c.ApprovedDirectory, 0o755); err != nil {
		return err
	}
	directory, err := os.Open(c.ApprovedDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", c.ApprovedDirectory, err)
	}
	revision, err := c.LoadRevision(kind)
	if err == nil {
		revision, err = install(revision)
	}
	if err != nil {
		return err
	}
	return ReplaceFile(c.getRevisionPath(kind), fmt.Appendln(nil, revision))
}

// InstallShared calls install on behalf of the operator, and makes the collector's other nodes follow. The revision
// is a time, so that the later of two commands prevails even if its node had missed the earlier one.
func (c *Config) InstallShared(kind Kind, install func() error) error {
	if c.Role == Relay {
		return install()
	}
	return c.Revise(kind, func(revision int64) (int64, error) { return max(revision+1, time.Now().UnixMilli()), install() })
}
