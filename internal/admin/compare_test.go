package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
)

func TestComparisonShowsTheYearlyPrivacyLossOfShorterRounds(t *testing.T) {
	hourly := measurement.Default()
	hourly.Schedule.RoundDuration = time.Hour
	var output strings.Builder
	assert.RequireNoError(t, compareMeasurements(&output, measurement.Default(), hourly))
	before, after, _ := strings.Cut(output.String(), "After:")
	assert.ExpectText(t, before, "epsilon 0.8 per round in total and 87.4 over 365 days")
	assert.ExpectText(t, after, "epsilon 0.8 per round in total and 1043.8 over 365 days")
}
