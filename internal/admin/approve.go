package admin

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/difference"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/textfile"
)

// MaxInputBytes bounds a file that an operator command reads whole. It admits the largest roster.
const MaxInputBytes = roster.MaxFileBytes

// filePair is a collector's latest approved file of each kind. Either is nil until its first approval.
type filePair struct {
	measurement *measurement.Measurement
	roster      *roster.Roster
}

// withFile returns the pair with content, which may be nil, as its file of kind.
func (a filePair) withFile(kind approval.Kind, content approval.Content) filePair {
	if kind == approval.Measurement {
		a.measurement, _ = content.(*measurement.Measurement)
	} else {
		a.roster, _ = content.(*roster.Roster)
	}
	return a
}

// ApproveOptions holds the flags of kalcount approve.
type ApproveOptions struct {
	IsDryRun bool
	// ListsAll lists every change, however many there are.
	ListsAll bool
}

// Approve writes what the measurement (*.toml) or roster at path changes, and except in a dry run, makes it
// the collector's latest approval. It refuses a file with which no round could be published, or a total could wrap.
func Approve(ctx context.Context, output io.Writer, cfg *config.Config, path string, options ApproveOptions) error {
	text, err := textfile.Read(path, MaxInputBytes)
	if err != nil {
		return err
	}
	kind := getApprovalKind(path)
	directory := installed.Open(cfg)
	// The previous file takes as long to parse as the new one. reviewFile loads it again if that fails or is outdated.
	var preloaded approval.Content
	var group sync.WaitGroup
	group.Go(func() {
		if latest, err := directory.LoadLatest(kind); err == nil {
			preloaded = latest
		}
	})
	content, err := kind.Parse(path, text)
	group.Wait()
	if err != nil {
		return err
	}
	var isChanged bool
	review := func() (err error) {
		if isChanged, err = reviewFile(difference.Writer{Writer: output, IsComplete: options.ListsAll}, directory, kind, content, preloaded); err != nil {
			return fmt.Errorf("%s is not approved: %w", path, err)
		}
		return nil
	}
	err = runCommand(ctx, output, cfg, func(n *control.Node) error {
		if options.IsDryRun {
			return review()
		}
		if err := directory.ImportEdit(kind, (*installed.ApprovedFiles).IsValid); err != nil {
			return err
		}
		if err := n.Approve(kind, content.ComputeDigest(), text, review); err != nil {
			return err
		}
		return updateConfiguredFile(directory, kind, text)
	})
	switch {
	case err != nil:
	case !isChanged:
		fmt.Fprintf(output, "%s is the latest approval already.\n", path)
	case options.IsDryRun:
		fmt.Fprintln(output, "Nothing was approved (dry run).")
	default:
		listPendingFiles(output, directory, kind, content.ComputeDigest())
		fmt.Fprintf(output, "Approved as %s. Rounds use it once every collector has approved it; no restart is needed.\n",
			directory.GetTextPath(kind, content.ComputeDigest()))
	}
	return err
}

// updateConfiguredFile follows the approval of text. It creates the file that the configuration names, or lets the node
// ignore an invalid one.
func updateConfiguredFile(directory installed.Directory, kind approval.Kind, text []byte) error {
	if path := directory.GetConfiguredPath(kind); installed.IsMissing(path) {
		if err := storage.ReplaceFiles(storage.File{Path: path, Data: text, IsInstalled: true}); err != nil {
			return err
		}
	}
	return directory.ImportEdit(kind, func(*installed.ApprovedFiles) bool { return true })
}

// reviewFile checks content, and writes how it differs from the latest approval. preloaded is nil, or has been that approval.
func reviewFile(output difference.Writer, directory installed.Directory, kind approval.Kind, content, preloaded approval.Content) (isChanged bool, _ error) {
	files, err := directory.LoadApprovedFiles(kind)
	if err != nil {
		return false, err
	}
	var before filePair
	isPreloadedLatest := preloaded != nil && files.IsValid() && preloaded.ComputeDigest() == files.Log.FindLatest().Digest
	for _, latestKind := range approval.Kinds {
		if latestKind == kind && isPreloadedLatest {
			before = before.withFile(kind, preloaded)
			continue
		}
		// Only an earlier release may have accepted the file, and the operator must be able to correct both kinds.
		load := directory.LoadNewestSignable
		if latestKind == kind {
			load = directory.LoadLatest
		}
		latest, err := load(latestKind)
		if err != nil {
			fmt.Fprintf(output, "The previous approval cannot be compared: %v\n", err)
		}
		before = before.withFile(latestKind, latest)
	}
	if err := files.CheckNewEventTypes(content); err != nil {
		return false, err
	}
	after := before.withFile(kind, content)
	if err := after.check(output, kind); err != nil {
		// Repeating an approval that stands permits nothing new, and is how an operator withdraws the later ones.
		if !slices.Contains(files.ListSignable(), content.ComputeDigest()) {
			return false, err
		}
		fmt.Fprintf(output, "Warning: this file is approved already, but cannot run as it is with your latest file of the other kind: %v.\n", err)
	}
	latest := files.Log.FindLatest()
	if latest.IsFollowed() {
		// A person's approval becomes the baseline, so it covers every change that no person has seen.
		before.roster = loadBaseline(output, files)
	}
	isChanged, err = compareApprovals(output, kind, before, after)
	if err != nil || len(files.ListSignable()) == 0 || slices.Contains(files.ListSignable(), latest.Digest) {
		return isChanged || latest.IsFollowed(), err
	}
	return true, compareWithFileInUse(output, files, kind, after)
}

// loadBaseline returns the last roster that a person approved, or an empty one if that is lost.
func loadBaseline(output io.Writer, files *installed.ApprovedFiles) *roster.Roster {
	_, baseline, err := files.LoadFile(files.Log.FindLatest().Baseline)
	if err != nil {
		fmt.Fprintf(output, "Every relay is listed, because the last roster that a person approved is unknown: %v.\n", err)
		return &roster.Roster{}
	}
	fmt.Fprintln(output, "Changes since the last roster that a person approved, including those that this collector has followed:")
	return baseline.(*roster.Roster)
}

// compareWithFileInUse completes the listing at a node whose latest approval rounds have retired, as after a restore.
func compareWithFileInUse(output difference.Writer, files *installed.ApprovedFiles, kind approval.Kind, after filePair) error {
	content, _ := files.LoadSignable(files.InUse.Digest) // Without it there is nothing to list.
	if content == nil {
		return nil
	}
	fmt.Fprintln(output, "This node's previous approval is not in force. Changes from the file that rounds use:")
	isChanged, err := compareApprovals(output, kind, filePair{}.withFile(kind, content), after)
	if !isChanged {
		fmt.Fprintln(output, "None.")
	}
	return err
}

// listPendingFiles names each pending file but that with the digest omitted.
func listPendingFiles(output io.Writer, directory installed.Directory, kind approval.Kind, omitted codec.Digest) {
	approvals, _ := directory.LoadApprovals(kind) // The caller has just loaded them.
	for _, entry := range approvals.Log.ListPending(approvals.InUse) {
		if entry.Digest != omitted {
			fmt.Fprintf(output, "Still approved, unless rounds have retired it: %s, digest %.12s.\n", directory.GetTextPath(kind, entry.Digest), entry.Digest)
		}
	}
}

func getApprovalKind(path string) approval.Kind {
	if strings.EqualFold(filepath.Ext(path), ".toml") {
		return approval.Measurement
	}
	return approval.Roster
}

// check returns why a, in which the file of changedKind is new, must not be approved. It writes a warning on roles that
// every round would withhold, which earlier releases have accepted.
func (a filePair) check(output io.Writer, changedKind approval.Kind) error {
	if a.measurement != nil && a.roster != nil {
		if _, err := privacy.Calibrate(a.measurement, a.roster); err != nil {
			return err
		}
		if err := privacy.CheckOverlappingRoles(a.measurement, a.roster); err != nil {
			fmt.Fprintf(output, "Warning: %v.\n", err)
		}
	}
	if changedKind == approval.Measurement {
		return a.measurement.CheckCounterRange()
	}
	return nil
}

func compareApprovals(output difference.Writer, kind approval.Kind, before, after filePair) (isChanged bool, err error) {
	switch {
	case kind == approval.Measurement:
		if before.measurement != nil && before.measurement.ComputeDigest() == after.measurement.ComputeDigest() {
			return false, nil
		}
		return true, difference.CompareMeasurements(output, before.measurement, after.measurement)
	case before.roster == nil:
		fmt.Fprintf(output, "First roster: %s\n", difference.SummarizeRoster(after.roster))
	case before.roster.ComputeDigest() == after.roster.ComputeDigest():
		return false, nil
	default:
		difference.CompareRosters(output, before.roster, after.roster)
	}
	return true, nil
}
