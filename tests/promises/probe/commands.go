package probe

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"reflect"
	"slices"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// seriesRow is one element of the output of `kalcount results --from --to --format json`.
type seriesRow struct {
	api.Counter
	Round string `json:"round"`
	Kind  string `json:"kind"`
	State string `json:"state"`
}

// runRoundCommands runs `kalcount verify` and `kalcount results` on one round. For the latest one, it
// also runs `kalcount verify` on its summary and on an altered result.
func (r *Reader) runRoundCommands(roundID string, resultBytes []byte, totals api.Totals) []record.Command {
	verify, _ := r.runCommand(record.VerifyCommand, roundID, resultBytes, "verify", "/dev/stdin")
	results, output := r.runCommand(record.ResultsCommand, roundID, nil, "results", "--url", r.URL, "--round", roundID, "--format", "json")
	var printed api.Totals
	results.MatchesTotals = json.Unmarshal(output, &printed) == nil && reflect.DeepEqual(printed, totals)
	if roundID != r.latestServed {
		return []record.Command{verify, results}
	}
	altered := slices.Clone(resultBytes)
	altered[rand.IntN(len(altered))] ^= 1 << rand.IntN(8)
	verifyAltered, _ := r.runCommand(record.VerifyAlteredCommand, roundID, altered, "verify", "/dev/stdin")
	// Without a summary, the input is empty and the command fails.
	summary, _ := api.FetchBytes(r.URL + "/v1/rounds/" + roundID + "/summary")
	verifySummary, _ := r.runCommand(record.VerifySummaryCommand, roundID, summary, "verify", "/dev/stdin")
	return []record.Command{verify, results, verifyAltered, verifySummary}
}

// runSeriesCommands compares the series of all rounds up to the latest served one, which `kalcount
// results` takes from summaries, with each round's totals.json.
func (r *Reader) runSeriesCommands() {
	if r.latestServed == "" || len(r.lastListing) == 0 {
		return
	}
	series, output := r.runCommand(record.SeriesCommand, r.latestServed, nil,
		"results", "--url", r.URL, "--from", r.lastListing[0].ID, "--to", r.latestServed, "--format", "json")
	var rows []seriesRow
	series.MatchesTotals = json.Unmarshal(output, &rows) == nil && !slices.ContainsFunc(r.lastListing, func(round api.Round) bool {
		return round.ID <= r.latestServed && !r.matchesSeries(round, rows)
	})
	r.Writer.Append(record.Record{Commands: []record.Command{series}})
}

// matchesSeries accepts one `missing` row only for a round that was not listed as published, and one for each withheld statistic.
func (r *Reader) matchesSeries(round api.Round, rows []seriesRow) bool {
	var counters []api.Counter
	var withheld []string
	missingCount := 0
	for _, row := range rows {
		if row.Round == round.ID && row.Kind == "counter" {
			counters = append(counters, row.Counter)
		} else if row.Round == round.ID && row.Kind == "missing" && row.State == "withheld" {
			withheld = append(withheld, row.Statistic)
		} else if row.Round == round.ID && row.Kind == "missing" {
			missingCount++
		}
	}
	if missingCount > 0 {
		return missingCount == 1 && len(counters) == 0 && round.State != "published"
	}
	totals, err := api.FetchTotals(r.URL, round.ID)
	return err == nil && reflect.DeepEqual(counters, totals.Counters) && slices.Equal(withheld, totals.Withheld)
}

func (r *Reader) runCommand(name, roundID string, input []byte, arguments ...string) (record.Command, []byte) {
	entry := record.Command{Name: name, Node: r.Node, Round: roundID}
	command := exec.Command(r.Kalcount, append(arguments, "--network", r.NetworkFile)...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.Output()
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		entry.Error = fmt.Sprintf("%v: %s", err, exitError.Stderr)
	} else if err != nil {
		entry.Error = err.Error()
	}
	return entry, output
}
