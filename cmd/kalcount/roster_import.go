package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/roster"
)

// addListingFlags returns the listing that the command's argument and flags describe. It is filled in before the command runs.
func addListingFlags(command *cobra.Command) *admin.Listing {
	listing := &admin.Listing{Headings: roster.Headings{}}
	flags := command.Flags()
	flags.BoolVar(&listing.IsPartial, "partial", false, "the file lacks some of the network's relays: record no weight outside the roster")
	pairs := flags.StringSlice("column", nil, "read a roster's column from another heading, as `COLUMN=HEADING`; may be repeated")
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		listing.Path = arguments[0]
		for _, pair := range *pairs {
			column, heading, isPair := strings.Cut(pair, "=")
			if !isPair {
				return fmt.Errorf("--column is %q, expected COLUMN=HEADING", pair)
			}
			if previous, isSet := listing.Headings[column]; isSet && previous != heading {
				return fmt.Errorf("--column gives %s both the heading %q and %q", column, previous, heading)
			}
			listing.Headings[column] = heading
		}
		return nil
	}
	return listing
}

func newRosterImportCommand() *cobra.Command {
	var outputPath, roles string
	command := &cobra.Command{
		Use:   "import --output FILE [--roles ROLES] [--column COLUMN=HEADING]... DIRECTORY_FILE",
		Short: "Make a valid roster from a CSV listing of the network's relays",
		Long: `Write a roster from a CSV listing whose names and operators nobody has checked. Relays that share a name get the
start of their public key appended. Relays without an operator count as one operator, and an operator that is too long
is truncated: operators are merged but never split. Flags other than guard, exit and --roles, and other columns, are ignored.
A row without a public key is a relay that does not take part: the roster records the weight of those, for the network estimate.`,
		Example: "  kalcount roster import --output roster.csv --column name=nickname,operator=contact,roles=flags,weight=bandwidth relays.csv",
		Args:    cobra.ExactArgs(1),
	}
	addRequiredFlag(command, &outputPath, "output", "roster `FILE` to write")
	listing := addListingFlags(command)
	command.Flags().StringVar(&roles, "roles", "", "further flags that become `ROLES`, such as \"bridge hsdir\"")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if listing.Roles, err = roster.ParseRoleSet(roles); err != nil {
			return fmt.Errorf("--roles: %w", err)
		}
		imported, err := admin.ImportRoster(command.OutOrStdout(), *listing)
		if err != nil {
			return err
		}
		return admin.WriteRoster(outputPath, imported, arguments[0])
	}
	return command
}

func newRosterWeightsCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "weights --roster FILE [--column COLUMN=HEADING]... WEIGHTS_FILE",
		Short: "Replace a roster's weights with those of a CSV file",
		Long: `Replace every weight of a roster from a listing of the network's relays. The file has the columns public_key or name,
and weight in any unit; guard_weight and exit_weight override it for one role. A relay without a row gets the median weight.

The roster records the weight of the rows that match no relay, for the network estimate. That needs the column roles,
except for relays that were pruned from this roster.`,
		Example: "  kalcount roster weights --roster roster.csv --column weight=bandwidth bandwidth.csv",
		Args:    cobra.ExactArgs(1),
	}
	addRequiredFlag(command, &path, "roster", "roster `FILE` to change")
	listing := addListingFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return admin.EditRoster(command.OutOrStdout(), admin.RosterEdit{Path: path}, func(before *roster.Roster) (*roster.Roster, error) {
			return admin.ImportWeights(command.OutOrStdout(), before, *listing)
		})
	}
	return command
}
