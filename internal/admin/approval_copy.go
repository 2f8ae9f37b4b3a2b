package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	approvallog "github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// textFetchTimeout bounds a command's transfer of one file from a sibling that has answered.
const textFetchTimeout = time.Minute

// FetchFile sends a request to one sibling, and returns the text of its answer.
type FetchFile func(*protocol.FileRequest) ([]byte, error)

// ReadApprovalFile answers a request of CopyApprovals from the files on disk.
func ReadApprovalFile(cfg *config.Config, request *protocol.FileRequest) ([]byte, error) {
	kind := config.Kind(request.Kind)
	if !slices.Contains(config.ApprovedKinds, kind) {
		return nil, fmt.Errorf("%.40q is no kind of approval", kind)
	} else if request.IsBaseline {
		// A withdrawal must not wait for a file that this node lacks, so the answer is then empty.
		text, _ := os.ReadFile(cfg.GetBaselinePath())
		return text, nil
	}
	log, err := cfg.LoadApprovalLog(kind)
	if err != nil {
		return nil, err
	} else if request.IsInUse {
		var text bytes.Buffer
		inUse, _, err := log.LoadRosterInUse()
		if inUse != nil {
			err = inUse.WriteCSV(&text)
		}
		return text.Bytes(), err
	} else if request.Version == 0 {
		offer, err := log.GetOffer()
		return codec.Encode(offer), err
	}
	if index := slices.IndexFunc(log.Files, func(stored *config.Approval) bool { return stored.Entry.Version == request.Version }); index >= 0 {
		return log.Files[index].Text, nil
	}
	return nil, fmt.Errorf("no installed %s has the version %d", kind, request.Version)
}

// CopyApprovals merges a sibling's approvals of one kind into those of cfg. It stores them in one call of withLock, so
// that the node loads no approval without its withdrawal.
func CopyApprovals(cfg *config.Config, kind config.Kind, fetch FetchFile, withLock func(func() error) error) (isChanged bool, err error) {
	offer, err := fetchOffer(kind, fetch)
	if err != nil {
		return false, err
	}
	log, err := cfg.LoadApprovalLog(kind)
	if err != nil {
		return false, err
	}
	if err := copyRosterInUse(cfg, log, fetch, withLock); err != nil {
		return false, err
	}
	texts, baselines := map[int64][]byte{}, map[codec.Digest][]byte{}
	for _, entry := range log.ListMissingTexts(offer) {
		text, err := fetch(&protocol.FileRequest{Kind: string(kind), Version: entry.Version})
		if err == nil {
			err = checkDigest(kind, text, entry.Digest)
		}
		if err == nil && kind == config.RosterKind {
			err = fetchBaseline(cfg, fetch, text, baselines)
		}
		if texts[entry.Version] = text; err != nil {
			return false, err
		}
	}
	if confirmation, err := log.ConfirmPending(offer); err != nil {
		return false, err
	} else if len(confirmation)+len(texts) == 0 && codec.HashValue(log.Entries.Merge(offer.Entries...)) == codec.HashValue(log.Entries) {
		return false, nil
	}
	return true, withLock(func() error {
		log, err := cfg.LoadApprovalLog(kind)
		if err != nil {
			return err
		}
		var others []config.File
		if files := log.Entries.Merge(offer.Entries...).ListFiles(); len(files) > 0 {
			if record := roster.ParseFollowRecord(texts[files[len(files)-1].Latest[0].Version]); record != nil && baselines[record.Baseline] != nil {
				others = append(others, config.File{Path: cfg.GetBaselinePath(), Data: baselines[record.Baseline], IsInstalled: true})
			}
		}
		if err := log.Add(offer.Entries, texts, others...); err != nil {
			return err
		}
		// This follows the entries, which may withdraw what it confirms.
		confirmation, err := log.ConfirmPending(offer)
		return errors.Join(err, config.ReplaceFiles(confirmation...))
	})
}

func fetchOffer(kind config.Kind, fetch FetchFile) (offer config.Offer, _ error) {
	data, err := fetch(&protocol.FileRequest{Kind: string(kind)})
	if err == nil {
		err = codec.Decode(data, &offer)
	}
	return offer, err
}

// copyRosterInUse fetches the roster of the latest round if this node lacks it. Later approvals may have displaced its text.
func copyRosterInUse(cfg *config.Config, log *config.ApprovalLog, fetch FetchFile, withLock func(func() error) error) error {
	_, unknownDigest, err := log.LoadRosterInUse()
	if err != nil || unknownDigest == (codec.Digest{}) {
		return err
	}
	text, err := fetch(&protocol.FileRequest{Kind: string(config.RosterKind), IsInUse: true})
	if err != nil {
		return err
	}
	// A sibling that has none, or another, must still supply its approvals.
	if content, parseErr := roster.Parse("the roster in use", text); parseErr == nil {
		return withLock(func() error { return cfg.SupplyRosterInUse(content) })
	}
	return nil
}

func checkDigest(kind config.Kind, text []byte, expected codec.Digest) error {
	content, err := kind.Parse(string(kind), text)
	if err == nil && content.ComputeDigest() != expected {
		err = fmt.Errorf("the file has the digest %s, expected %s", content.ComputeDigest(), expected)
	}
	return err
}

// fetchBaseline adds to baselines that of the followed roster with the given text, unless this node has it. It adds nil if
// the sibling has another baseline, or none.
func fetchBaseline(cfg *config.Config, fetch FetchFile, text []byte, baselines map[codec.Digest][]byte) error {
	record := roster.ParseFollowRecord(text)
	if record == nil {
		return nil
	} else if _, isFetched := baselines[record.Baseline]; isFetched {
		return nil
	} else if _, err := cfg.LoadBaseline(record); err == nil {
		return nil
	}
	baselineText, err := fetch(&protocol.FileRequest{Kind: string(config.RosterKind), IsBaseline: true})
	if err != nil {
		return err
	}
	if baselines[record.Baseline] = nil; checkDigest(config.RosterKind, baselineText, record.Baseline) == nil {
		baselines[record.Baseline] = baselineText
	}
	return nil
}

// collectorNodes is a collector with the addresses in force.
type collectorNodes struct {
	key       identity.PrivateKey
	collector network.Collector
}

// loadSiblings returns nil for a collector that no network file lists yet.
func loadSiblings(cfg *config.Config) (*collectorNodes, error) {
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	files, networkErr := installed.Open(cfg).LoadNetwork()
	memberships, err := installed.Open(cfg).LoadMemberships()
	if err := cmp.Or(keyErr, networkErr, err); err != nil || files.Chain == nil {
		return nil, err
	}
	return &collectorNodes{key, files.Chain.ResolveCollector(key.Public(), time.Now().Unix(), memberships)}, nil
}

// callSiblings calls call for each other node of the collector, concurrently. errs is indexed like addresses.
func callSiblings(cfg *config.Config, call func(identity.PrivateKey, network.Collector) error) (addresses []string, errs []error, _ error) {
	nodes, err := loadSiblings(cfg)
	if nodes == nil || err != nil {
		return nil, nil, err
	}
	addresses = nodes.collector.ListAddresses()
	errs = make([]error, len(addresses))
	var requests sync.WaitGroup
	for slot, address := range addresses {
		if slot == cfg.NodeIndex {
			continue
		}
		requests.Go(func() { errs[slot] = call(nodes.key, nodes.collector.At(address)) })
	}
	requests.Wait()
	return addresses, errs, nil
}

func newFileFetcher(key identity.PrivateKey, sibling network.Collector) FetchFile {
	return func(request *protocol.FileRequest) ([]byte, error) {
		timeout := textFetchTimeout
		if *request == (protocol.FileRequest{Kind: request.Kind}) {
			timeout = probeTimeout
		}
		return fetchFromNode(key, sibling, request, timeout)
	}
}

// copyFromSiblings makes the next command follow those at the collector's other nodes.
func copyFromSiblings(output io.Writer, cfg *config.Config, kind config.Kind) {
	// WaitForSiblings reports a file that hides the siblings.
	addresses, errs, _ := callSiblings(cfg, func(key identity.PrivateKey, sibling network.Collector) error {
		_, err := CopyApprovals(cfg, kind, newFileFetcher(key, sibling), cfg.WithLock)
		return err
	})
	for slot, err := range errs {
		if err != nil {
			fmt.Fprintf(output, "Cannot read the approvals of node %d (%s): %v. If it has a withdrawal that this node lacks, that also withdraws this file.\n", slot, addresses[slot], err)
		}
	}
}

// WaitForSiblings is waitForCopies for this node's approvals of the kind of the file at path.
func WaitForSiblings(output io.Writer, cfg *config.Config, path string) error {
	kind := getApprovalKind(path)
	log, err := cfg.LoadApprovalLog(kind)
	if err != nil {
		return err
	}
	return waitForCopies(output, cfg, "approval", func(key identity.PrivateKey, sibling network.Collector) (bool, error) {
		offer, err := fetchOffer(kind, newFileFetcher(key, sibling))
		return !slices.ContainsFunc(log.Entries, func(entry approvallog.Entry) bool {
			return entry.Origin == approvallog.Command && !offer.Entries.Contains(entry.Version)
		}), err
	})
}
