// Package commandline holds the rules that the command lines of all programs share.
package commandline

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValue is the value of a flag that holds no list.
type singleValue struct {
	pflag.Value
	isSet bool
	// placeholder is the name of the value in the help.
	placeholder string
}

// locationPlaceholders name a path or an address. An empty one stems from an unset variable, and would select the default.
var locationPlaceholders = []string{"FILE", "DIR", "HOST:PORT"}

// Set refuses text if it is an empty location, or changes a value that the command line has already set.
func (v *singleValue) Set(text string) error {
	if text == "" && slices.Contains(locationPlaceholders, v.placeholder) {
		return fmt.Errorf("the value is empty, expected a %s", v.placeholder)
	}
	previous := v.String()
	if err := v.Value.Set(text); err != nil {
		return err
	}
	if v.isSet && v.String() != previous {
		return fmt.Errorf("the flag takes one value, and is already set to %q: run the command once for each", previous)
	}
	v.isSet = true
	return nil
}

// RefuseRepeatedFlags makes command and its subcommands refuse a second value for a flag that holds only one.
// The parser would otherwise keep the last value and drop the others.
func RefuseRepeatedFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList {
			placeholder, _ := pflag.UnquoteUsage(flag)
			flag.Value = &singleValue{Value: flag.Value, placeholder: placeholder}
		}
	})
	for _, subcommand := range command.Commands() {
		RefuseRepeatedFlags(subcommand)
	}
}
