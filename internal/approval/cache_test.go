package approval

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
)

func formatLargeMeasurement(epsilon int) []byte {
	text := strings.Replace(measurement.DefaultTOML, "epsilon = 0.3", fmt.Sprint("epsilon = ", epsilon), 1)
	return []byte(text + strings.Repeat("#", minCachedTextBytes))
}

func TestLargeMeasurementIsParsedOncePerText(t *testing.T) {
	clear(parsedMeasurements.byHash)
	for epsilon := 1; epsilon <= 2*maxCachedCount; epsilon++ {
		first, err := parseMeasurement("measurement.toml", formatLargeMeasurement(epsilon))
		assert.RequireNoError(t, err)
		second, err := parseMeasurement("copy.toml", formatLargeMeasurement(epsilon))
		assert.RequireNoError(t, err)
		if first != second || first.Privacy.Epsilon.ToFloat() != float64(epsilon) {
			t.Errorf("epsilon is %s and the second call shares the first's result: %t, expected %d and true", first.Privacy.Epsilon, first == second, epsilon)
		}
		if cachedCount := len(parsedMeasurements.byHash); cachedCount > maxCachedCount {
			t.Errorf("%d measurements are cached, expected at most %d", cachedCount, maxCachedCount)
		}
	}
}

func TestErrorInALargeMeasurementNamesEachPath(t *testing.T) {
	for _, path := range []string{"first.toml", "second.toml"} {
		_, err := parseMeasurement(path, formatLargeMeasurement(-1))
		assert.ExpectError(t, err, path+":")
	}
}
