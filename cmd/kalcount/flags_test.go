package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestRepeatedFlagIsRefusedBeforeTheCommandRuns(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, expected := range map[string]string{
		"network install --config a --config b next.toml":                    `"--config" flag: the flag takes one value`,
		"network install --config a --config=a next.toml":                    "no such file",
		"roster weights --roster r --column weight=a --column weight=b file": `both the heading "a" and "b"`,
		"roster weights --roster r --column weight file":                     "expected COLUMN=HEADING",
	} {
		_, err := runCommandLine(t, line, "")
		assert.ExpectError(t, err, expected)
	}
}

func TestEveryFlagKeepsOrRefusesASecondValue(t *testing.T) {
	commands := []*cobra.Command{newRootCommand()}
	for index := 0; index < len(commands); index++ {
		command := commands[index]
		commands = append(commands, command.Commands()...)
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			unit := map[string]string{"duration": "s"}[flag.Value.Type()]
			if flag.Value.Set("0"+unit) != nil || flag.Value.Set("1"+unit) != nil {
				return
			}
			if flag.Value.String() != "[0,1]" {
				t.Errorf("%s --%s is %s after the values 0 and 1, expected both or an error", command.CommandPath(), flag.Name, flag.Value)
			}
		})
	}
}
