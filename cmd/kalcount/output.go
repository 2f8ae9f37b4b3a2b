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

// executeCommand runs root, and fails if a write to its standard output has failed. Cobra runs no hook around --help.
func executeCommand(root *cobra.Command) error {
	output := checkedWriter{writer: root.OutOrStdout()}
	root.SetOut(&output)
	err := root.Execute()
	if err != nil || output.err == nil {
		return err
	}
	return fmt.Errorf("the command has finished, but its output is incomplete: %w", output.err)
}
