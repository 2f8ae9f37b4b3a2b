package tally_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func buildMeasurementWithTable(t *testing.T) *measurement.Measurement {
	var items strings.Builder
	for index := range 15_000 {
		fmt.Fprintf(&items, `"10.%d.%d.0/25", `, index/256, index%256)
	}
	m, err := measurement.Parse("m.toml", []byte("privacy = {epsilon = 1, delta = 1e-9}\n"+
		"statistic = [{name = 'n', event = 'e', user_bound = 1, group_by = 'a', match = 'cidr', classes.listed = ["+items.String()+"]}]"))
	assert.RequireNoError(t, err)
	return m
}

func TestTallyServesTheTableOfADescribedRoundAfterItsApprovalHasEnded(t *testing.T) {
	m := buildMeasurementWithTable(t)
	table := m.Statistics[0].Table
	f := newFixture(t)
	f.Measurement.Statistics[0] = m.Statistics[0]
	f.settings.Measurements = f.BuildSettings().Measurements
	fetchTable := func() {
		var data []byte
		for len(data) < table.Size {
			request := &protocol.TableRequest{Digest: table.Digest, Offset: uint32(len(data))}
			data = append(data, nodetest.RequireAnswer[protocol.TableResponse](t, f.sendFromRelay(0, request)).Data...)
		}
		_, err := table.Decode(data)
		assert.RequireNoError(t, err)
	}
	f.runUntilIdle()
	fetchTable()
	f.settings.Measurements = nodetest.NewSeededPeers(t).BuildSettings().Measurements
	f.restartTally()
	fetchTable()
	f.requireRefusalCode(f.sendFromRelay(0, &protocol.TableRequest{Digest: table.Digest, Offset: uint32(table.Size)}), protocol.Unavailable)
	f.requireRefusalCode(f.sendFromRelay(0, new(protocol.TableRequest)), protocol.Unavailable)
	f.requireRefusalCode(f.sendFrom(identity.PublicKey{1}, &protocol.TableRequest{Digest: table.Digest}), protocol.Rejected)
}

func TestTallyServesATableThatItHasFetchedForAnOpenRound(t *testing.T) {
	m := buildMeasurementWithTable(t)
	f := newFixture(t)
	f.settings.OpenRoundMeasurements = []*measurement.Measurement{m}
	f.runUntilIdle()
	table := m.Statistics[0].Table
	if data := nodetest.RequireAnswer[protocol.TableResponse](t, f.sendFromRelay(0, &protocol.TableRequest{Digest: table.Digest})).Data; len(data) == 0 {
		t.Error("the first chunk of the table is empty")
	}
}
