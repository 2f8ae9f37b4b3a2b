package results

import (
	"math"
	"strings"
)

// Figure is a value as the table and the site show it: its best interval, scaled and rounded.
type Figure struct {
	Value
	Comparison
	// Scaled is the best interval in Unit.
	Scaled Interval
	// Quantity and Ends are the text of Scaled. Ends is empty for a value that is implausible or unknown, or has only a bound.
	// Unit is empty for bytes, whose multiples Quantity and Ends name.
	Quantity, Ends, Unit string
	// Digits is the text of Total, and empty for a derived value.
	Digits                                 string
	IsImplausible, IsSaturated, IsDisputed bool
}

// BuildFigure returns the figure of one bin.
func (s *Statistic) BuildFigure(binIndex int) Figure {
	f := Figure{Value: s.GetValue(binIndex), Comparison: s.CompareBin(binIndex), IsImplausible: s.IsImplausible}
	f.IsSaturated = f.Kind == KindLowerBound
	f.IsDisputed = s.view.CountDisputed() > 0
	best := f.GetBestInterval()
	f.Scaled = Interval{best.Estimate * s.Scale, best.Low * s.Scale, best.High * s.Scale}
	if !f.Kind.IsDerived() {
		f.Digits = FormatInteger(f.Total)
	}
	isBytes := s.IsInBytes()
	if !isBytes {
		f.Unit = s.Unit
	}
	hasLow := isFinite(f.Scaled.Low)
	hasHigh := isFinite(f.Scaled.High)
	exact, isExact := f.getExactInterval()
	switch {
	case f.IsImplausible && f.IsSaturated:
		f.Quantity = "at least " + FormatQuantity(roundBound(f.Scaled.Estimate, math.Floor), isBytes)
	case f.IsImplausible && isFinite(f.Scaled.Estimate):
		f.Quantity = FormatQuantity(f.Scaled.Estimate, isBytes)
	case !hasLow && !hasHigh:
		f.Quantity = "unknown"
		f.Unit = ""
	case !hasHigh:
		f.Quantity = "at least " + FormatQuantity(roundBound(f.Scaled.Low, math.Floor), isBytes)
	case !hasLow:
		f.Quantity = "at most " + FormatQuantity(roundBound(f.Scaled.High, math.Ceil), isBytes)
	case f.HasNetwork && s.Scale == 1:
		// The integers keep the digits of a value above 2^53.
		f.Quantity, f.Ends = FormatInterval(f.Network, isBytes)
	case isExact && s.Scale == 1:
		f.Quantity, f.Ends = FormatInterval(exact, isBytes)
	default:
		f.Quantity, f.Ends = formatRealInterval(f.Scaled, isBytes)
	}
	return f
}

// IsInBytes reports whether the scaled values are in bytes.
func (s *Statistic) IsInBytes() bool { return s.Unit == unitBytes }

// FormatText returns the quantity with its unit and its interval, such as "41,540 users (41,290 to 41,790)".
func (f Figure) FormatText() string {
	text := strings.TrimSpace(f.Quantity + " " + f.Unit)
	if f.Ends != "" {
		text += " (" + f.Ends + ")"
	}
	return text
}

// Note is a caveat of a figure. Class is its style on the site.
type Note struct{ Text, Class string }

// notePartial is the note of Value.IsPartial.
const notePartial = "included relays only"

// ListNotes returns the figure's caveats.
func (f Figure) ListNotes() (notes []Note) {
	addNote := func(isSet bool, text, class string) {
		if isSet {
			notes = append(notes, Note{text, class})
		}
	}
	addNote(f.IsImplausible, "implausible", "implausible")
	addNote(f.IsAnomalous, "anomalous", "alert")
	addNote(f.IsDisputed, reasonDisputed, "alert")
	addNote(f.IsPartial, notePartial, "alert")
	addNote(f.IsSaturated, "saturated: a lower bound", "")
	addNote(f.IsLost && !f.IsSaturated, "lost in the noise", "")
	return notes
}

// FormatBin returns the label of a bin for people.
func (s *Statistic) FormatBin(binIndex int) string {
	if s.Kind == KindQuantile && len(s.Counter.Sum) > 0 {
		return "quantile " + s.GetBin(binIndex) + ", weighted by " + strings.Join(s.Counter.Sum, " and ")
	} else if s.Kind == KindQuantile {
		return "quantile " + s.GetBin(binIndex)
	}
	return s.GetBin(binIndex)
}
