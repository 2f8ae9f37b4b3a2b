// Package installedtest changes the approvals of a node's directory for tests, without a command's checks or a network.
package installedtest

import (
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

// siblingRuntime answers every request from the files of sibling.
type siblingRuntime struct {
	now     time.Time
	sibling *control.Node
}

func (r siblingRuntime) Now() time.Time    { return r.now }
func (siblingRuntime) Sleep(time.Duration) {}

func (r siblingRuntime) CallAll(endpoints []network.Collector, request protocol.Message, _ time.Duration) (replies []control.Reply) {
	if r.sibling == nil {
		return slices.Repeat([]control.Reply{{Err: errors.New("no node is running")}}, len(endpoints))
	}
	for range endpoints {
		response := r.sibling.AnswerNetworkRequest(r.sibling.Key.Public(), new(protocol.NetworkRequest), succession.Progress{})
		if approvalRequest, isApprovalRequest := request.(*protocol.ApprovalRequest); isApprovalRequest {
			response = r.sibling.AnswerApprovalRequest(approvalRequest)
		}
		replies = append(replies, control.Reply{Message: response})
	}
	return replies
}

// membershipOverride is a directory with another membership.
type membershipOverride struct {
	installed.Directory
	membership *network.Membership
}

func (o membershipOverride) LoadMemberships() (network.Memberships, error) {
	return network.Memberships{o.membership}, nil
}

// openNode returns cfg, migrated, as node 0 of the given addresses.
func openNode(t *testing.T, cfg *config.Config, runtime siblingRuntime, addresses ...string) *control.Node {
	t.Helper()
	key, err := config.LoadKey(cfg.IdentityKey)
	assert.RequireNoError(t, errors.Join(err, migrate.ImportInstalledFiles(cfg)))
	files := membershipOverride{installed.Open(cfg), network.SignMembership(key, math.MaxUint64, addresses)}
	return &control.Node{Files: files, Runtime: runtime, Key: key, Output: io.Discard}
}

// Approve stores text as a person's approval at the time now, and returns its path.
func Approve(t *testing.T, cfg *config.Config, kind approval.Kind, text string, now time.Time) string {
	t.Helper()
	content, err := kind.Parse(string(kind), []byte(text))
	assert.RequireNoError(t, err)
	only := openNode(t, cfg, siblingRuntime{now: now}, "own")
	assert.RequireNoError(t, only.Approve(kind, content.ComputeDigest(), []byte(text), func() error { return nil }))
	return installed.Open(cfg).GetTextPath(kind, content.ComputeDigest())
}

// ApproveRosters approves, in turn, the rosters with the given numbers of relays.
func ApproveRosters(t *testing.T, cfg *config.Config, relayCounts ...int) {
	for _, relayCount := range relayCounts {
		Approve(t, cfg, approval.Roster, configtest.FormatRoster(relayCount), time.Now())
	}
}

// CopyFromSibling lets target copy from source, and reports whether that has changed its files.
func CopyFromSibling(t *testing.T, target, source *config.Config) (isChanged bool) {
	t.Helper()
	copying := openNode(t, target, siblingRuntime{sibling: openNode(t, source, siblingRuntime{}, "own")}, "own", "sibling")
	fingerprint := installed.Open(target).ComputeFingerprint()
	assert.RequireNoError(t, copying.CopyFromSiblings())
	return installed.Open(target).ComputeFingerprint() != fingerprint
}

// LoadApprovals returns the migrated record of kind.
func LoadApprovals(t *testing.T, cfg *config.Config, kind approval.Kind) control.Approvals {
	t.Helper()
	approvals, err := openNode(t, cfg, siblingRuntime{}, "own").LoadApprovals(kind)
	assert.RequireNoError(t, err)
	return approvals
}

// RecordUsage advances the node to a version that round 60 has used. text may be nil.
func RecordUsage(t *testing.T, cfg *config.Config, kind approval.Kind, version approval.Version, text []byte) {
	t.Helper()
	approvals := LoadApprovals(t, cfg, kind)
	approvals.Log = approvals.Log.Advance(approvals.InUse, version)
	approvals.InUse = version
	approvals.Round = 60
	assert.RequireNoError(t, installed.Open(cfg).SaveApprovals(kind, approvals, map[codec.Digest][]byte{version.Digest: text}))
}

// ApproveOnBase stores a roster as a command does to which the other collectors have supplied the version base.
func ApproveOnBase(t *testing.T, cfg *config.Config, text string, base approval.Version) {
	t.Helper()
	content, err := approval.Roster.Parse("roster.csv", []byte(text))
	assert.RequireNoError(t, err)
	approvals := LoadApprovals(t, cfg, approval.Roster)
	approvals.Append(approval.Entry{Digest: content.ComputeDigest()}, base)
	texts := map[codec.Digest][]byte{content.ComputeDigest(): []byte(text)}
	assert.RequireNoError(t, installed.Open(cfg).SaveApprovals(approval.Roster, approvals, texts))
}
