package admin

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/transport"
)

const (
	// probeTimeout bounds the wait for one answer of a node, and for the end of a command at that node.
	probeTimeout       = 3 * time.Second
	probeRetryInterval = 100 * time.Millisecond
)

// DescribeInstalledNetwork answers a protocol.NetworkRequest, except for what the ledger knows, from the files on disk. It holds
// the read lock, so of two commands that hold their own lock while they ask each other's node, one sees the other.
func DescribeInstalledNetwork(cfg *config.Config) *protocol.NetworkResponse {
	response := &protocol.NetworkResponse{Slot: cfg.NodeIndex}
	err := cfg.TryWithReadLock(func() error {
		chain, chainErr := config.LoadNetwork(cfg.Network)
		revision, revisionErr := cfg.LoadNetworkRevision()
		if err := errors.Join(chainErr, revisionErr); err != nil {
			return err
		}
		response.Revision, response.IsEndorsed = revision, len(listMissingEndorsers(chain)) == 0
		for _, generation := range chain {
			response.Generations = append(response.Generations, generation.ComputeDigest())
		}
		return nil
	})
	response.IsBusy = err != nil
	return response
}

// callNode sends a protocol.NetworkRequest. Tests replace it.
var callNode = func(key identity.PrivateKey, endpoint network.Collector) (*protocol.NetworkResponse, error) {
	return callAndWait[protocol.NetworkResponse](key, endpoint, &protocol.NetworkRequest{}, probeTimeout)
}

// fetchFromNode returns the text of a protocol.FileResponse. Tests replace it.
var fetchFromNode = func(key identity.PrivateKey, endpoint network.Collector, request *protocol.FileRequest, timeout time.Duration) ([]byte, error) {
	response, err := callAndWait[protocol.FileResponse](key, endpoint, request, timeout)
	if err != nil {
		return nil, err
	}
	return response.Text, nil
}

func callAndWait[Response any](key identity.PrivateKey, endpoint network.Collector, request protocol.Message, timeout time.Duration) (response *Response, err error) {
	client := transport.NewClient(key, nil)
	defer client.Close()
	errs := make(chan error, 1)
	client.Call(endpoint, request, timeout, func(message protocol.Message, err error) {
		if refusal, isRefusal := message.(*protocol.Refusal); isRefusal && err == nil {
			err = refusal
		} else if response, _ = any(message).(*Response); response == nil && err == nil {
			err = fmt.Errorf("the answer is %v", message)
		}
		errs <- err
	})
	err = <-errs
	return response, err
}

// nodeAnswer has a response unless err is set.
type nodeAnswer struct {
	*protocol.NetworkResponse
	node network.Collector
	err  error
}

func (a nodeAnswer) hasGeneration(generation *network.Generation) bool {
	return a.err == nil && slices.Contains(a.Generations, generation.ComputeDigest())
}

// hasFullyEndorsed reports whether generation is the node's latest, and has every endorsement there.
func (a nodeAnswer) hasFullyEndorsed(generation *network.Generation) bool {
	return a.hasGeneration(generation) && a.IsEndorsed && a.Generations[len(a.Generations)-1] == generation.ComputeDigest()
}

func (a nodeAnswer) hasRoundOf(generation *network.Generation) bool {
	return a.hasGeneration(generation) && int64(a.LatestRound) >= generation.Start
}

// askNodes asks all endpoints at once. With waitsIfBusy, it repeats a request for up to probeTimeout.
func askNodes(key identity.PrivateKey, endpoints []network.Collector, waitsIfBusy bool) []nodeAnswer {
	answers := make([]nodeAnswer, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			for start := time.Now(); ; time.Sleep(probeRetryInterval) {
				response, err := callNode(key, endpoint)
				if answers[index] = (nodeAnswer{response, endpoint, err}); err != nil || !response.IsBusy || !waitsIfBusy || time.Since(start) > probeTimeout {
					return
				}
			}
		})
	}
	requests.Wait()
	return answers
}

// askCollectors asks every node of collectors.
func askCollectors(key identity.PrivateKey, memberships map[identity.PublicKey]*network.Membership, collectors []network.Collector) []nodeAnswer {
	var endpoints []network.Collector
	for _, collector := range collectors {
		for _, address := range collector.WithMembership(memberships[collector.PublicKey]).ListAddresses() {
			endpoints = append(endpoints, collector.At(address))
		}
	}
	return askNodes(key, endpoints, true)
}

// loadStoredMemberships returns the records that the node has learned from others, whether it is running or not.
func loadStoredMemberships(cfg *config.Config) (map[identity.PublicKey]*network.Membership, error) {
	data, err := os.ReadFile(filepath.Join(cfg.StateDirectory, ledger.MembershipsName))
	if err == nil {
		data, err = storage.ParseRecord(data)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ledger.DecodeMemberships(data)
}

// listStoredRounds returns the paths, in a directory of the ledger, of the rounds that start at or after a Unix time.
func listStoredRounds(cfg *config.Config, directory string, start int64) (paths []string, err error) {
	entries, err := os.ReadDir(filepath.Join(cfg.StateDirectory, directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if id, err := protocol.ParseRoundID(entry.Name()); err == nil && int64(id) >= start {
			paths = append(paths, filepath.Join(cfg.StateDirectory, directory, entry.Name()))
		}
	}
	return paths, nil
}

func hasStoredRound(cfg *config.Config, directory string, start int64) (bool, error) {
	paths, err := listStoredRounds(cfg, directory, start)
	return len(paths) > 0, err
}

// hasRoundOfLatestGeneration disregards the rounds that the previous generation has described. One may have been under way
// while a command checked and installed the latest.
func hasRoundOfLatestGeneration(cfg *config.Config, chain network.Chain) (bool, error) {
	paths, err := listStoredRounds(cfg, ledger.RecordDirectory, chain.GetLatest().Start)
	return slices.ContainsFunc(paths, func(path string) bool {
		data, err := os.ReadFile(path)
		if err == nil {
			data, err = storage.ParseRecord(data)
		}
		return err != nil || !ledger.IsRecordOfChain(data, chain[:len(chain)-1])
	}), err
}
