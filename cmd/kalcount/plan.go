package main

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/plan"
	"github.com/kalvane/kalcount/internal/roster"
)

func newPlanCommand() *cobra.Command {
	var measurementPath, rosterPath, otherPath, format string
	var keeperCount int
	command := &cobra.Command{
		Use:   "plan --measurement FILE --roster FILE",
		Short: "Predict the noise, error and privacy loss of a measurement",
		Long: `Predict each statistic's error from dropouts and from noise, say which dominates, suggest budget weights,
and state the privacy loss over 30 and 365 days. A roster that is too small to publish is refused.`,
		Example: `  kalcount plan --measurement measurement.toml --roster roster.csv
  kalcount plan --measurement measurement.toml --roster roster.csv --compare proposed.toml
  kalcount plan --measurement measurement.toml --roster roster.csv --format json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if format != "table" && format != "json" {
				return fmt.Errorf("--format is %q, expected table or json", format)
			}
			if keeperCount < network.MinKeeperCount || keeperCount > network.MaxKeeperCount {
				return fmt.Errorf("--keepers is %d, expected %d to %d", keeperCount, network.MinKeeperCount, network.MaxKeeperCount)
			}
			relays, err := roster.Load(rosterPath)
			if err != nil {
				return err
			}
			prediction, err := computePlanForFile(command.ErrOrStderr(), measurementPath, relays, rosterPath, keeperCount)
			if err != nil {
				return err
			}
			if otherPath != "" {
				other, err := computePlanForFile(command.ErrOrStderr(), otherPath, relays, rosterPath, keeperCount)
				if err != nil {
					return err
				}
				prediction.AddComparison(other)
			}
			if format == "table" {
				return prediction.WriteTable(command.OutOrStdout())
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(prediction)
		},
	}
	flags := command.Flags()
	flags.StringVar(&measurementPath, "measurement", "", "measurement `FILE` (TOML)")
	flags.StringVar(&rosterPath, "roster", "", "roster `FILE` (CSV)")
	flags.StringVar(&otherPath, "compare", "", "second measurement `FILE` to compare on the same roster")
	flags.IntVar(&keeperCount, "keepers", 6, "`NUMBER` of keepers, each of which adds noise when many relays are missing")
	flags.StringVar(&format, "format", "table", "output format: table or json")
	cobra.CheckErr(command.MarkFlagRequired("measurement"))
	cobra.CheckErr(command.MarkFlagRequired("roster"))
	return command
}

func computePlanForFile(stderr io.Writer, measurementPath string, relays *roster.Roster, rosterPath string, keeperCount int) (*plan.Plan, error) {
	m, err := measurement.Load(measurementPath)
	if err != nil {
		return nil, err
	}
	prediction, err := plan.Compute(m, relays, keeperCount)
	if err != nil {
		return nil, fmt.Errorf("%s with %s: %w", measurementPath, rosterPath, err)
	}
	if err := m.CheckCounterRange(); err != nil {
		fmt.Fprintf(stderr, "%s: warning: approve will refuse this file: %v\n", measurementPath, err)
	}
	return prediction, nil
}
