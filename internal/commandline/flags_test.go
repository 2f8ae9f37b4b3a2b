package commandline

import (
	"testing"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestOnlyALocationMayNotBeEmpty(t *testing.T) {
	command := new(cobra.Command)
	command.Flags().String("network", "", "network `FILE`")
	command.Flags().String("roles", "", "further `ROLES`")
	RefuseRepeatedFlags(command)
	assert.RequireNoError(t, command.ParseFlags([]string{"--roles", ""}))
	assert.ExpectError(t, command.ParseFlags([]string{"--network", ""}), "the value is empty, expected a FILE")
}
