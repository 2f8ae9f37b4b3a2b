package coverage

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// Unbounded stands for a bound that no reading gives. Sums of a few such values do not overflow.
	Unbounded = 1 << 60
	// These limits bound the size of a Timeline. Only the last maxBootsWithReadings keep their readings, which only widens bounds.
	maxBootCount, maxBootsWithReadings, maxReadingsPerBoot = 64, 8, 64
	// bootSeparator precedes the part of a boot's ID that tells apart several uptimes with one boot ID of the kernel.
	bootSeparator = "#"
	// maxReadingError is the most by which two readings differ and still agree, given rounding and the tally's several nodes.
	maxReadingError = 100
	// A reading that has taken longer than maxPromptDuration may have been delayed on its way back, and then is a weak lower bound.
	maxPromptDuration = 500
	// An uptime gains at most the elapsed time divided by driftDivisor, which is twice what NTP corrects.
	driftDivisor = 1000
)

// Instant is a moment by the machine's uptime, which can stop but which no clock setting changes.
type Instant struct {
	Boot   string `cbor:"boot"`
	Uptime int64  `cbor:"uptime"`
}

// reading says that the collectors' clock showed Time between two uptimes of one boot. The wall clock showed WallTime at the second.
type reading struct{ SentAt, ReceivedAt, Time, WallTime int64 }

// readingList is stored empty or with a constant size, because the load of the machine can change the number of readings.
type readingList []reading

// MarshalBinary implements encoding.BinaryMarshaler.
func (l readingList) MarshalBinary() ([]byte, error) {
	if len(l) == 0 {
		return []byte{}, nil
	}
	var padded [maxReadingsPerBoot]reading
	copy(padded[:], l)
	return binary.Append(nil, binary.BigEndian, &padded)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *readingList) UnmarshalBinary(data []byte) error {
	*l = nil
	if len(data)%maxReadingsPerBoot != 0 {
		return fmt.Errorf("readings have %d bytes, expected a multiple of %d", len(data), maxReadingsPerBoot)
	}
	// The entries of releases up to v0.4.0 end before WallTime, which stays 0 and so confirms no offset.
	for stored := range slices.Chunk(data, max(len(data)/maxReadingsPerBoot, 1)) {
		var entry reading
		padded := make([]byte, binary.Size(entry))
		copy(padded, stored)
		if _, err := binary.Decode(padded, binary.BigEndian, &entry); err != nil {
			return err
		}
		if entry.Time != 0 {
			*l = append(*l, entry)
		}
	}
	return nil
}

// boot is a stretch of one boot's uptime that is known to follow the previous element of Timeline.Boots. From is the relay's
// first start in it, until a reading or a source's run confirms an earlier uptime: after a move, that can precede the previous boot's end.
type boot struct {
	ID       string      `cbor:"id"`
	From     int64       `cbor:"from"`
	Until    int64       `cbor:"until"`
	Readings readingList `cbor:"readings"`
	// Suffix is the end of ID that Start has added to make it unique.
	Suffix string `cbor:"suffix,omitempty"`
}

// Timeline bounds the collectors' time of an Instant. Its contents stay true when they are restored from an old disk.
type Timeline struct {
	// Boots ends in the current one.
	Boots []boot `cbor:"boots"`
	// WallTime is the wall clock at the last boot's Until.
	WallTime int64 `cbor:"wall_time"`
}

// Start begins a run of the relay at now, when the wall clock shows wallTime. It precedes every other method.
func (t *Timeline) Start(now Instant, wallTime int64) {
	continuesBoot := false
	if len(t.Boots) > 0 {
		last := t.getBoot()
		continuesBoot = strings.TrimSuffix(last.ID, last.Suffix) == now.Boot && last.Until <= now.Uptime
	}
	if !continuesBoot {
		next := boot{ID: now.Boot, From: now.Uptime}
		// Stored instants keep their meaning when a boot ID returns, or its uptime starts anew.
		for count := wallTime; t.findBoot(next.ID) >= 0; count++ {
			next.Suffix = fmt.Sprint(bootSeparator, count)
			next.ID = now.Boot + next.Suffix
		}
		t.Boots = append(t.Boots[max(len(t.Boots)+1-maxBootCount, 0):], next)
		for index := range len(t.Boots) - maxBootsWithReadings {
			t.Boots[index].Readings = nil
		}
	}
	t.Advance(now.Uptime, wallTime)
}

// resolveBootID returns the ID of the latest boot with the kernel's boot ID kernelID, or else kernelID.
func (t *Timeline) resolveBootID(kernelID string) string {
	for index := len(t.Boots) - 1; index >= 0; index-- {
		if prefix, _, _ := strings.Cut(t.Boots[index].ID, bootSeparator); prefix == kernelID {
			return t.Boots[index].ID
		}
	}
	return kernelID
}

// confirmOrder records that the uptime of later's boot follows the earlier boots from later on, if earlier is in one of those.
func (t *Timeline) confirmOrder(earlier, later Instant) {
	if first, last := t.findBoot(earlier.Boot), t.findBoot(later.Boot); first >= 0 && first == last-1 {
		t.Boots[last].From = min(t.Boots[last].From, later.Uptime)
	}
}

func (t *Timeline) getBoot() *boot { return &t.Boots[len(t.Boots)-1] }

// Advance records the present uptime and wall clock.
func (t *Timeline) Advance(uptime, wallTime int64) {
	t.getBoot().Until = uptime
	t.WallTime = wallTime
}

// GetNow returns the instant of the latest Advance.
func (t *Timeline) GetNow() Instant { return Instant{t.getBoot().ID, t.getBoot().Until} }

// addReading makes room by thinning, so that the distance between two readings stays in proportion to their age.
func (t *Timeline) addReading(added reading) {
	if !t.HasReading() && len(t.Boots) > 1 {
		previous := t.Boots[len(t.Boots)-2]
		previousEnd := t.ComputeEarliest(Instant{previous.ID, previous.Until}, 0)
		if previousEnd > -Unbounded && added.Time-added.ReceivedAt+maxReadingError >= previousEnd {
			t.getBoot().From = 0
		}
	}
	readings := append(t.getBoot().Readings, added)
	if len(readings) > maxReadingsPerBoot {
		removedIndex := 0
		leastRatio := math.Inf(1)
		for index := 1; index < len(readings)-1; index++ {
			distance := readings[index+1].ReceivedAt - readings[index-1].ReceivedAt
			if ratio := float64(distance) / float64(added.ReceivedAt-readings[index].ReceivedAt+1); ratio < leastRatio {
				removedIndex = index
				leastRatio = ratio
			}
		}
		readings = slices.Delete(readings, removedIndex, removedIndex+1)
	}
	t.getBoot().Readings = readings
}

func (t *Timeline) findBoot(id string) int {
	return slices.IndexFunc(t.Boots, func(other boot) bool { return other.ID == id })
}

// computeElapsed returns the least time that has passed between two instants. It is negative unless to is known to be the later.
func (t *Timeline) computeElapsed(from, to Instant) int64 {
	if from.Boot == to.Boot {
		return to.Uptime - from.Uptime
	}
	first, last := t.findBoot(from.Boot), t.findBoot(to.Boot)
	if first < 0 || last < first {
		return -1
	}
	elapsed := max(t.Boots[first].Until-from.Uptime, 0) + max(to.Uptime-t.Boots[last].From, 0)
	for _, between := range t.Boots[first+1 : last] {
		elapsed += between.Until - between.From
	}
	return elapsed
}

// ComputeEarliest returns a lower bound of the collectors' time at instant, or -Unbounded. Oscillators drift, so it uses a reading
// that is over maxAge older only if no later one was prompt. One that is also over maxAge older than the latest must agree with the
// later ones, and loses the greatest drift of its excess age.
func (t *Timeline) ComputeEarliest(instant Instant, maxAge int64) int64 {
	earliest := int64(-Unbounded)
	latest := int64(Unbounded)
	ageLimit := int64(Unbounded)
	hasPromptReading := false
	for _, b := range slices.Backward(t.Boots) {
		for _, reading := range slices.Backward(b.Readings) {
			elapsed := t.computeElapsed(Instant{b.ID, reading.ReceivedAt}, instant)
			if elapsed < 0 {
				continue
			}
			bound := reading.Time + elapsed
			isSuperseded := hasPromptReading && elapsed > maxAge
			isContradicted := elapsed > ageLimit && bound > latest+maxReadingError
			if isSuperseded || isContradicted {
				return earliest
			}
			duration := reading.ReceivedAt - reading.SentAt
			earliest = max(earliest, bound-max(elapsed-ageLimit, 0)/driftDivisor)
			latest = min(latest, bound+duration)
			ageLimit = min(ageLimit, elapsed+maxAge)
			hasPromptReading = hasPromptReading || duration <= maxPromptDuration
		}
	}
	return earliest
}

// computeLatest returns an upper bound of the collectors' time at instant by the readings of minTime or later, or Unbounded.
// Faster answers could have lowered it by up to slack.
func (t *Timeline) computeLatest(instant Instant, minTime int64) (latest, slack int64) {
	latest = Unbounded
	for _, b := range t.Boots {
		for _, reading := range b.Readings {
			elapsed := t.computeElapsed(instant, Instant{b.ID, reading.SentAt})
			if elapsed >= 0 && reading.Time >= minTime && reading.Time-elapsed < latest {
				latest = reading.Time - elapsed
				slack = reading.ReceivedAt - reading.SentAt
			}
		}
	}
	return latest, slack
}

// reviseEarliest returns a.Earliest, or less if the last reading shows minTime or later, and contradicts it by more than the uptime's
// drift explains. Only the last one does, so that a stale answer costs nothing once a right one follows.
func (t *Timeline) reviseEarliest(a anchor, minTime int64) int64 {
	for _, b := range slices.Backward(t.Boots) {
		if len(b.Readings) == 0 {
			continue
		}
		if last := b.Readings[len(b.Readings)-1]; last.Time >= minTime {
			return t.limitEarliest(a, Instant{b.ID, last.SentAt}, last.Time)
		}
		break
	}
	return a.Earliest
}

// limitEarliest returns a.Earliest, or less if the collectors' time was at most latest at a later instant.
func (t *Timeline) limitEarliest(a anchor, instant Instant, latest int64) int64 {
	if elapsed := t.computeElapsed(a.Instant, instant); elapsed >= 0 {
		return min(a.Earliest, latest-elapsed+elapsed/driftDivisor+maxReadingError)
	}
	return a.Earliest
}

// estimateTime returns the range of the collectors' time at instant if the uptime has not stopped since the boot's last reading
// before it. Preceding readings narrow the range for as long as they agree. Without a reading it is unbounded.
func (t *Timeline) estimateTime(instant Instant) (lowest, highest int64) {
	lowest, highest = -Unbounded, Unbounded
	index := t.findBoot(instant.Boot)
	if index < 0 {
		return lowest, highest
	}
	for _, reading := range slices.Backward(t.Boots[index].Readings) {
		if reading.ReceivedAt > instant.Uptime {
			continue
		}
		low := max(lowest, reading.Time+instant.Uptime-reading.ReceivedAt)
		high := min(highest, reading.Time+instant.Uptime-reading.SentAt)
		if low > high+maxReadingError {
			break
		}
		lowest = min(low, high)
		highest = max(low, high)
	}
	return lowest, highest
}

// estimateTimeBeforeReadings is estimateTime for an instant before its boot's first reading, at which the wall clock has shown date.
// What that clock has gained on the uptime until the reading may be a suspension.
func (t *Timeline) estimateTimeBeforeReadings(instant Instant, date int64) (lowest, highest int64) {
	index := t.findBoot(instant.Boot)
	if index < 0 || len(t.Boots[index].Readings) == 0 || t.Boots[index].Readings[0].WallTime == 0 {
		return -Unbounded, Unbounded
	}
	first := t.Boots[index].Readings[0]
	elapsed := max(first.ReceivedAt-instant.Uptime, first.WallTime-date)
	return first.Time - elapsed, first.Time - (first.SentAt - instant.Uptime)
}

// computeTimeToFirstReading returns the uptime from instant to its boot's first reading, or 0 without one.
func (t *Timeline) computeTimeToFirstReading(instant Instant) int64 {
	if index := t.findBoot(instant.Boot); index >= 0 && len(t.Boots[index].Readings) > 0 {
		return t.Boots[index].Readings[0].ReceivedAt - instant.Uptime
	}
	return 0
}

// computeWallGain returns what a wall clock that has shown date at instant has gained on the uptime since the preceding reading.
// A gain may be a suspension, after which the wall clock is right. A loss counts only as far as the uptime's drift explains it.
func (t *Timeline) computeWallGain(instant Instant, date int64) int64 {
	if index := t.findBoot(instant.Boot); index >= 0 {
		for _, reading := range slices.Backward(t.Boots[index].Readings) {
			if elapsed := instant.Uptime - reading.ReceivedAt; elapsed >= 0 {
				return max(date-reading.WallTime-elapsed, -elapsed/driftDivisor)
			}
		}
	}
	return 0
}

// ComputeClockOffset returns the range of the wall clock minus the collectors' time, as of the latest Advance.
func (t *Timeline) ComputeClockOffset() (lowest, highest int64) {
	earliest, latest := t.estimateTime(t.GetNow())
	return t.WallTime - latest, t.WallTime - earliest
}

// HasReading reports whether the current boot has a reading.
func (t *Timeline) HasReading() bool { return len(t.getBoot().Readings) > 0 }

// anchor is an instant with the lower bound that the readings before it have given.
type anchor struct {
	Instant  Instant `cbor:"instant"`
	Earliest int64   `cbor:"earliest"`
	// BestCase is the most to which faster answers could have raised Earliest.
	BestCase int64 `cbor:"best_case"`
}

func (a anchor) getSlack() int64 { return a.BestCase - a.Earliest }

func (t *Timeline) computeAnchor(instant Instant, maxAge int64) anchor {
	computed := anchor{Instant: instant, Earliest: t.ComputeEarliest(instant, maxAge)}
	computed.BestCase = computed.Earliest
	if lowest, highest := t.estimateTime(instant); highest < Unbounded {
		computed.BestCase += highest - lowest
	}
	return computed
}
