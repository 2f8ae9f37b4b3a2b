package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// prepareDirectory creates the output directory, and removes what an earlier run has left there.
func prepareDirectory(directory string, workloadText []byte) error {
	markerPath := filepath.Join(directory, networkDirectory, workloadFile)
	if _, err := os.Stat(markerPath); err == nil {
		for _, name := range []string{networkDirectory, logDirectory, ResultDirectory, SummaryFile, RecordFile} {
			if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, name := range []string{networkDirectory, logDirectory, ResultDirectory} {
		if _, err := os.Lstat(filepath.Join(directory, name)); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s holds a %q that no run has created: choose another output directory", directory, name), err)
		}
	}
	for _, name := range []string{networkDirectory, logDirectory, ResultDirectory} {
		if err := os.Mkdir(filepath.Join(directory, name), 0o755); err != nil {
			return err
		}
	}
	return storage.ReplaceFile(markerPath, workloadText)
}

// createNetwork creates this host's processes, clients and files. Keys follow from the seed, so that hosts agree.
func (r *run) createNetwork(basePort int) (err error) {
	r.layout = &layout.Layout{
		Topology: r.plan.Network.Topology, Directory: filepath.Join(r.options.OutputDirectory, networkDirectory),
		BasePort: basePort, Hosts: r.options.Placement.Hosts, Measurement: r.plan.Measurement, Relays: r.plan.Relays,
		MaxHeldConnections: r.plan.Network.MaxHeldConnections,
		DeriveKey:          func(name string) [32]byte { return workload.DeriveSeed(r.plan.Seed, "key", name) },
	}
	nodes, relayIndexes := r.createProcesses()
	if err := checkThreadLimit(len(r.processes), len(relayIndexes)); err != nil {
		return err
	}
	r.record.Generations = r.layout.BuildGenerations()
	r.clients = map[workload.Node]*results.Client{}
	for _, node := range r.layout.ListNodes() {
		client, err := results.NewClient("http://"+r.layout.GetHTTPAddress(node), r.record.Generations)
		if err != nil {
			return err
		}
		r.clients[node] = client
	}
	if err := r.writeFiles(nodes, relayIndexes); err != nil {
		return err
	}
	return r.openJournal()
}

func (r *run) computeRunDigest() codec.Digest {
	placement := r.options.Placement
	return codec.HashValue([]any{r.plan.Text, placement.Hosts, placement.HostIndex, placement.BasePort, placement.FirstRound})
}

// writeFiles keeps the files, and the nodes' state, if an earlier process has written them for the same run on several
// machines. The digest of the run is written last, so a directory with that digest is complete.
func (r *run) writeFiles(nodes []workload.Node, relayIndexes []int) error {
	placement := r.options.Placement
	path := filepath.Join(r.layout.Directory, runDigestFile)
	digest := r.computeRunDigest()
	if stored, _ := os.ReadFile(path); placement.FirstRound != 0 && bytes.Equal(stored, digest[:]) {
		return nil
	}
	if err := prepareDirectory(r.options.OutputDirectory, r.plan.Text); err != nil {
		return err
	}
	if err := r.layout.Write(nodes, relayIndexes); err != nil {
		return err
	}
	return storage.ReplaceFile(path, digest[:])
}
