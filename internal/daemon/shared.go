package daemon

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// sharedFiles is the answer to a protocol.SettingsRequest.
type sharedFiles = map[string][]protocol.InstalledFile

// describeSharedFiles reads the installed files of a collector.
func describeSharedFiles(cfg *config.Config) (sharedFiles, error) {
	files := sharedFiles{}
	if cfg.Role == config.Relay {
		return files, nil
	}
	// The file is read after its revision, and so is at least as new.
	revision, revisionErr := cfg.LoadRevision(config.NetworkKind)
	chain, err := config.LoadNetwork(cfg.Network)
	if err := cmp.Or(revisionErr, err); err != nil {
		return nil, err
	}
	files[string(config.NetworkKind)] = []protocol.InstalledFile{{Version: revision, Digest: chain.GetLatest().ComputeDigest()}}
	for _, kind := range config.ApprovedKinds {
		log, err := cfg.LoadApprovalLog(kind)
		if err != nil {
			return nil, err
		}
		for _, approval := range log.Window {
			if !approval.IsVoid && approval.Err == nil {
				files[string(kind)] = append(files[string(kind)], protocol.InstalledFile{Version: approval.Version, Digest: approval.Digest, HasTimedName: approval.HasTimedName})
			}
		}
	}
	return files, nil
}

// computeFileDigest validates the text of a file, and returns its protocol.InstalledFile.Digest.
func computeFileDigest(kind config.Kind, text []byte) (digest codec.Digest, err error) {
	if kind == config.NetworkKind {
		chain, err := config.ParseNetwork(string(kind), text)
		if err != nil {
			return digest, err
		}
		return chain.GetLatest().ComputeDigest(), nil
	}
	content, err := kind.Parse(string(kind), text)
	if err != nil {
		return digest, err
	}
	return content.ComputeDigest(), nil
}

// readSharedFile returns the text of an installed file. The requester checks its digest.
func readSharedFile(cfg *config.Config, kind config.Kind, file protocol.InstalledFile) ([]byte, error) {
	switch {
	case kind == config.NetworkKind:
		return os.ReadFile(cfg.Network)
	case kind == config.RosterKind && file.Version == 0:
		return os.ReadFile(cfg.GetBaselinePath())
	case slices.Contains(config.ApprovedKinds, kind):
		log, err := cfg.LoadApprovalLog(kind)
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(log.Window, func(approval *config.Approval) bool { return approval.Version == file.Version }); index >= 0 {
			return log.Window[index].Text, nil
		}
	}
	return nil, fmt.Errorf("no installed %.40s has the version %d", kind, file.Version)
}

// listMissingApprovals returns the approvals of another node that belong in log.
func listMissingApprovals(log *config.ApprovalLog, offered []protocol.InstalledFile) []protocol.InstalledFile {
	isBehind := precedesBackup(log, offered)
	return slices.DeleteFunc(slices.Clone(offered), func(file protocol.InstalledFile) bool {
		return !log.Lacks(file.Version) || log.IsRepetition(file.Version, file.Digest) || !file.HasTimedName && isBehind
	})
}

// precedesBackup reports whether log stems from a backup of an earlier release, which has no revision, and holds the
// offered approvals of that release in their order. The backup may lack the oldest of them.
func precedesBackup(log *config.ApprovalLog, offered []protocol.InstalledFile) bool {
	var own, other []codec.Digest
	for _, approval := range log.Window {
		if !approval.HasTimedName && approval.Version >= config.MinTimedVersion {
			return false
		} else if !approval.HasTimedName {
			own = append(own, approval.Digest)
		}
	}
	for _, file := range offered {
		if !file.HasTimedName && (len(other) > 0 || slices.Contains(own, file.Digest)) {
			other = append(other, file.Digest)
		}
	}
	for _, digest := range slices.Compact(other) {
		index := slices.Index(own, digest)
		if index < 0 {
			return false
		}
		own = own[index+1:]
	}
	return len(other) > 0
}

// installNetworkFile replaces the network file, unless that has the given revision or a later one. The caller holds the lock.
func installNetworkFile(cfg *config.Config, text []byte, revision int64) error {
	installedRevision, revisionErr := cfg.LoadRevision(config.NetworkKind)
	installed, installedErr := config.LoadNetwork(cfg.Network)
	chain, err := config.ParseNetwork(string(config.NetworkKind), text)
	if err := cmp.Or(revisionErr, installedErr, err); err != nil || installedRevision >= revision {
		return err
	}
	// The other node has missed an endorsement that is final. A later revision makes it copy this node's file.
	if admin.DropsEndorsedGeneration(installed, chain) {
		if text, err = os.ReadFile(cfg.Network); err != nil {
			return err
		}
		return cfg.InstallNetworkText(text, revision+1)
	}
	if err := admin.CheckHistory(cfg, installed, chain, time.Now()); err != nil {
		return err
	}
	return cfg.InstallNetworkText(text, revision)
}

// sharedFileServer answers the requests for a collector's installed files, and passes on all others.
type sharedFileServer struct {
	node.Server
	settings *settingsWatcher
}

func (s sharedFileServer) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	if _, isNetworkRequest := request.(*protocol.NetworkRequest); isNetworkRequest && (peer == s.settings.key || s.IsCollector(peer)) {
		response := admin.DescribeInstalledNetwork(s.settings.config)
		response.Membership = s.settings.ledger.GetMembershipOf(peer)
		respond(response)
		return
	}
	if peer == s.settings.key {
		switch request := request.(type) {
		case *protocol.SettingsRequest:
			respond(&protocol.SettingsResponse{Files: *s.settings.shared.Load(), Membership: s.settings.current.Load().Membership})
			return
		case *protocol.FileRequest:
			if text, err := readSharedFile(s.settings.config, config.Kind(request.Kind), request.File); err != nil {
				respond(protocol.Refuse(protocol.Unavailable, "%v", err))
			} else {
				respond(&protocol.FileResponse{Text: text})
			}
			return
		}
	}
	s.Server.Handle(peer, request, respond)
}
