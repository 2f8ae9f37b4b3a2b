package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
)

func newRosterSignCommand() *cobra.Command {
	var path, keyPath, networkPath, outputPath string
	command := &cobra.Command{
		Use:   "sign --roster FILE --key FILE [--network FILE] --output FILE",
		Short: "Sign a roster for the collectors that follow the maintainers",
		Long: `Write the roster with a first line that holds the present time and a signature. Publish the file unchanged at the
source that collectors name under [follow_roster]. The others can pass it to kalcount approve.`,
		Example: `  kalcount keygen --output maintainers.key
  kalcount roster sign --roster roster.csv --key maintainers.key --network network.toml --output signed-roster.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return admin.SignRoster(command.OutOrStdout(), path, keyPath, networkPath, outputPath, time.Now())
		},
	}
	addRequiredFlag(command, &path, "roster", "roster `FILE` to sign")
	addRequiredFlag(command, &keyPath, "key", "the maintainers' key `FILE`, from kalcount keygen")
	command.Flags().StringVar(&networkPath, "network", "", "network `FILE` whose collectors alone may follow the roster")
	addRequiredFlag(command, &outputPath, "output", "signed `FILE` to write")
	return command
}
