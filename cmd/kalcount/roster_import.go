package main

import (
	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/roster"
)

func addColumnFlag(command *cobra.Command) *map[string]string {
	return command.Flags().StringToString("column", nil, "read a roster's column from another heading, as `COLUMN=HEADING`; may be repeated")
}

func newRosterImportCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "import --output FILE [--column COLUMN=HEADING]... DIRECTORY_FILE",
		Short: "Make a valid roster from a CSV listing of the network's relays",
		Long: `Write a roster from a CSV listing whose names and operators nobody has checked. Relays that share a name get the
start of their public key appended. Relays without an operator count as one operator, and an operator that is too long
is truncated: operators are merged but never split. Flags other than guard and exit, and other columns, are ignored.`,
		Example: "  kalcount roster import --output roster.csv --column name=nickname,operator=contact,roles=flags,weight=bandwidth relays.csv",
		Args:    cobra.ExactArgs(1),
	}
	addRequiredFlag(command, &outputPath, "output", "roster `FILE` to write")
	headings := addColumnFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		imported, err := admin.ImportRoster(command.OutOrStdout(), arguments[0], *headings)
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
		Long: `Replace every weight of a roster. The file has the columns weight, in any unit, and public_key or name.
A relay that it does not list gets the median weight, and a row that matches no relay is skipped; both are reported.`,
		Example: "  kalcount roster weights --roster roster.csv --column weight=bandwidth bandwidth.csv",
		Args:    cobra.ExactArgs(1),
	}
	addRequiredFlag(command, &path, "roster", "roster `FILE` to change")
	headings := addColumnFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return admin.EditRoster(command.OutOrStdout(), admin.RosterEdit{Path: path}, func(before *roster.Roster) (*roster.Roster, error) {
			return admin.ImportWeights(command.OutOrStdout(), before, arguments[0], *headings)
		})
	}
	return command
}
