package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

const (
	defaultFollowInterval = 10 * time.Minute
	minFollowInterval     = time.Second
)

// FollowRoster is the table [follow_roster]. The limits are those of roster.ChangeLimits, and have no defaults.
type FollowRoster struct {
	// Source is an HTTP or HTTPS URL, or a path, which stays relative so that the node's directory can move.
	Source       string             `toml:"source"`
	PublicKey    identity.PublicKey `toml:"public_key"`
	PollInterval textfile.Duration  `toml:"poll_interval,omitempty"`
	// LimitPeriod is 0 if every limit counts from a person's approval.
	LimitPeriod textfile.Duration `toml:"limit_period,omitempty"`

	MaxAddedFraction       *float64 `toml:"max_added_fraction"`
	MaxRemovedFraction     *float64 `toml:"max_removed_fraction"`
	MaxChangedFraction     *float64 `toml:"max_changed_fraction"`
	MaxNewOperatorFraction *float64 `toml:"max_new_operator_fraction"`
	MaxMovedWeightFraction *float64 `toml:"max_moved_weight_fraction"`
}

// resolve is Config.resolve for the table.
func (f *FollowRoster) resolve() (key string, err error) {
	errMissing := errors.New("is missing")
	f.PollInterval.Duration = cmp.Or(f.PollInterval.Duration, defaultFollowInterval)
	parsed, err := url.Parse(f.Source)
	isHTTP := err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != ""
	switch {
	case f.Source == "":
		return "source", errMissing
	case f.HasURL() && !isHTTP:
		return "source", errors.New("is neither a path nor an http or https URL")
	case f.PublicKey == identity.PublicKey{}:
		return "public_key", errMissing
	case f.PollInterval.Duration < minFollowInterval:
		return "poll_interval", fmt.Errorf("is %s, expected at least %s", f.PollInterval, minFollowInterval)
	}
	for _, limit := range []struct {
		key   string
		value *float64
	}{
		{"max_added_fraction", f.MaxAddedFraction}, {"max_removed_fraction", f.MaxRemovedFraction}, {"max_changed_fraction", f.MaxChangedFraction},
		{"max_new_operator_fraction", f.MaxNewOperatorFraction}, {"max_moved_weight_fraction", f.MaxMovedWeightFraction},
	} {
		if limit.value == nil {
			return limit.key, errMissing
		}
		if isInRange := *limit.value >= 0 && *limit.value <= 1; !isInRange {
			return limit.key, fmt.Errorf("is %g, expected a fraction from 0 to 1", *limit.value)
		}
	}
	return "", nil
}

// HasURL reports whether Source is a URL.
func (f *FollowRoster) HasURL() bool { return strings.Contains(f.Source, "://") }

// GetLimits returns the limits of a table that Load has validated.
func (f *FollowRoster) GetLimits() roster.ChangeLimits {
	return roster.ChangeLimits{
		Added: *f.MaxAddedFraction, Removed: *f.MaxRemovedFraction, Changed: *f.MaxChangedFraction,
		NewOperators: *f.MaxNewOperatorFraction, MovedWeight: *f.MaxMovedWeightFraction,
	}
}

// GetRosterSourcePath returns the absolute path of a FollowRoster.Source that is no URL.
func (c *Config) GetRosterSourcePath() string {
	path, _ := c.resolvePath(c.FollowRoster.Source)
	return path
}
