package results

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// verifyDisputedResult returns the verified view of a result that excludes relay 9, or the verifier's error.
func verifyDisputedResult(t *testing.T, version int, disputed ...int) (*View, error) {
	builder := protocoltest.NewBuilder("test", 2, 10)
	descriptor := builder.BuildRound(t, 86400).Descriptor
	descriptor.Version = version
	round := builder.SignDescriptorOfRound(t, descriptor)
	signed := builder.SignResult(round, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{9: protocol.NoReport}})
	signed.Proposal.Disputed = disputed
	builder.SignParts(round, signed)
	assembled, err := round.AssembleResult(signed.Roster, signed.Proposal, signed.Votes, signed.Releases)
	assert.RequireNoError(t, err)
	round, result, err := protocol.VerifyResult(builder.Generations, assembled.Encode())
	if err != nil {
		return nil, err
	}
	view := NewView(round, &result.Totals)
	view.Result = result
	return view, nil
}

func TestEveryOutputMarksADisputedRelay(t *testing.T) {
	view, err := verifyDisputedResult(t, protocol.FormatVersion, 3)
	assert.RequireNoError(t, err)
	name := view.Result.Roster.Relays[3].Name
	for format, text := range map[Format]string{FormatCSV: ",published,disputed,", FormatJSON: `"disputed":["` + name + `"]`} {
		var output bytes.Buffer
		assert.RequireNoError(t, view.Write(&output, format, true))
		assert.ExpectText(t, output.String(), text)
	}
	assert.ExpectText(t, string(NewView(view.Round, view.Totals).appendRows(nil, tableEncoder{})), "disputed: may lack events")
	assert.ExpectText(t, view.FormatRound(), "Disputed: "+name+".")
	assert.ExpectText(t, NewView(view.Round, view.Totals).FormatRound(), "Disputed: 1 of the included relays.")
}

func TestOnlyIncludedRelaysOfTheCurrentFormatCanBeDisputed(t *testing.T) {
	for _, disputed := range [][]int{{-1}, {9}, {10}, {3, 3}, {4, 3}} {
		if _, err := verifyDisputedResult(t, protocol.FormatVersion, disputed...); err == nil {
			t.Errorf("a result that disputes %v verifies", disputed)
		}
	}
	if _, err := verifyDisputedResult(t, 2, 3); err == nil {
		t.Error("a result of version 2 with a disputed relay verifies")
	}
}
