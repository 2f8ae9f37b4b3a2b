package admin

import (
	"context"
	"errors"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/difference"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

func parseTestRoster(t *testing.T, relayCount int) *roster.Roster {
	t.Helper()
	parsed, err := roster.Parse("roster.csv", []byte(configtest.FormatRoster(relayCount)))
	assert.RequireNoError(t, err)
	return parsed
}

func TestAddRelaysSkipsRepeatsAndRefusesConflicts(t *testing.T) {
	before := parseTestRoster(t, 3)
	before.Relays[0].Weight, before.Relays[1].Weight, before.Relays[2].Weight = 900, 10, 40
	additions, err := roster.ParseLines("lines", []byte(strings.ReplaceAll(configtest.FormatRoster(4), "\n", "\r\n\r\n")))
	assert.RequireNoError(t, err)
	after := before.AddRelays(append(additions, additions...))
	if len(after.Relays) != 4 || !reflect.DeepEqual(after.Relays[:3], before.Relays) || after.Relays[3].Weight != 40 {
		t.Errorf("relays are %v, expected one more with weight 40", after.Relays)
	}

	additions[3].Name = "relay-1"
	assert.ExpectError(t, WriteRoster(filepath.Join(t.TempDir(), "roster.csv"), before.AddRelays(additions)), "duplicate name")
	_, err = roster.ParseLines("lines", []byte("\n\nrelay-9,abc,alice,guard\n"))
	assert.ExpectError(t, err, "lines:3: public key")
}

func TestRosterLinesFollowTheirHeader(t *testing.T) {
	expected := parseTestRoster(t, 1).Relays[0]
	text := "Public_Key;Name;Roles;Operator\r\n;;;\r\n" + strings.Join([]string{expected.PublicKey.String(), expected.Name, expected.Roles.String(), expected.Operator}, ";")
	relays, err := roster.ParseLines("lines", []byte(text))
	if err != nil || !reflect.DeepEqual(relays, []roster.Relay{expected}) {
		t.Errorf("relays are %v with error %v, expected %v", relays, err, expected)
	}
	_, err = roster.ParseLines("lines", []byte("\nname,public_key,operator,roles,weight\n"))
	assert.ExpectError(t, err, "lines:2: added relays get the median weight")
}

// resultStub serves one round per element. Character I of an element is "+" if relay I is included; an empty
// element is an aborted round, and "invalid" a result that does not verify.
type resultStub struct {
	t      *testing.T
	rounds []string
}

func (s resultStub) ListRounds(context.Context) (entries []results.RoundEntry, err error) {
	for index, inclusions := range s.rounds {
		state := results.StatePublished
		if inclusions == "" {
			state = "aborted"
		}
		entries = append(entries, results.NewRoundEntry(protocol.Times{ID: protocol.RoundID(index)}, state, ""))
	}
	return entries, nil
}

func (s resultStub) FetchResult(_ context.Context, id protocol.RoundID) (*results.View, error) {
	if s.rounds[id] == "invalid" {
		return nil, errors.New("invalid signature")
	}
	result := &protocol.Result{Roster: parseTestRoster(s.t, len(s.rounds[id])), Proposal: &protocol.Proposal{}}
	for _, mark := range s.rounds[id] {
		inclusion := protocol.NotEnrolled
		if mark == '+' {
			inclusion = protocol.Included
		}
		result.Proposal.Inclusions = append(result.Proposal.Inclusions, inclusion)
	}
	return &results.View{Result: result}, nil
}

func TestPruneRemovesOnlyRelaysAbsentFromEveryLatestResult(t *testing.T) {
	before := parseTestRoster(t, 5)
	before.Relays[3].PublicKey = configtest.NewKey(999).Public()
	source := resultStub{t, []string{"invalid", "++++", "+-+-", "", "+----"}}
	after, err := PruneRoster(t.Context(), before, source, 2)
	assert.RequireNoError(t, err)
	if expected := slices.Delete(slices.Clone(before.Relays), 1, 2); !reflect.DeepEqual(after.Relays, expected) {
		t.Errorf("relays are %v, expected all but relay-1", after.Relays)
	}
	for roundCount, expected := range map[int]string{0: "at least 1", 4: "invalid signature", 5: "lists 4 published rounds"} {
		_, err := PruneRoster(t.Context(), before, source, roundCount)
		assert.ExpectError(t, err, expected)
	}
}

func TestRosterSummaryUsesSingularForOne(t *testing.T) {
	assert.ExpectText(t, difference.SummarizeRoster(parseTestRoster(t, 1)), "1 relay, 1 guard, 1 exit, 1 operator,")
	assert.ExpectText(t, difference.SummarizeRoster(parseTestRoster(t, 2)), "2 relays, 2 guards, 2 exits, 2 operators,")
}

func TestRemoveRelaysByNameKeyOrOperator(t *testing.T) {
	before := parseTestRoster(t, 5)
	after, err := RemoveRelays(before, []string{"Relay-0", before.Relays[2].PublicKey.String()}, []string{"Operator-4"})
	if err != nil || !reflect.DeepEqual(after.Relays, []roster.Relay{before.Relays[1], before.Relays[3]}) {
		t.Errorf("roster is %v with error %v, expected relay-1 and relay-3", after, err)
	}
	_, err = RemoveRelays(before, []string{"relay-1", "relay-7"}, []string{"alice"})
	assert.ExpectError(t, err, `no relay matches "relay-7" "alice"`)
}
