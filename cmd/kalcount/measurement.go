package main

import (
	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/measurement"
)

func newMeasurementCommand() *cobra.Command {
	var geoIPPaths []string
	command := &cobra.Command{
		Use:   "measurement [--geoip FILE]...",
		Short: "Print the default measurement file, optionally by country",
		Example: `  kalcount measurement > measurement.toml
  kalcount measurement --geoip /usr/share/tor/geoip --geoip /usr/share/tor/geoip6 > measurement.toml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			text := []byte(measurement.DefaultTOML)
			if len(geoIPPaths) > 0 {
				text, err = measurement.FormatWithCountries(geoIPPaths)
			}
			if err == nil {
				_, err = command.OutOrStdout().Write(text)
			}
			return err
		},
	}
	command.Flags().StringArrayVar(&geoIPPaths, "geoip", nil, "`FILE` with lines of LOW,HIGH,CC by which to group clients and connections; may repeat")
	return command
}
