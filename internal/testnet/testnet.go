// Package testnet connects the parts of the test network: the supervisor, the processes that it starts, and the
// oracle.
package testnet

import (
	"fmt"
	"os"

	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/nodehost"
	"github.com/kalvane/kalcount/internal/testnet/sourcehost"
	"github.com/kalvane/kalcount/internal/worker"
)

// RunChildAndExitIfRequested does not return in a process that the supervisor or a node has started. Call it first in main.
func RunChildAndExitIfRequested() {
	worker.RunAndExitIfRequested(nodehost.DeriveNoiseSeed, keystore.ServeRoundKey)
	var err error
	switch {
	case os.Getenv(control.NodeVariable) != "":
		err = nodehost.Run()
	case os.Getenv(control.SourceVariable) != "":
		err = sourcehost.Run()
	default:
		return
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}
