package privacy

import (
	"slices"

	"github.com/kalvane/kalcount/internal/roster"
)

// AttendanceRoundCount is the number of results that noise_fraction = "auto" follows.
const AttendanceRoundCount = 7

// Attendance returns the numbers of included and listed relays of a role in one result, or zeros if that has no total of the role.
type Attendance func(roster.Role) (includedCount, listedCount int)

// chooseTargetCount returns the median of the included relays in history, less their median absolute deviation and
// 1% of the listed relays, in the
// range that t allows. Every collector makes up for a relay below the target, so a target that is too high costs more than
// one that is too low. See journal/adaptive-noise.md. It uses only integers, so all collectors get the same count.
func (t Threshold) chooseTargetCount(history []Attendance) int {
	var counts []int
	for _, getAttendance := range history {
		if includedCount, listedCount := getAttendance(t.Role); listedCount > 0 {
			counts = append(counts, int((int64(includedCount)*int64(t.ListedCount)+int64(listedCount/2))/int64(listedCount)))
		}
	}
	if len(counts) == 0 {
		return t.TargetCount
	}
	median := findLowerMedian(counts)
	for index, count := range counts {
		counts[index] = max(count-median, median-count)
	}
	return t.clampTargetCount(median - findLowerMedian(counts) - t.ListedCount/100)
}

func (t Threshold) clampTargetCount(count int) int {
	return min(max(count, t.MinTargetCount), t.MaxTargetCount)
}

// findLowerMedian sorts values, which must not be empty.
func findLowerMedian(values []int) int {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
