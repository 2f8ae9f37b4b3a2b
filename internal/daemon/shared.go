package daemon

import (
	"cmp"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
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

// sharedFileServer answers the requests for a collector's installed files, and passes on all others.
type sharedFileServer struct {
	node.Server
	settings   *settingsWatcher
	replicator *control.Replicator
}

func (s sharedFileServer) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	if response := s.replicator.Answer(peer, request); response != nil {
		respond(response)
		return
	}
	if peer == s.settings.key {
		switch request := request.(type) {
		case *protocol.SettingsRequest:
			respond(&protocol.SettingsResponse{Files: *s.settings.shared.Load()})
			return
		case *protocol.FileRequest:
			if text, err := admin.ReadApprovalFile(s.settings.config, request); err != nil {
				respond(protocol.Refuse(protocol.Unavailable, "%v", err))
			} else {
				respond(&protocol.FileResponse{Text: text})
			}
			return
		}
	}
	s.Server.Handle(peer, request, respond)
}
