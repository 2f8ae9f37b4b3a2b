package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/plan"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

type planOptions struct {
	measurementPath, otherPath, rosterPath, format string
	relayCount, keeperCount                        int
	roleCounts                                     map[string]int
}

func newPlanCommand() *cobra.Command {
	var options planOptions
	command := &cobra.Command{
		Use:   "plan [--measurement FILE] (--roster FILE | --relays NUMBER)",
		Short: "Predict the noise, error and privacy loss of a measurement",
		Long: `Predict each statistic's error from dropouts and from noise, say which dominates, suggest budget weights,
and state the privacy loss over 30 and 365 days. A roster that is too small to publish is refused.`,
		Example: `  kalcount plan --measurement measurement.toml --roster roster.csv
  kalcount plan --measurement measurement.toml --relays 6500 --role guard=3400,exit=1500
  kalcount plan --measurement measurement.toml --roster roster.csv --compare proposed.toml
  kalcount plan --measurement measurement.toml --roster roster.csv --format json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.writePlan(command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.measurementPath, "measurement", "", "measurement `FILE` (TOML; default: the shipped one)")
	flags.StringVar(&options.rosterPath, "roster", "", "roster `FILE` (CSV)")
	flags.IntVar(&options.relayCount, "relays", 0, "`NUMBER` of relays of different operators, in place of a roster")
	flags.StringToIntVar(&options.roleCounts, "role", nil, "`ROLE=NUMBER` of those relays that have a role, instead of all")
	flags.StringVar(&options.otherPath, "compare", "", "second measurement `FILE` to compare on the same roster")
	flags.IntVar(&options.keeperCount, "keepers", 6, "`NUMBER` of keepers, each of which adds noise when many relays are missing")
	flags.StringVar(&options.format, "format", "table", "output format: table or json")
	command.MarkFlagsOneRequired("roster", "relays")
	command.MarkFlagsMutuallyExclusive("roster", "relays")
	command.MarkFlagsMutuallyExclusive("roster", "role")
	return command
}

func (o *planOptions) writePlan(stdout, stderr io.Writer) error {
	if o.format != "table" && o.format != "json" {
		return fmt.Errorf("--format is %q, expected table or json", o.format)
	}
	if o.keeperCount < network.MinKeeperCount || o.keeperCount > network.MaxKeeperCount {
		return fmt.Errorf("--keepers is %d, expected %d to %d", o.keeperCount, network.MinKeeperCount, network.MaxKeeperCount)
	}
	prediction, err := o.computePlan(stderr, o.measurementPath)
	if err != nil {
		return err
	}
	if o.otherPath != "" {
		other, err := o.computePlan(stderr, o.otherPath)
		if err != nil {
			return err
		}
		prediction.AddComparison(other)
	}
	if o.format == "table" {
		return prediction.WriteTable(stdout)
	}
	encoder := json.NewEncoder(stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(prediction)
}

// computePlan takes the shipped measurement if path is empty.
func (o *planOptions) computePlan(stderr io.Writer, path string) (_ *plan.Plan, err error) {
	m := measurement.NewDefault()
	if path != "" {
		if m, err = measurement.Load(path); err != nil {
			return nil, err
		}
	}
	var relays *roster.Roster
	if o.rosterPath != "" {
		relays, err = roster.Load(o.rosterPath)
	} else {
		relays, err = plan.BuildRoster(o.relayCount, m.ListSegmentRoles(), o.roleCounts)
	}
	if err != nil {
		return nil, err
	}
	prediction, err := plan.Compute(m, relays, o.keeperCount)
	if err != nil {
		return nil, fmt.Errorf("%s with %s: %w", cmp.Or(path, "the shipped measurement"), cmp.Or(o.rosterPath, "--relays"), err)
	}
	if err := m.CheckCounterRange(); err != nil {
		fmt.Fprintf(stderr, "%s: warning: approve will refuse this file: %v\n", path, err)
	}
	if err := privacy.CheckOverlappingRoles(m, relays); err != nil {
		fmt.Fprintf(stderr, "%s: warning: %v\n", path, err)
	}
	return prediction, nil
}
