package textfile

import (
	"bytes"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Duration is a non-negative duration written with units, such as "90s", "24h", "1d" or "1d 12h".
// It is a struct because the TOML decoder would store a bare 24 in an integer type as 24 nanoseconds.
type Duration struct {
	time.Duration
}

// durationPattern requires a unit after each decimal number, so that "1 30m" is not read as 130 minutes.
var durationPattern = regexp.MustCompile(`^ *(0 *|([0-9.]+ *(?i:[dhm]|[mnuµ]?s) *)+)$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	duration, ok := parseDuration(strings.ToLower(strings.ReplaceAll(string(text), " ", "")))
	// This error type makes the TOML decoder report the line of an unquoted value too.
	switch {
	case ok && bytes.ContainsRune(text, 'M'):
		return unstable.NewParserError(text, `%.40q is ambiguous, because "M" can mean months: write "m" for minutes or "d" for days`, text)
	case !ok || !durationPattern.Match(text):
		return unstable.NewParserError(text, `%.40q is not a duration such as "90s", "10m", "24h" or "1d"`, text)
	}
	d.Duration = duration
	return nil
}

// MarshalText implements encoding.TextMarshaler. It omits trailing zero units: "24h", not "24h0m0s".
func (d Duration) MarshalText() ([]byte, error) {
	text := strings.Replace(d.String(), "m0s", "m", 1)
	return []byte(strings.Replace(text, "h0m", "h", 1)), nil
}

func parseDuration(text string) (time.Duration, bool) {
	var days time.Duration
	if dayText, rest, hasDays := strings.Cut(text, "d"); hasDays {
		dayCount, err := strconv.ParseFloat(dayText, 64)
		if isInRange := dayCount >= 0 && dayCount <= 100_000; err != nil || !isInRange {
			return 0, false
		}
		days = time.Duration(math.Round(dayCount * float64(24*time.Hour)))
		text = rest
		if text == "" {
			return days, true
		}
	}
	duration, err := time.ParseDuration(text)
	return days + duration, err == nil && duration >= 0 && duration <= math.MaxInt64-days
}
