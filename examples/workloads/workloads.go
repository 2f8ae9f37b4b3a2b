// Package workloads holds the example workloads of kalcount-testnet.
package workloads

import _ "embed" // For go:embed.

// Demo is the workload that runs when no other is given.
//
//go:embed demo.toml
var Demo []byte
