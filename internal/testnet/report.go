package testnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/oracle"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/supervisor"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// ErrViolated reports a run whose summary lists violations.
var ErrViolated = errors.New("a promise or an expectation was violated")

// CheckRecord runs the oracle, writes the summary and the results to outputDirectory, and prints a report.
func CheckRecord(plan *workload.Plan, observed *record.Record, outputDirectory string, output io.Writer) error {
	summary, err := oracle.Check(plan, observed)
	if err != nil {
		return err
	}
	resultDirectory := filepath.Join(outputDirectory, supervisor.ResultDirectory)
	err = os.MkdirAll(resultDirectory, 0o755)
	for index, round := range observed.Rounds {
		if round.Result != nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(resultDirectory, summary.Rounds[index].ID+".result"), round.Result, 0o644))
		}
	}
	if err := errors.Join(err, WriteSummary(summary, outputDirectory)); err != nil {
		return err
	}
	printRounds(output, summary)
	printResources(output, summary)
	fmt.Fprintf(output, "\nSummary, results and logs are in %s\n", outputDirectory)
	if len(summary.LostHosts) > 0 {
		fmt.Fprintf(output, "The records of hosts %v are missing, so their nodes are not audited.\n", summary.LostHosts)
	}
	printGroups(output, summary)
	printAnswers(output, summary)
	if len(summary.Violations) > 0 {
		return fmt.Errorf("%w:\n  %s", ErrViolated, strings.Join(summary.Violations, "\n  "))
	}
	fmt.Fprintln(output, "\nNo promise was broken: every published counter equals its true count plus the declared noise.")
	if slices.ContainsFunc(summary.Rounds, func(round oracle.RoundSummary) bool { return len(round.Liars) > 0 }) {
		fmt.Fprintln(output, "That does not cover the rounds that include a lying relay.")
	}
	return nil
}

// WriteSummary writes summary.json to outputDirectory.
func WriteSummary(summary *oracle.Summary, outputDirectory string) error {
	data, err := json.MarshalIndent(summary, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, supervisor.SummaryFile), append(data, '\n'), 0o644)
}

func newTable(output io.Writer, header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s\n", header)
	return table
}

func formatOptional[Value any](format string, value *Value) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value)
}

func printRounds(output io.Writer, summary *oracle.Summary) {
	table := newTable(output, "round\tstate\tincluded\texcluded\tevents\texact\tservers\tenroll\treport\tfinalize\tturnaround")
	defer table.Flush()
	for _, round := range summary.Rounds {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%s\t%d", round.ID, round.State, round.IncludedCount, round.ExcludedCount,
			results.FormatInteger(int64(round.EventCount)), formatOptional("%t", round.Exact), round.ServingNodeCount)
		for _, seconds := range []*float64{round.EnrollSeconds, round.ReportSeconds, round.FinalizeSeconds, round.TurnaroundSeconds} {
			fmt.Fprintf(table, "\t%s", formatOptional("%.3fs", seconds))
		}
		fmt.Fprintln(table)
	}
}

func printResources(output io.Writer, summary *oracle.Summary) {
	table := newTable(output, "process\tCPU/relay at start\tCPU/relay/round\tsent/relay/round\tpeak memory")
	defer table.Flush()
	for _, role := range []workload.Target{workload.Tally, workload.Keeper, workload.Relay, workload.Source} {
		if resources := summary.Resources[string(role)]; resources != nil {
			fmt.Fprintf(table, "%s\t%.3f ms\t%.3f ms\t%s\t%.1f MiB\n", role, resources.StartupCPU, resources.RoundCPU,
				results.FormatQuantity(resources.SentBytes, true), float64(resources.PeakResidentBytes)/(1<<20))
		}
	}
}

// printGroups prints the accuracy of a grouped distinct count in each round.
func printGroups(output io.Writer, summary *oracle.Summary) {
	rounds := slices.DeleteFunc(slices.Clone(summary.Rounds), func(round oracle.RoundSummary) bool { return len(round.Distinct) == 0 })
	if len(rounds) == 0 {
		return
	}
	table := newTable(output, "round\tcountries within 10%\tintervals with the truth\tobserved/declared error\ttotal's standard error\ttotal's error")
	defer table.Flush()
	for _, round := range rounds {
		total := round.Distinct[0]
		standardError := "a lower bound"
		if total.StandardError > 0 {
			standardError = fmt.Sprintf("%.2f%%", 100*total.StandardError/total.Estimate)
		}
		coverage, errorRatio := oracle.MeasureAccuracy(round.Distinct[1:])
		fmt.Fprintf(table, "%d\t%d\t%.1f%%\t%.2f\t%s\t%+.2f%%\n", round.Number, round.PreciseGroupCount, 100*coverage, errorRatio,
			standardError, 100*(total.Estimate/total.True-1))
	}
}

// printAnswers prints the totals of the last published round beside the true counts of its included relays.
func printAnswers(output io.Writer, summary *oracle.Summary) {
	for _, round := range slices.Backward(summary.Rounds) {
		if len(round.Answers) == 0 {
			continue
		}
		fmt.Fprintf(output, "\nRound %s, over its %d included relays:\n", round.ID, round.IncludedCount)
		table := newTable(output, "statistic\ttrue\tpublished\tsigma\terror")
		formatCount := func(value float64) string { return results.FormatInteger(int64(math.Round(value))) }
		for _, answer := range round.Answers {
			name, relativeError := answer.Statistic, "-"
			if answer.Bin != "" {
				name += ": " + answer.Bin
			}
			if answer.True < results.NoiseSigmas*answer.Sigma {
				relativeError = "lost in the noise"
			} else if answer.True > 0 {
				relativeError = fmt.Sprintf("%+.2f%%", 100*(answer.Published/answer.True-1))
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", name, formatCount(answer.True), formatCount(answer.Published), formatCount(answer.Sigma), relativeError)
		}
		table.Flush()
		return
	}
}
