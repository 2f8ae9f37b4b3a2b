package web

import (
	"net/url"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// relayOutcome words one protocol.Inclusion for a relay's operator.
type relayOutcome struct{ Summary, Explanation string }

var relayOutcomes = map[protocol.Inclusion]relayOutcome{
	protocol.Included: {"included", "Its counts are in the totals."},
	protocol.NotEnrolled: {"did not enroll", "It was not running, had no event source, or could not reach the collectors " +
		"in time to share its masks."},
	protocol.NoReport: {"sent no report by the deadline", "It enrolled, but then crashed, could not reach the tally, " +
		"or withheld its report because its event source or its clock did not cover the whole round."},
	protocol.InvalidReport: {"sent an invalid report", "Its report did not match its enrollment or failed its checksum, " +
		"which points to a faulty disk, memory or program."},
	protocol.Conflicted: {"had a conflict", "Two runs with its key took part in the round: a copy on another machine, " +
		"a restored backup or snapshot, or a restart after a crash. Stop any copy."},
	protocol.Blocked: {"was blocked", "The tally's operator refuses its reports, usually because an audit has named it " +
		"as the cause of a wrong total."},
}

var disputedOutcome = relayOutcome{"included, but disputed", "A second run with its key had a source in the round, " +
	"so the totals may lack that run's events. Stop any copy."}

// relayRow is a relay of a published round.
type relayRow struct {
	*roster.Relay
	Inclusion  protocol.Inclusion
	IsDisputed bool
	round      protocol.RoundID
	// rank orders the matches of a search.
	rank int
}

func newRelayRow(view *results.View, index int) relayRow {
	result := view.Result
	_, isFlagged := slices.BinarySearch(result.Proposal.Disputed, index)
	_, isLate := slices.BinarySearch(view.LateDisputes, index)
	return relayRow{
		Relay: &result.Roster.Relays[index], Inclusion: result.Proposal.Inclusions[index], IsDisputed: isFlagged || isLate, round: view.Round.ID,
	}
}

// IsIncluded reports whether the relay's counts are in the totals.
func (r relayRow) IsIncluded() bool { return r.Inclusion == protocol.Included }

// GetOutcome returns the relay's outcome in words.
func (r relayRow) GetOutcome() relayOutcome {
	if r.IsDisputed {
		return disputedOutcome
	}
	return relayOutcomes[r.Inclusion]
}

// BuildLink returns the URL of the relay's history. It names the relay by key and round, because names change hands.
func (r relayRow) BuildLink() string {
	return "/relays?" + url.Values{"search": {r.PublicKey.String()}, "round": {r.round.String()}}.Encode()
}

// The ranks of a match, best first. All but the first ignore letter case.
const (
	rankIdentity = iota
	rankName
	rankOperator
	rankPart
	rankNone
)

// rankRelay compares search, whose lower case is lowerSearch, with relay. key is search as a public key, or zero.
func rankRelay(relay *roster.Relay, search, lowerSearch string, key identity.PublicKey) int {
	name, operator := strings.ToLower(relay.Name), strings.ToLower(relay.Operator)
	switch {
	case relay.Name == search || relay.PublicKey == key:
		return rankIdentity
	case name == lowerSearch:
		return rankName
	case operator == lowerSearch:
		return rankOperator
	case strings.Contains(name, lowerSearch) || strings.Contains(operator, lowerSearch):
		return rankPart
	}
	return rankNone
}

// listRelays returns the relays that match search, by rank and then with the excluded first.
func listRelays(view *results.View, search string) (rows []relayRow, includedCount int) {
	lowerSearch := strings.ToLower(search)
	key, _ := identity.ParsePublicKey(search) // No relay has the zero key.
	var groups [2 * rankNone][]relayRow
	for index := range view.Result.Proposal.Inclusions {
		row := newRelayRow(view, index)
		row.rank = rankRelay(row.Relay, search, lowerSearch, key)
		if row.rank == rankNone {
			continue
		}
		groupIndex := 2 * row.rank
		if row.IsIncluded() {
			groupIndex, includedCount = groupIndex+1, includedCount+1
		}
		groups[groupIndex] = append(groups[groupIndex], row)
	}
	return slices.Concat(groups[:]...), includedCount
}

type searchForm struct{ Action, Search string }

type relayListPage struct {
	page
	Form searchForm
	// Entry is the round of Rows. It is nil if no round is published.
	Entry                        *results.RoundEntry
	IncludedCount, ExcludedCount int
	Rows                         []relayRow
	Pager                        pager
	// Window is set for a search of all rounds, and History if that names one relay.
	Window  *window
	History *relayHistory
}

func (p *pageRequest) newRelayListPage() *relayListPage {
	return &relayListPage{page: p.newPage("Relays", "/relays"), Form: searchForm{p.url.Path, strings.TrimSpace(p.query.Get("search"))}}
}

func (p *pageRequest) addRelayRows(data *relayListPage, id protocol.RoundID) error {
	view, err := p.loadResultWithDisputes(id)
	if err != nil {
		return err
	}
	rows, includedCount := listRelays(view, data.Form.Search)
	data.Entry = &newPublished(view).Entry
	data.IncludedCount = includedCount
	data.ExcludedCount = len(rows) - includedCount
	data.Rows, data.Pager = selectPage(p, rows)
	return nil
}

func (p *pageRequest) buildRelayListOfRound() (any, error) {
	id, err := parseRoundID(p.roundID)
	if err != nil {
		return nil, err
	}
	data := p.newRelayListPage()
	if err := p.addRelayRows(data, id); err != nil {
		return nil, err
	}
	data.Title = "Relays of " + formatPeriod(*data.Entry)
	return data, nil
}

// buildRelaySearch lists the matches in the latest published round, after the history of an exact match.
func (p *pageRequest) buildRelaySearch() (any, error) {
	data := p.newRelayListPage()
	latest, err := p.loadLatestSummary(p.now)
	if err != nil || latest == nil {
		return data, err
	}
	if err := p.addRelayRows(data, latest.Round.ID); err != nil || data.Form.Search == "" {
		return data, err
	}
	var onlyMatch *relayRow
	if data.IncludedCount+data.ExcludedCount == 1 {
		onlyMatch = &data.Rows[0]
	}
	return data, p.addRelayHistory(data, onlyMatch, latest.Totals.RelayCount)
}
