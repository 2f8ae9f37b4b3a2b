// Package follow approves the rosters that the maintainers sign, within the limits of a collector's operator.
package follow

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
)

// waitingPrefix starts the name of the file, in the approved directory, of a signed roster that waits for a person. The
// digest follows, so that the file cannot change between a dry run and the approval.
const waitingPrefix = ".waiting-"

// earlyRosterName is the file of recordEarlyRoster, in the approved directory.
const earlyRosterName = ".early-roster"

// WaitingError reports a signed roster that only a person can approve.
type WaitingError struct {
	// Path is where the roster is stored.
	Path   string
	Reason string
}

func (e *WaitingError) Error() string { return e.Reason }

var errFollowedAlready = errors.New("the signed roster is the latest approval or in use")

// ApproveSigned approves the signed roster with the given text if it is newer than the latest approval, and within the
// collector's limits of change from the last roster that a person approved. See journal/followed-rosters.md.
// fetchBase asks every collector's node, so it is called only for an approval, and without the lock. If nil, the base is the zero value.
// While a command holds the lock, the error wraps storage.ErrLocked.
func ApproveSigned(cfg *config.Config, text []byte, now time.Time, fetchBase func() approval.Version) (isApproved bool, err error) {
	signedAt, err := roster.VerifySignature(bytes.NewReader(text), cfg.FollowRoster.PublicKey)
	if err != nil {
		return false, err
	}
	generations, err := config.LoadNetwork(cfg.Network)
	if err != nil {
		return false, err
	} else if named, own := roster.FindNetwork(text), generations[0].ComputeDigest().String(); named != "" && named != own {
		return false, fmt.Errorf("the roster is signed for the network whose first generation is %.12s, expected %.12s", named, own)
	}
	// Following it would block every roster that is signed before that time.
	if signedAt.After(now) {
		err := fmt.Errorf("the roster is dated %s, which is ahead of this node's clock", formatTime(signedAt))
		return false, errors.Join(err, installed.OpenNonblocking(cfg).WithLock(func() error { return recordEarlyRoster(cfg, signedAt) }))
	}
	signed, err := roster.Parse("signed roster", text)
	if err != nil {
		return false, err
	}
	var base *approval.Version
	if fetchBase == nil {
		base = new(approval.Version)
	}
	install := func() error {
		err := installSignedRoster(cfg, signed, text, signedAt, now, base)
		if isApproved = err == nil; isApproved || errors.Is(err, errFollowedAlready) {
			return removeWaitingRosters(cfg, "")
		}
		return err
	}
	if err = installed.OpenNonblocking(cfg).WithLock(install); errors.Is(err, errNeedsBase) {
		base = new(fetchBase())
		err = installed.OpenNonblocking(cfg).WithLock(install)
	}
	return isApproved, err
}

var errNeedsBase = errors.New("the approval needs the version in use")

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

func installSignedRoster(cfg *config.Config, signed *roster.Roster, text []byte, signedAt, now time.Time, base *approval.Version) error {
	directory := installed.Open(cfg)
	rosters, err := directory.LoadApprovedFiles(approval.Roster)
	if err := cmp.Or(err, rosters.EditErr); err != nil {
		return err
	}
	digest := signed.ComputeDigest()
	latest := rosters.Log.FindLatest()
	latestText, _, _ := rosters.LoadFile(latest.Digest) // A sibling may have yet to supply it.
	if roster.FindNetwork(text) == "" && roster.FindNetwork(latestText) != "" {
		return errors.New("the roster names no network, unlike the latest approval: sign it with --network")
	}
	if rosters.AwaitsCommand() {
		return storeWaitingRoster(cfg, rosters, signed, text, "this collector's restore or loss of nodes may have lost a withdrawal or a later baseline")
	}
	if cutoff := time.Unix(0, rosters.Log.ComputeFollowCutoff()); !rosters.Log.MayFollow(signedAt.UnixNano()) {
		if slices.Contains(rosters.ListSignable(), digest) && !directory.HasText(approval.Roster, digest) {
			err = rosters.Save(digest, text)
		}
		// The roster in use precedes an approval that a person has repeated after a restore.
		if digest == latest.Digest || digest == rosters.InUse.Digest && !latest.IsFollowed() {
			return cmp.Or(err, errFollowedAlready)
		}
		reason := fmt.Sprintf("was signed at %s, not after the latest approval of %s", formatTime(signedAt), formatTime(cutoff))
		// A new signature would not help.
		if cutoff.After(now) && !slices.Contains(rosters.ListSignable(), digest) {
			return storeWaitingRoster(cfg, rosters, signed, text, "it "+reason+", which is ahead of this node's clock")
		}
		return fmt.Errorf("the roster %.12s %s", digest, reason)
	}
	if firstSeenAt, sequence := loadEarlyRoster(cfg); firstSeenAt == signedAt.UnixNano() && sequence != identifyEntry(latest) && !latest.IsFollowed() {
		return fmt.Errorf("the roster %.12s is dated %s, but was published before the latest approval", digest, formatTime(signedAt))
	}
	entry := approval.Entry{
		Digest: digest, Baseline: cmp.Or(latest.Baseline, latest.Digest), Time: signedAt.UnixNano(),
		FollowedAt: now.UnixNano(), LimitPeriod: cfg.FollowRoster.LimitPeriod.Duration,
	}
	baseline, err := checkLimits(cfg.FollowRoster.GetLimits(), rosters, entry, signed)
	if err != nil {
		return storeWaitingRoster(cfg, rosters, signed, text, err.Error())
	}
	if content, _ := directory.LoadNewestSignable(approval.Measurement); content != nil {
		m := content.(*measurement.Measurement)
		if _, err := privacy.Calibrate(m, signed); err != nil {
			return err
		}
		if err := checkAddedRelays(m, baseline, signed); err != nil {
			return storeWaitingRoster(cfg, rosters, signed, text, err.Error())
		}
	}
	if base == nil {
		return errNeedsBase
	}
	rosters.Append(entry, *base)
	return rosters.Save(digest, text)
}

// checkLimits returns the last roster that a person approved, or why signed, which entry would approve, needs a person.
func checkLimits(limits roster.ChangeLimits, rosters *installed.ApprovedFiles, entry approval.Entry, signed *roster.Roster) (*roster.Roster, error) {
	_, baseline, err := rosters.LoadFile(entry.Baseline)
	if err != nil {
		return nil, fmt.Errorf("the last roster that a person approved is unknown: %w", err)
	}
	reference := baseline
	origin := "the last roster that a person approved"
	periodStart := time.Unix(0, entry.FollowedAt).Add(-entry.LimitPeriod)
	if followed, isFound := rosters.Log.FindReference(periodStart); isFound && entry.LimitPeriod > 0 {
		if _, reference, err = rosters.LoadFile(followed.Digest); err != nil {
			return nil, fmt.Errorf("the roster at the start of limit_period is unknown: %w", err)
		}
		origin += fmt.Sprintf(", or from the roster %.12s at the start of limit_period", followed.Digest)
	}
	if excesses := limits.ListExcesses(baseline.(*roster.Roster), reference.(*roster.Roster), signed); len(excesses) > 0 {
		return nil, fmt.Errorf("it differs too much from %s (%s)", origin, strings.Join(excesses, "; "))
	}
	return baseline.(*roster.Roster), nil
}

// checkAddedRelays fails if the noise of m would not suffice without the relays that no person has approved, whatever the
// configured limits allow. All of those may belong to a thief of the signing key.
func checkAddedRelays(m *measurement.Measurement, baseline, signed *roster.Roster) error {
	for _, role := range roster.ListComparedRoles(baseline, signed) {
		change := roster.ComputeChange(baseline, signed, role)
		listedCount := change.OldCount + change.AddedCount - change.RemovedCount
		if allowed := int(math.Ceil(m.Privacy.MaxColludingFraction.ToFloat() * float64(listedCount))); change.AddedCount > allowed {
			return fmt.Errorf("no person has approved %d of its %d %ss, and the measurement's max_colluding_fraction allows %d",
				change.AddedCount, listedCount, role.FormatNoun(), allowed)
		}
	}
	return nil
}

// recordEarlyRoster stores the latest approval at the time at which the node has first seen a roster that is dated ahead.
// Its date would otherwise put it after a person's later approval.
func recordEarlyRoster(cfg *config.Config, signedAt time.Time) error {
	rosters, err := installed.Open(cfg).LoadApprovedFiles(approval.Roster)
	if firstSeenAt, _ := loadEarlyRoster(cfg); err != nil || firstSeenAt == signedAt.UnixNano() {
		return err
	}
	text := fmt.Appendln(nil, signedAt.UnixNano(), identifyEntry(rosters.Log.FindLatest()))
	return storage.ReplaceFiles(storage.File{Path: filepath.Join(cfg.ApprovedDirectory, earlyRosterName), Data: text, IsInstalled: true})
}

// identifyEntry tells apart the latest entries of a log at two times. A reset can repeat a sequence number.
func identifyEntry(entry approval.Entry) uint64 { return uint64(entry.Epoch)<<32 + entry.Sequence }

// loadEarlyRoster returns the date of that roster in Unix nanoseconds and identifyEntry of that approval, or zeros.
func loadEarlyRoster(cfg *config.Config) (signedAt int64, sequence uint64) {
	text, _ := os.ReadFile(filepath.Join(cfg.ApprovedDirectory, earlyRosterName))
	_, _ = fmt.Sscan(string(text), &signedAt, &sequence)
	return signedAt, sequence
}

// storeWaitingRoster returns a *WaitingError once it has stored text, unless the collector signs that roster already.
func storeWaitingRoster(cfg *config.Config, rosters *installed.ApprovedFiles, signed *roster.Roster, text []byte, reason string) error {
	if slices.Contains(rosters.ListSignable(), signed.ComputeDigest()) {
		return errFollowedAlready
	}
	path := filepath.Join(cfg.ApprovedDirectory, fmt.Sprintf("%s%.32s.csv", waitingPrefix, signed.ComputeDigest()))
	if err := errors.Join(storage.ReplaceFile(path, text), removeWaitingRosters(cfg, path)); err != nil {
		return err
	}
	return &WaitingError{path, fmt.Sprintf("the signed roster %.12s waits for a person, because %s", signed.ComputeDigest(), reason)}
}

func removeWaitingRosters(cfg *config.Config, keptPath string) error {
	entries, err := os.ReadDir(cfg.ApprovedDirectory)
	for _, entry := range entries {
		if path := filepath.Join(cfg.ApprovedDirectory, entry.Name()); strings.HasPrefix(entry.Name(), waitingPrefix) && path != keptPath {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
