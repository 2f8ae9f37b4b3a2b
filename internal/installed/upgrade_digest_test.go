package installed_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/measurement"
)

func formatMeasurementWithEpsilon(epsilon float64) string {
	return regexp.MustCompile(`(?m)^epsilon = \S+`).ReplaceAllString(measurement.DefaultTOML, fmt.Sprint("epsilon = ", epsilon))
}

// createNodeWithMeasurements returns a keeper of v0.2.0 that has approved one measurement for each of epsilons.
func createNodeWithMeasurements(t *testing.T, epsilons ...float64) *config.Config {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	configtest.WriteFile(t, cfg.Measurement, formatMeasurementWithEpsilon(epsilons[0]))
	for index, epsilon := range epsilons[1:] {
		configtest.WriteFile(t, fmt.Sprintf("%s/%06d-measurement.toml", cfg.ApprovedDirectory, index+1), formatMeasurementWithEpsilon(epsilon))
	}
	return cfg
}

// The nodes' files start differently, so their imported entries have different versions.
func TestSiblingRevivesNoMeasurementIfTheUpgradeChangesTheDigestInUse(t *testing.T) {
	cfg := createNodeWithMeasurements(t, 0.9, 0.1, 0.2)
	sibling := createNodeWithMeasurements(t, 0.5, 0.9, 0.1, 0.2)
	inUse, err := measurement.Parse("measurement.toml", []byte(formatMeasurementWithEpsilon(0.1)))
	assert.RequireNoError(t, err)
	index := slices.IndexFunc(inUse.Statistics, func(s measurement.Statistic) bool { return s.Name == measurement.RejectedEventsName })
	inUse.Statistics[index].UserBound--
	writeFilesInUse(t, cfg, inUse, parseRoster(t, 12))
	writeFilesInUse(t, sibling, inUse, parseRoster(t, 12))
	installedtest.CopyFromSibling(t, cfg, sibling)

	installedtest.RecordUsage(t, cfg, approval.Measurement, approval.Version{Digest: inUse.ComputeDigest()}, nil)
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	var epsilons []measurement.Decimal
	for _, approved := range settings.Measurements {
		epsilons = append(epsilons, approved.Content.Privacy.Epsilon)
	}
	// The ledger adds the file in use as the earlier release has read it.
	if expected := []measurement.Decimal{"0.1", "0.2"}; !slices.Equal(epsilons, expected) {
		t.Errorf("approved measurements have epsilon %v, expected %v", epsilons, expected)
	}
}

func TestUpgradeDoesNotResolveTheMeasurementInUseToOneWithAnotherExplicitBound(t *testing.T) {
	cfg := createNodeWithMeasurements(t, 0.1, 0.9, 0.1)
	configtest.WriteFile(t, cfg.Measurement, formatMeasurementWithEpsilon(0.1)+"\n[rejected_events]\nuser_bound = 12345\n")
	inUse, err := measurement.Parse("measurement.toml", []byte(formatMeasurementWithEpsilon(0.1)))
	assert.RequireNoError(t, err)
	inUse.Statistics[len(inUse.Statistics)-1].UserBound--
	writeFilesInUse(t, cfg, inUse, parseRoster(t, 12))

	installedtest.RecordUsage(t, cfg, approval.Measurement, approval.Version{Digest: inUse.ComputeDigest()}, nil)
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	var epsilons []measurement.Decimal
	for _, approved := range settings.Measurements {
		epsilons = append(epsilons, approved.Content.Privacy.Epsilon)
	}
	if expected := []measurement.Decimal{"0.1"}; !slices.Equal(epsilons, expected) {
		t.Errorf("approved measurements have epsilon %v, expected %v", epsilons, expected)
	}
}
