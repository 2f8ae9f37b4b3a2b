package daemon

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// loadRevisions must precede the loading of the files, which are then at least as new as the result.
func loadRevisions(cfg *config.Config) (map[config.Kind]int64, error) {
	revisions := map[config.Kind]int64{}
	if cfg.Role == config.Relay {
		return revisions, nil
	}
	for _, kind := range config.SharedKinds {
		revision, err := cfg.LoadRevision(kind)
		if err != nil {
			return nil, err
		}
		revisions[kind] = revision
	}
	return revisions, nil
}

func describeSharedFiles(settings *node.Settings, revisions map[config.Kind]int64) *protocol.SettingsResponse {
	response := &protocol.SettingsResponse{Files: map[string]protocol.InstalledFiles{}, Membership: settings.Membership}
	for kind, digests := range map[config.Kind][]codec.Digest{
		config.NetworkKind:     {settings.Chain.GetLatest().ComputeDigest()},
		config.MeasurementKind: node.ListDigests(settings.Measurements),
		config.RosterKind:      node.ListDigests(settings.Rosters),
	} {
		response.Files[string(kind)] = protocol.InstalledFiles{Revision: revisions[kind], Digests: digests}
	}
	return response
}

// computeFileDigest validates the text of a file, and returns its element of protocol.InstalledFiles.Digests.
func computeFileDigest(kind config.Kind, text []byte) (digest codec.Digest, err error) {
	var content interface{ ComputeDigest() codec.Digest }
	switch kind {
	case config.MeasurementKind:
		content, err = measurement.Parse(string(kind), text)
	case config.RosterKind:
		content, err = roster.Parse(string(kind), text)
	default:
		chain, err := config.ParseNetwork(string(kind), text)
		if err != nil {
			return digest, err
		}
		content = chain.GetLatest()
	}
	if err != nil {
		return digest, err
	}
	return content.ComputeDigest(), nil
}

// readSharedFile returns the text of the installed file with the given kind and digest.
func readSharedFile(cfg *config.Config, kind config.Kind, digest codec.Digest) (text []byte, err error) {
	paths := []string{cfg.Network}
	if kind != config.NetworkKind {
		if paths, err = cfg.ListApproved(kind); err != nil {
			return nil, err
		}
	}
	if kind == config.RosterKind {
		paths = slices.Insert(paths, 0, cfg.GetBaselinePath())
	}
	for _, path := range slices.Backward(paths) {
		if text, err = os.ReadFile(path); err != nil {
			return nil, err
		}
		if actual, err := computeFileDigest(kind, text); err == nil && actual == digest {
			return text, nil
		}
	}
	return nil, fmt.Errorf("no installed %s has the digest %s", kind, digest)
}

// listMissingApprovals returns the approvals that own must add to have those of other, in the same order and with the
// same latest one.
func listMissingApprovals(own, other []codec.Digest) []codec.Digest {
	for index, digest := range other {
		ownIndex := slices.Index(own, digest)
		if ownIndex < 0 || index == len(other)-1 && ownIndex < len(own)-1 {
			return other[index:]
		}
		own = own[ownIndex+1:]
	}
	return nil
}

// installSharedFile adds an approval, or replaces the network file.
func installSharedFile(cfg *config.Config, kind config.Kind, text []byte) error {
	if kind != config.NetworkKind {
		_, err := cfg.AddApproved(kind, text)
		return err
	}
	installed, err := config.LoadNetwork(cfg.Network)
	if err != nil {
		return err
	}
	chain, err := config.ParseNetwork(string(kind), text)
	if err == nil {
		err = config.CheckHistory(installed, chain, time.Now())
	}
	if err != nil {
		return err
	}
	return config.ReplaceFile(cfg.Network, text)
}

// sharedFileServer answers the requests for installed files of the collector's own nodes, and passes on all others.
type sharedFileServer struct {
	node.Server
	settings *settingsWatcher
}

func (s sharedFileServer) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	if peer == s.settings.key {
		switch request := request.(type) {
		case *protocol.SettingsRequest:
			respond(s.settings.shared.Load())
			return
		case *protocol.FileRequest:
			if text, err := readSharedFile(s.settings.config, config.Kind(request.Kind), request.Digest); err != nil {
				respond(protocol.Refuse(protocol.Unavailable, "%v", err))
			} else {
				respond(&protocol.FileResponse{Text: text})
			}
			return
		}
	}
	s.Server.Handle(peer, request, respond)
}
