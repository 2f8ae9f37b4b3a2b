package daemon

import (
	"cmp"
	"os"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// sharedFiles is the answer to a protocol.SettingsRequest.
type sharedFiles = map[string]protocol.InstalledFile

// describeSharedFiles reads the installed files of a collector.
func describeSharedFiles(cfg *config.Config) (sharedFiles, error) {
	files := sharedFiles{}
	if cfg.Role == config.Relay {
		return files, nil
	}
	// The file is read after its revision, and so is at least as new.
	revision, revisionErr := cfg.LoadNetworkRevision()
	chain, err := config.LoadNetwork(cfg.Network)
	if err := cmp.Or(revisionErr, err); err != nil {
		return nil, err
	}
	files[string(config.NetworkKind)] = protocol.InstalledFile{Revision: revision, Digest: chain.GetLatest().ComputeDigest()}
	for _, kind := range config.ApprovedKinds {
		log, err := cfg.LoadApprovalLog(kind)
		if err != nil {
			return nil, err
		}
		offer, offerErr := log.GetOffer()
		inUse, pending, err := log.ListInForce()
		if err := cmp.Or(offerErr, err); err != nil {
			return nil, err
		} else if latest := log.GetLatest(); latest != nil {
			files[string(kind)] = protocol.InstalledFile{Digest: latest.Digest, Offer: codec.HashValue(offer), InUse: inUse, Pending: pending}
		}
	}
	return files, nil
}

// readSharedFile answers a sibling's request. The sibling checks the digest.
func readSharedFile(cfg *config.Config, request *protocol.FileRequest) ([]byte, error) {
	if config.Kind(request.Kind) == config.NetworkKind {
		return os.ReadFile(cfg.Network)
	}
	return admin.ReadApprovalFile(cfg, request)
}

// sharedFileServer answers the requests for a collector's installed files, and passes on all others.
type sharedFileServer struct {
	node.Server
	settings *settingsWatcher
}

func (s sharedFileServer) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	if _, isNetworkRequest := request.(*protocol.NetworkRequest); isNetworkRequest && (peer == s.settings.key || s.IsCollector(peer)) {
		response := admin.DescribeInstalledNetwork(s.settings.config)
		response.Membership, response.LatestRound = s.settings.ledger.GetMembershipOf(peer), s.settings.ledger.GetLatestID()
		respond(response)
		return
	}
	if peer == s.settings.key {
		switch request := request.(type) {
		case *protocol.SettingsRequest:
			respond(&protocol.SettingsResponse{Files: *s.settings.shared.Load(), Membership: s.settings.current.Load().Membership})
			return
		case *protocol.FileRequest:
			if text, err := readSharedFile(s.settings.config, request); err != nil {
				respond(protocol.Refuse(protocol.Unavailable, "%v", err))
			} else {
				respond(&protocol.FileResponse{Text: text})
			}
			return
		}
	}
	s.Server.Handle(peer, request, respond)
}
