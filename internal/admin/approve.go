package admin

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/textfile"
)

// MaxInputBytes bounds a file that an operator command reads whole. It admits the largest roster.
const MaxInputBytes = roster.MaxFileBytes

// approval is a collector's latest approved file of each kind. Either is nil until its first approval.
type approval struct {
	measurement *measurement.Measurement
	roster      *roster.Roster
}

// Approve writes what the measurement (*.toml) or roster at path changes, and unless isDryRun is set, makes it
// the collector's latest approval. It refuses a file with which no round could be published, or a total could wrap.
func Approve(output io.Writer, cfg *config.Config, path string, isDryRun bool) error {
	text, err := textfile.Read(path, MaxInputBytes)
	if err != nil {
		return err
	}
	kind := getApprovalKind(path)
	content, err := kind.Parse(path, text)
	if err == nil && kind == config.RosterKind {
		text = roster.RemoveFollowRecord(text)
		err = checkStoredRoster(text, content)
	}
	if err != nil {
		return err
	}
	// The listing is written after the lock is released, because its reader may be slow.
	var listing bytes.Buffer
	if !isDryRun {
		copyFromSiblings(&listing, cfg, kind)
	}
	approve := func() error { return approveContent(&listing, cfg, kind, path, text, content, isDryRun) }
	if isDryRun {
		err = approve()
	} else {
		err = cfg.WithLock(approve)
	}
	_, _ = listing.WriteTo(output)
	return err
}

func getApprovalKind(path string) config.Kind {
	if strings.EqualFold(filepath.Ext(path), ".toml") {
		return config.MeasurementKind
	}
	return config.RosterKind
}

// checkStoredRoster checks that the text to be stored reads as the roster that was compared with the previous one.
func checkStoredRoster(text []byte, checked config.Content) error {
	stored, err := roster.Parse("the roster as stored", text)
	if err == nil && stored.ComputeDigest() != checked.ComputeDigest() {
		err = errors.New("the roster reads differently with and without its first lines: remove the lines before its header")
	}
	return err
}

func approveContent(output io.Writer, cfg *config.Config, kind config.Kind, path string, text []byte, content config.Content, isDryRun bool) error {
	log, err := cfg.LoadApprovalLog(kind)
	if err != nil {
		return err
	}
	before, err := loadLatestApproval(output, cfg)
	if err != nil {
		return err
	}
	after := before
	switch content := content.(type) {
	case *measurement.Measurement:
		after.measurement = content
	case *roster.Roster:
		after.roster = content
	}
	if err := after.check(kind); err != nil {
		return fmt.Errorf("%s is not approved: %w", path, err)
	}
	isFollowed := false
	if kind == config.RosterKind && before.roster != nil {
		// A person's approval becomes the baseline, so it covers every change that no person has seen.
		if before.roster, isFollowed, err = findReviewedRoster(output, cfg); err != nil {
			return err
		}
	}
	isChanged, compareErr := compareApprovals(output, kind, before, after)
	isInForce, usageErr := log.IsLatestInForce()
	if err := errors.Join(compareErr, usageErr); err != nil {
		return err
	}
	if !isInForce {
		if err := compareWithFileInUse(output, log, kind, after); err != nil {
			return err
		}
	}
	isRepeated := !isChanged && !isFollowed && isInForce
	if isRepeated && !isRecordedForAllNodes(cfg, log.GetLatest()) {
		fmt.Fprintf(output, "%s does not differ from %s at this node.\n", path, log.GetLatest().Path)
		isRepeated = false
	}
	if isRepeated {
		fmt.Fprintf(output, "%s is the latest approval already.\n", path)
	} else if isDryRun {
		fmt.Fprintln(output, "Nothing was approved (dry run).")
	}
	if isDryRun {
		return nil
	}
	// A repetition is stored too. It withdraws what this log lacks: a sibling's approval, or a roster that is signed by now.
	storedPath, err := cfg.AddApproved(kind, text)
	if err != nil || isRepeated {
		return err
	}
	listOtherApprovals(output, cfg, kind)
	fmt.Fprintf(output, "Approved as %s. Rounds use it once every collector has approved it; no restart is needed.\n", storedPath)
	return nil
}

// compareWithFileInUse completes the listing at a node whose latest approval rounds have retired, as after a restore.
func compareWithFileInUse(output io.Writer, log *config.ApprovalLog, kind config.Kind, after approval) error {
	content, err := log.LoadContentInUse()
	if content == nil || err != nil {
		return err
	}
	var inUse approval
	inUse.measurement, _ = content.(*measurement.Measurement)
	inUse.roster, _ = content.(*roster.Roster)
	fmt.Fprintln(output, "This node's previous approval is not in force. Changes from the file that rounds use:")
	isChanged, err := compareApprovals(output, kind, inUse, after)
	if !isChanged {
		fmt.Fprintln(output, "None.")
	}
	return err
}

// isRecordedForAllNodes reports whether the entry of latest approves its present text at every node of the collector. An edit
// of a file stays local, and leaves no trace in an imported entry.
func isRecordedForAllNodes(cfg *config.Config, latest *config.Approval) bool {
	if !latest.IsImported() {
		return latest.Digest == latest.Entry.Digest
	}
	// A collector whose set-up is incomplete has one node.
	nodes, err := loadSiblings(cfg)
	return err != nil || nodes == nil || len(nodes.collector.OtherAddresses) == 0
}

// listOtherApprovals names the files that rounds may use besides the latest approval and the file in use.
func listOtherApprovals(output io.Writer, cfg *config.Config, kind config.Kind) {
	log, err := cfg.LoadApprovalLog(kind)
	if err != nil {
		return
	}
	pending, isKnown, _ := log.PredictPending(loadStoredUsage(cfg, kind))
	label := "Still approved"
	if !isKnown {
		label = "Approved earlier, unless rounds have retired it"
	}
	for _, other := range pending {
		if other != log.GetLatest() {
			fmt.Fprintf(output, "%s: %s, digest %.12s.\n", label, other.Path, other.Digest)
		}
	}
}

// loadStoredUsage returns the file in use by the state directory, or the zero value. v0.2.0 records it only there.
func loadStoredUsage(cfg *config.Config, kind config.Kind) config.Usage {
	record, readErr := os.ReadFile(filepath.Join(cfg.StateDirectory, ledger.FilesInUseName))
	data, parseErr := storage.ParseRecord(record)
	inUse, rosterDigest, decodeErr := ledger.DecodeFilesInUse(data)
	switch {
	case errors.Join(readErr, parseErr, decodeErr) != nil || inUse == nil:
		return config.Usage{}
	case kind == config.MeasurementKind:
		return config.Usage{Digest: inUse.ComputeDigest(), Content: inUse}
	}
	return config.Usage{Digest: rosterDigest}
}

// ListPendingApprovals names the files that a restored collector may approve. It omits those in use, if the backup tells.
func ListPendingApprovals(output io.Writer, cfg *config.Config) {
	for _, kind := range config.ApprovedKinds {
		log, err := cfg.LoadApprovalLog(kind)
		if err != nil {
			continue
		}
		pending, _ := log.ListPending()
		for _, stored := range pending {
			fmt.Fprintf(output, "Approved in the backup, unless rounds have retired it: %s, digest %.12s. If you have withdrawn it since, do that again before the start.\n", stored.Path, stored.Digest)
		}
	}
}

// check returns why a, in which the file of changedKind is new, must not be approved.
func (a approval) check(changedKind config.Kind) error {
	if a.measurement != nil && a.roster != nil {
		if _, err := privacy.Calibrate(a.measurement, a.roster); err != nil {
			return err
		}
	}
	if changedKind == config.MeasurementKind {
		return a.measurement.CheckCounterRange()
	}
	return nil
}

func compareApprovals(output io.Writer, kind config.Kind, before, after approval) (isChanged bool, err error) {
	switch {
	case kind == config.MeasurementKind:
		if before.measurement != nil && before.measurement.ComputeDigest() == after.measurement.ComputeDigest() {
			return false, nil
		}
		return true, compareMeasurements(output, before.measurement, after.measurement)
	case before.roster == nil:
		fmt.Fprintf(output, "First roster: %s\n", summarizeRoster(after.roster))
	case before.roster.ComputeDigest() == after.roster.ComputeDigest():
		return false, nil
	default:
		CompareRosters(output, before.roster, after.roster)
	}
	return true, nil
}

// loadLatestApproval omits a file that only an earlier release has accepted, so that the operator can correct both kinds.
func loadLatestApproval(output io.Writer, cfg *config.Config) (latest approval, err error) {
	for _, kind := range config.ApprovedKinds {
		log, err := cfg.LoadApprovalLog(kind)
		if err != nil {
			return latest, err
		}
		if stored := log.GetLatest(); stored != nil {
			switch content := stored.GetContent().(type) {
			case *measurement.Measurement:
				latest.measurement = content
			case *roster.Roster:
				latest.roster = content
			default:
				fmt.Fprintf(output, "The previous approval cannot be compared: %v\n", stored.Err)
			}
		}
	}
	return latest, nil
}
