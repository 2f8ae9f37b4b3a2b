package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/audit"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
)

func newAuditCombineCommand() *cobra.Command {
	var networkPath, format string
	options := audit.DefaultOptions
	command := &cobra.Command{
		Use:   "combine --network FILE RESULT_FILE EXPORT_FILE...",
		Short: "Combine every collector's export, and name the relays that are out of bounds",
		Long: `Verify a result and one export of each collector, cancel the masks, and list the relays whose groups are
out of bounds. A relay's chance is the expected number of honest relays that look as bad. No sum is
printed. Add the named relays or, if there are none, the suspected ones to the tally's blocked_relays.`,
		Example: "  kalcount audit combine --network network.toml round.result *.audit",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if isValid := options.Slack > 0 && options.MaxChance >= 0 && !math.IsInf(options.Slack, 0); !isValid {
				return fmt.Errorf("--slack is %g and --max-chance is %g, expected positive numbers", options.Slack, options.MaxChance)
			} else if format != "table" && format != "json" {
				return fmt.Errorf("--format is %.40q, expected table or json", format)
			}
			report, err := combineExports(networkPath, arguments[0], arguments[1:], options)
			if err != nil {
				return err
			} else if format == "json" {
				return json.NewEncoder(command.OutOrStdout()).Encode(report)
			}
			return writeAuditReport(command.OutOrStdout(), report)
		},
	}
	addNetworkFlag(command, &networkPath)
	command.Flags().Float64Var(&options.Slack, "slack", options.Slack, "the `MULTIPLE` of its expected count that a group may have; raise it in a surge")
	command.Flags().Float64Var(&options.MaxChance, "max-chance", options.MaxChance, "the greatest `CHANCE` of a suspected relay")
	command.Flags().StringVar(&format, "format", "table", "output `FORMAT`: table or json")
	return command
}

func combineExports(networkPath, resultPath string, exportPaths []string, options audit.Options) (*audit.Report, error) {
	generations, err := config.LoadNetwork(networkPath)
	if err != nil {
		return nil, err
	}
	data, err := readResultFile(resultPath)
	if err != nil {
		return nil, err
	}
	described, result, err := protocol.VerifyResult(results.FollowResultSuccessors(generations, data), data)
	if err != nil {
		return nil, fmt.Errorf("%s does not verify against %s: %w", resultPath, networkPath, err)
	}
	round := &audit.Round{Round: described, Relays: result.Roster, Proposal: result.Proposal}
	exports := make([]*audit.Export, len(exportPaths))
	for index, path := range exportPaths {
		if data, err = readResultFile(path); err != nil {
			return nil, err
		} else if exports[index], err = round.VerifyExport(data); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return round.Combine(exports, options)
}

func writeAuditReport(output io.Writer, report *audit.Report) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Round %s, %s: %d included relays in %d groups, of which %d are out of bounds and %d omitted.\n",
		report.Round, report.Statistic, report.RelayCount, report.GroupCount, report.OutOfBoundsCount, report.OmittedCount)
	if !slices.ContainsFunc(report.Findings, func(finding audit.Finding) bool { return finding.Verdict != audit.NotAudited }) {
		text.WriteString("No relay stands out. If many groups are out of bounds, raise --slack for a surge, or --max-chance for many liars.\n")
	}
	if len(report.Findings) > 0 {
		text.WriteString("\nVERDICT\tRELAY\tOPERATOR\tCHANCE\tPUBLIC KEY\n")
	}
	for _, finding := range report.Findings {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%.2g\t%s\n", finding.Verdict, finding.Name, finding.Operator, finding.Chance, finding.PublicKey)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}
