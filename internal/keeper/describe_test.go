package keeper_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestKeeperChecksDescriptor(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*fixture, *protocol.Descriptor)
		cause  string
	}{
		"unchanged":              {func(*fixture, *protocol.Descriptor) {}, ""},
		"unapproved roster":      {func(_ *fixture, d *protocol.Descriptor) { d.Roster = protocoltest.NewRoster(9).ComputeDigest() }, "not approved"},
		"unapproved measurement": {func(_ *fixture, d *protocol.Descriptor) { d.Measurement.Schedule.ReportGrace += time.Second }, "not approved"},
		"halved variance":        {func(_ *fixture, d *protocol.Descriptor) { d.Noise.SliceVariances[0].Low /= 2 }, "slice variance"},
		"zero flip threshold":    {func(_ *fixture, d *protocol.Descriptor) { d.Noise.FlipThresholds[0] = 0 }, "flip threshold"},
		"slices of a larger roster": {func(f *fixture, d *protocol.Descriptor) {
			d.Noise, _ = privacy.Calibrate(f.Measurement, protocoltest.NewRoster(100))
		}, "honest_count"},
		"substituted round key": {func(_ *fixture, d *protocol.Descriptor) { d.RoundKeys[1] = d.RoundKeys[0] }, "round key"},
		"started round":         {func(f *fixture, _ *protocol.Descriptor) { f.runtime.SetTime(roundID.Time()) }, "starts in"},
		"before catch-up":       {func(f *fixture, _ *protocol.Descriptor) { f.startKeeper(f.runtime.Now()) }, "catching up"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "")
			descriptor := f.DraftDescriptor(t, roundID)
			test.change(f, &descriptor)
			nodetest.RequireRefusal(t, f.sendRequest(f.buildDescribeRequest(descriptor)), test.cause)
		})
	}
}

func TestKeeperRequiresTallySignatureOnDraft(t *testing.T) {
	f := newFixture(t, 1)
	signed := f.describeRound(roundID).Signed
	for signerIndex, cause := range []string{"", "tally's signature"} {
		draft := protocol.SignedDescriptor{Body: signed.Body, Signatures: signed.Signatures[signerIndex:][:1]}
		nodetest.RequireRefusal(t, f.sendRequest(&protocol.DescribeRequest{Draft: draft}), cause)
	}
}

func TestKeeperLimitsRoundKeys(t *testing.T) {
	f := newFixture(t, 0)
	for offset, cause := range map[protocol.RoundID]string{0: "", 180: "", 240: "within 4 rounds", -60: "within 4 rounds", 1: "multiple", 60 << 50: "within 4 rounds"} {
		nodetest.RequireRefusal(t, f.requestRoundKey(roundID+offset), cause)
	}
	nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "")
	nodetest.RequireRefusal(t, f.sendRequest(&protocol.RoundKeyRequest{Round: roundID}), "not approved")
	if count := f.countRoundKeys(); count != 2 {
		t.Errorf("keeper holds %d round keys, expected 2", count)
	}
}

func TestKeeperRefusesRetiredFiles(t *testing.T) {
	for name, approveNewer := range map[string]func(*fixture){
		"roster": func(f *fixture) {
			f.Roster = protocoltest.NewRoster(9)
			f.settings.Rosters = append(f.settings.Rosters, node.ApproveRoster(f.Roster))
		},
		"measurement": func(f *fixture) {
			newer := *f.Measurement
			newer.Schedule.EnrollWindow -= time.Second
			f.Measurement = &newer
			f.settings.Measurements = append(f.settings.Measurements, node.ApproveMeasurement(&newer))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			nodetest.RequireRefusal(t, f.requestRoundKey(roundID+60), "")
			older := f.buildDescribeRequest(f.DraftDescriptor(t, roundID+60))
			approveNewer(f)
			nodetest.RequireRefusal(t, f.sendRequest(older), "")
			f.describeRound(roundID)
			nodetest.RequireRefusal(t, f.sendRequest(older), "not approved")
			f.restartKeeper()
			nodetest.RequireRefusal(t, f.sendRequest(older), "not approved")
		})
	}
}

func TestKeeperRefusesOverlappingRound(t *testing.T) {
	for name, describe := range map[string]func(*fixture){
		"withheld descriptor": func(f *fixture) { f.signWithheldDraft(roundID) },
		"aborted round": func(f *fixture) {
			f.sendEvidence(protocol.Evidence{Round: roundID, Aborts: f.SignAborts(f.describeRound(roundID).Scope, 0b001)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			describe(f)
			shorter := *f.Measurement
			shorter.Schedule.RoundDuration /= 2
			f.Measurement = &shorter
			f.settings.Measurements = append(f.settings.Measurements, node.ApproveMeasurement(&shorter))
			f.restartKeeper()
			nodetest.RequireRefusal(t, f.requestRoundKey(roundID+30), "overlaps")
			nodetest.RequireRefusal(t, f.requestRoundKey(roundID+60), "")
		})
	}
}

func TestKeeperAuthorizesRequests(t *testing.T) {
	f := newScheduledFixture(t, 1)
	otherKeeper, relay := f.GetKeeperKey(0).Public(), nodetest.GetRelayKey(0).Public()
	for request, keeperCause := range map[protocol.Message]string{
		&protocol.RoundKeyRequest{Round: roundID, Measurement: f.round.MeasurementDigest}: "as its tally",
		f.buildDescribeRequest(f.round.Descriptor):                                        "as its tally",
		f.buildPartsRequest(f.contributions[0].Enrollment):                                "as its tally",
		buildAdvanceRequest(protocol.Evidence{Round: roundID}):                            "as its tally",
		new(protocol.SyncRequest):                                                         "",
		new(protocol.FetchRequest):                                                        "",
	} {
		nodetest.RequireRefusal(t, f.sendRequest(request), "")
		nodetest.RequireRefusal(t, f.sendFrom(otherKeeper, request), keeperCause)
		nodetest.RequireRefusal(t, f.sendFrom(relay, request), "not that of a collector")
	}
	nodetest.RequireRefusal(t, f.sendRequest(f.contributions[0].Report), "does not handle")
	if relayLimit, keeperLimit := f.keeper.GetRequestLimit(relay), f.keeper.GetRequestLimit(otherKeeper); relayLimit != 0 || keeperLimit == 0 {
		t.Errorf("request limit is %d for a relay and %d for a keeper, expected 0 for the relay only", relayLimit, keeperLimit)
	}
}

func TestWithheldDescriptorDoesNotRestoreRetiredRoster(t *testing.T) {
	f := newFixture(t, 1)
	earlier := f.BuildRound(t, roundID-60)
	assert.RequireNoError(t, f.keeper.GetLedger().Merge(&protocol.Evidence{Round: earlier.ID, Descriptor: &earlier.Signed}))
	var older [2]protocol.Descriptor
	for index, id := range []protocol.RoundID{roundID + 60, roundID + 120} {
		nodetest.RequireRefusal(t, f.requestRoundKey(id), "")
		older[index] = f.DraftDescriptor(t, id)
	}
	nodetest.RequireRefusal(t, f.sendRequest(f.buildDescribeRequest(older[0])), "")
	f.Roster = protocoltest.NewRoster(9)
	f.settings.Rosters = append(f.settings.Rosters, node.ApproveRoster(f.Roster))
	f.RosterVersion++
	f.describeRound(roundID)
	nodetest.RequireRefusal(t, f.sendRequest(f.buildDescribeRequest(older[1])), "not approved")
	withheld := f.SignDescriptor(older[0])
	f.sendEvidence(protocol.Evidence{Round: older[0].Round, Descriptor: &withheld})
	nodetest.RequireRefusal(t, f.sendRequest(f.buildDescribeRequest(older[1])), "not approved")
}

func TestKeeperSignsAChangedFileOnlyWithTheNextVersion(t *testing.T) {
	f := newScheduledFixture(t, 1)
	nodetest.RequireRefusal(t, f.requestRoundKey(roundID+60), "")
	f.settings.Rosters = append(f.settings.Rosters, node.ApproveRoster(protocoltest.NewRoster(9)))
	for expected, approved := range f.settings.Rosters {
		f.Roster = approved.Content.Roster
		for f.RosterVersion = range uint64(3) {
			cause := "does not follow"
			if f.RosterVersion == uint64(expected) {
				cause = ""
			}
			nodetest.RequireRefusal(t, f.sendRequest(f.buildDescribeRequest(f.DraftDescriptor(t, roundID+60))), cause)
		}
	}
}

// No relay could create a layer for such a descriptor.
func TestKeeperRefusesInvalidRoundKeyOfAnotherKeeper(t *testing.T) {
	f := newFixture(t, 1)
	nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "")
	descriptor := f.DraftDescriptor(t, roundID)
	descriptor.RoundKeys[2] = bytes.Repeat([]byte{0xff}, len(descriptor.RoundKeys[2]))
	nodetest.RequireRefusal(t, f.sendRequest(f.buildDescribeRequest(descriptor)), "draft of round")
}
