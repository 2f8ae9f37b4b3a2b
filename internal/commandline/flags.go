// Package commandline holds the rules that the command lines of all programs share.
package commandline

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValue is the value of a flag that holds no list.
type singleValue struct {
	pflag.Value
	isSet bool
}

// Set refuses text if it changes a value that the command line has already set.
func (v *singleValue) Set(text string) error {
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
			flag.Value = &singleValue{Value: flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		RefuseRepeatedFlags(subcommand)
	}
}
