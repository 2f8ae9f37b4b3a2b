package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// checkedWriter keeps the first error of its writer.
type checkedWriter struct {
	writer io.Writer
	err    error
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.err = cmp.Or(w.err, err)
	return count, err
}

// failOnOutputError makes every subcommand of root fail if a write to its standard output has failed.
func failOnOutputError(root *cobra.Command) {
	var output checkedWriter
	root.PersistentPreRun = func(command *cobra.Command, _ []string) {
		output.writer = command.OutOrStdout()
		command.SetOut(&output)
	}
	root.PersistentPostRunE = func(*cobra.Command, []string) error {
		if output.err != nil {
			return fmt.Errorf("the command has finished, but its output is incomplete: %w", output.err)
		}
		return nil
	}
}
