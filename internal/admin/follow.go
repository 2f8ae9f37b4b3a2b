package admin

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/roster"
)

// waitingPrefix starts the name of the file, in the approved directory, of a signed roster that waits for a person. The
// digest follows, so that the file cannot change between a dry run and the approval.
const waitingPrefix = ".waiting-"

// earlySightingName is the file of recordEarlySighting, in the approved directory.
const earlySightingName = ".early-roster"

// WaitingError reports a signed roster that only a person can approve.
type WaitingError struct {
	// Path is where the roster is stored.
	Path   string
	Reason string
}

func (e *WaitingError) Error() string { return e.Reason }

var errFollowedAlready = errors.New("the signed roster is the latest approval or in use")

// FollowRoster approves the signed roster with the given text if it is newer than the latest approval, and within the
// collector's limits of change from the last roster that a person approved. See journal/followed-rosters.md.
func FollowRoster(cfg *config.Config, text []byte, now time.Time) (isApproved bool, err error) {
	signedAt, err := roster.VerifySignature(text, cfg.FollowRoster.PublicKey)
	if err != nil {
		return false, err
	}
	chain, err := config.LoadNetwork(cfg.Network)
	if err != nil {
		return false, err
	} else if named, own := roster.FindNetwork(text), chain[0].ComputeDigest().String(); named != "" && named != own {
		return false, fmt.Errorf("the roster is signed for the network whose first generation is %.12s, expected %.12s", named, own)
	}
	// Following it would block every roster that is signed before that time.
	if signedAt.After(now) {
		err := fmt.Errorf("the roster is dated %s, which is ahead of this node's clock", formatTime(signedAt))
		return false, errors.Join(err, cfg.WithLock(func() error { return recordEarlySighting(cfg, signedAt) }))
	}
	signed, err := roster.Parse("signed roster", text)
	if err != nil {
		return false, err
	}
	err = cfg.WithLock(func() error {
		err := installSignedRoster(cfg, signed, text, signedAt)
		if isApproved = err == nil; isApproved || errors.Is(err, errFollowedAlready) {
			return removeWaitingRosters(cfg, "")
		}
		return err
	})
	return isApproved, err
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

func installSignedRoster(cfg *config.Config, signed *roster.Roster, text []byte, signedAt time.Time) error {
	latest, err := cfg.LoadLatestRoster()
	switch {
	case err != nil:
		return err
	case roster.FindNetwork(text) == "" && roster.FindNetwork(latest.Text) != "":
		return errors.New("the roster names no network, unlike the latest approval: sign it with --network")
	case signedAt.After(latest.Time):
	case signed.ComputeDigest() == latest.ComputeDigest():
		return errFollowedAlready
	default:
		return handleEarlierRoster(cfg, latest, signed, signedAt)
	}
	if sightedAt, version := loadEarlySighting(cfg); sightedAt == signedAt.UnixNano() && version != latest.Version && latest.Record == nil {
		return fmt.Errorf("the roster %.12s is dated %s, but was published before the latest approval", signed.ComputeDigest(), formatTime(signedAt))
	}
	baseline := latest.Roster
	if latest.Record != nil {
		if baseline, err = cfg.LoadBaseline(latest.Record); err != nil {
			return storeWaitingRoster(cfg, signed, text, err.Error())
		}
	}
	if excesses := cfg.FollowRoster.GetLimits().ListExcesses(baseline, signed); len(excesses) > 0 {
		return storeWaitingRoster(cfg, signed, text, "it differs too much from the last roster that a person approved ("+strings.Join(excesses, "; ")+")")
	}
	approved, err := loadLatestApproval(io.Discard, cfg)
	if err != nil {
		return err
	}
	text = roster.FollowRecord{SignedAt: signedAt, Baseline: baseline.ComputeDigest()}.Annotate(text)
	if err := errors.Join(approval{approved.measurement, signed}.check(config.RosterKind), checkStoredRoster(text, signed)); err != nil {
		return err
	}
	var others []config.File
	if latest.Record == nil {
		others = append(others, config.File{Path: cfg.GetBaselinePath(), Data: latest.Text, IsInstalled: true})
	}
	entry := latest.Log.Entries.NewFollowed(signed.ComputeDigest(), baseline.ComputeDigest(), signedAt.UnixNano())
	return latest.Log.AddEntry(entry, text, others...)
}

// handleEarlierRoster returns why a roster that was signed before the latest approval is not approved. That is errFollowedAlready
// if rounds use it and no later one was followed, as when a person has repeated an approval after a restore.
func handleEarlierRoster(cfg *config.Config, latest *config.LatestRoster, signed *roster.Roster, signedAt time.Time) error {
	if err := cfg.SupplyRosterInUse(signed); err != nil {
		return err
	}
	if inUse, _, err := latest.Log.ListInForce(); err != nil {
		return err
	} else if inUse == signed.ComputeDigest() && latest.Record == nil {
		return errFollowedAlready
	}
	return fmt.Errorf("the roster %.12s was signed at %s, not after the latest approval of %s", signed.ComputeDigest(), formatTime(signedAt), formatTime(latest.Time))
}

// recordEarlySighting stores the position of the approval log at which the node has first seen a roster that is dated
// ahead. Its date would otherwise put it after a person's later approval.
func recordEarlySighting(cfg *config.Config, signedAt time.Time) error {
	latest, err := cfg.LoadLatestRoster()
	if sightedAt, _ := loadEarlySighting(cfg); err != nil || sightedAt == signedAt.UnixNano() {
		return err
	}
	return config.ReplaceFiles(config.File{Path: filepath.Join(cfg.ApprovedDirectory, earlySightingName), Data: fmt.Appendln(nil, signedAt.UnixNano(), latest.Version), IsInstalled: true})
}

// loadEarlySighting returns the date of that roster in Unix nanoseconds and its config.LatestRoster.Version, or zeros.
func loadEarlySighting(cfg *config.Config) (signedAt, version int64) {
	text, _ := os.ReadFile(filepath.Join(cfg.ApprovedDirectory, earlySightingName))
	_, _ = fmt.Sscan(string(text), &signedAt, &version)
	return signedAt, version
}

// storeWaitingRoster returns a *WaitingError once it has stored text.
func storeWaitingRoster(cfg *config.Config, signed *roster.Roster, text []byte, reason string) error {
	path := filepath.Join(cfg.ApprovedDirectory, fmt.Sprintf("%s%.32s.csv", waitingPrefix, signed.ComputeDigest()))
	if err := errors.Join(config.ReplaceFile(path, text), removeWaitingRosters(cfg, path)); err != nil {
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

// findReviewedRoster returns the last roster that a person approved, or an empty one if that is lost, and whether the
// collector has followed others since.
func findReviewedRoster(output io.Writer, cfg *config.Config) (reviewed *roster.Roster, isFollowed bool, err error) {
	latest, err := cfg.LoadLatestRoster()
	if err != nil {
		return nil, false, err
	}
	if latest.Record == nil {
		return latest.Roster, false, nil
	}
	reviewed, err = cfg.LoadBaseline(latest.Record)
	if err != nil {
		fmt.Fprintf(output, "Every relay is listed, because %v.\n", err)
		return &roster.Roster{}, true, nil
	}
	fmt.Fprintln(output, "Changes since the last roster that a person approved, including those that this collector has followed:")
	return reviewed, true, nil
}
