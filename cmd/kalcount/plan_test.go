package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
)

const planTestMeasurementPath = "../../internal/measurement/default.toml"

// runPlanCommand runs plan for the default measurement on a new roster of relayCount relays.
func runPlanCommand(t *testing.T, relayCount int, arguments ...string) (string, error) {
	t.Helper()
	rows := "name,public_key,operator,roles\n"
	for index := range relayCount {
		rows += fmt.Sprintf("relay-%d,%s,operator-%d,guard exit\n", index, identity.NewPrivateKey([32]byte{byte(index)}).Public(), index)
	}
	rosterPath := filepath.Join(t.TempDir(), "roster.csv")
	if err := os.WriteFile(rosterPath, []byte(rows), 0o600); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	command := newPlanCommand()
	command.SetArgs(append([]string{"--measurement", planTestMeasurementPath, "--roster", rosterPath}, arguments...))
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.Execute()
	return output.String(), err
}

func TestPlanPrintsDocumentedJSONFields(t *testing.T) {
	output, err := runPlanCommand(t, 4, "--format", "json")
	var document struct{ Statistics []map[string]any }
	if err := errors.Join(err, json.Unmarshal([]byte(output), &document)); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"name", "counter_count", "sigma_required", "sigma_expected", "relative_error"} {
		if document.Statistics[0][key] == nil {
			t.Errorf("first statistic lacks %q: %v", key, document.Statistics[0])
		}
	}
}

func TestPlanComparesTwoFiles(t *testing.T) {
	if output, err := runPlanCommand(t, 4, "--compare", planTestMeasurementPath); err != nil || !strings.Contains(output, "sigma of guard_clients") {
		t.Errorf("error is %v, expected a comparison in:\n%s", err, output)
	}
}

func TestPlanRefusesBadInput(t *testing.T) {
	if _, err := runPlanCommand(t, 3); !errors.Is(err, privacy.ErrRosterTooSmall) || !strings.Contains(err.Error(), "roster.csv") {
		t.Errorf("error is %v, expected ErrRosterTooSmall with the file name", err)
	}
	for flag, value := range map[string]string{"--format": "yaml", "--compare": "missing.toml", "--keepers": "33"} {
		if _, err := runPlanCommand(t, 4, flag, value); err == nil || !strings.Contains(err.Error(), value) {
			t.Errorf("%s %s: error is %v, expected one that names the value", flag, value, err)
		}
	}
}

func TestPlanWarnsOfTotalThatCouldWrap(t *testing.T) {
	path := configtest.WriteFile(t, filepath.Join(t.TempDir(), "large.toml"),
		measurement.DefaultTOML+"[[statistic]]\nname = 'time'\nevent = 'e'\nsum = ['nanoseconds']\nuser_bound = 1e13\n")
	var stderr strings.Builder
	_, err := (&planOptions{relayCount: 12, keeperCount: 6}).computePlan(&stderr, path)
	assert.RequireNoError(t, err)
	assert.ExpectText(t, stderr.String(), `large.toml: warning: approve will refuse this file: statistic "time"`)
}

func TestPlanWithoutARosterEqualsThatOfEqualRelays(t *testing.T) {
	expected, err := runPlanCommand(t, 40)
	assert.RequireNoError(t, err)
	var actual strings.Builder
	options := planOptions{relayCount: 40, keeperCount: 6, format: "table"}
	if err := options.writePlan(&actual, io.Discard); err != nil || actual.String() != expected {
		t.Errorf("error %v, plan:\n%s\nexpected:\n%s", err, &actual, expected)
	}
	options.roleCounts = map[string]int{"exit": 17}
	assert.RequireNoError(t, options.writePlan(&actual, io.Discard))
	assert.ExpectText(t, strings.Join(strings.Fields(actual.String()), " "), "exit relays 17 ")
	options.roleCounts["exits"] = 1
	assert.RequireError(t, options.writePlan(io.Discard, io.Discard), "--role is exits=1")
}
