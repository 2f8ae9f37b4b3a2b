// Command kalcount-testnet runs test networks with synthetic traffic and faults, and checks their results.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/commandline"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/testnet"
)

func main() {
	testnet.RunChildAndExitIfRequested()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "kalcount-testnet:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "kalcount-testnet",
		Short:         "Run a test network of kalcount and check its results",
		Version:       status.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newInitCommand(), newHostCommand(), newCheckCommand())
	commandline.RefuseRepeatedFlags(root)
	return root
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
