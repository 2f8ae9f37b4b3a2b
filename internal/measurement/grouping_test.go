package measurement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
)

const groupedText = `privacy = { epsilon = 0.3, delta = 1e-11 }
[[statistic]]
name = "sites"
event = "stream"
user_bound = 7
where.port = ["80", "443"]
where.address = { match = "cidr", values = ["0.0.0.0/0"] }
interval = "12h"
description = "Streams to web ports"
unit = "streams"
scale = 0.1
[[statistic.group]]
by = "host"
match = "suffix"
values = ["example.org"]
[[statistic.group]]
by = "read"
edges = [1024]
[[statistic]]
name = "sizes"
event = "circuit"
user_bound = 9
quantiles = [0.5, 0.9]
[[statistic.group]]
by = "size"
edges = [1, 2]
[[distinct]]
name = "clients"
event = "circuit"
field = "client"
epsilon = 0.5
expected_total = 2e6
expected_totals = { xa = 1_500_000, other = 0 }
group_by = "client"
match = "cidr"
classes = { xa = ["192.0.2.0/24"], xb = ["192.0.2.64/26", "2001:db8::/32"] }
[[ratio]]
name = "share"
numerator = "sizes"
denominator = "rejected_events"
`

func parseGrouped(replacements ...string) (*Measurement, error) {
	return Parse("m.toml", []byte(strings.NewReplacer(replacements...).Replace(groupedText)))
}

func TestBinNamesJoinTheLabelsOfAllDimensions(t *testing.T) {
	m, err := parseGrouped()
	assert.RequireNoError(t, err)
	names := m.Statistics[0].ListBinNames()
	expected := []string{"example.org|(-inf, 1024)|00:00:00", "example.org|(-inf, 1024)|12:00:00", "example.org|[1024, inf)|00:00:00"}
	if len(names) != 8 || m.Statistics[0].GetBinCount() != 8 || !slices.Equal(names[:3], expected) {
		t.Errorf("bins are %q, expected 8 that start with %q", names, expected)
	}
	checkRoundTrip(t, m)
}

func TestFilteredStatisticDoesNotBoundRejectedEvents(t *testing.T) {
	for eventType, expected := range map[string]uint64{"stream": assumedEventBound, "circuit": 9} {
		m, err := parseGrouped(`"stream"`, `"`+eventType+`"`)
		assert.RequireNoError(t, err)
		if bound := m.Statistics[2].UserBound; bound != expected {
			t.Errorf("with a filter on %s events, user_bound is %d, expected %d", eventType, bound, expected)
		}
	}
}

func TestEquivalentGroupingsGiveEqualDigests(t *testing.T) {
	original, err := parseGrouped()
	assert.RequireNoError(t, err)
	for _, replacements := range [][]string{
		{"[[statistic.group]]\nby = \"size\"", `group_by = "size"`},
		{`"example.org"`, `".Example.ORG."`, `"suffix"`, `"Suffix"`, "12h", "720m", "0.5, 0.9", "0.9, 0.5"},
		{`"192.0.2.0/24"`, `"192.0.2.128 - 192.0.2.255", "::ffff:192.0.2.0/122"`, `["0.0.0.0/0"]`, `"0.0.0.0/0"`},
		{"classes = { xa = [\"192.0.2.0/24\"],", "table = 'a'\n[table]\na = { xa = [\"192.0.2.0/24\"],"},
		{`"Streams to web ports"`, "'''\nStreams to\n  web ports\n'''", "user_bound = 9", "user_bound = 9\nscale = 1"},
	} {
		if m, err := parseGrouped(replacements...); err != nil || m.ComputeDigest() != original.ComputeDigest() {
			t.Errorf("%q changed the digest, error %v", replacements, err)
		}
	}
}

func TestGroupingErrorsNameLineAndKey(t *testing.T) {
	const group = "[[statistic.group]]\nby = 'a'\nedges = [1]\n"
	for _, test := range []struct{ old, new, expected string }{
		{`"80", "443"`, "", `6: statistic "sites": where.port: the list is empty`},
		{`"80", "443"`, `"80,443"`, `6: statistic "sites": where.port: write each integer`},
		{`match = "cidr", values`, `match = "cidr", value`, `7: statistic "sites": where.address: must be a list, or a table`},
		{"12h", "7h", `8: statistic "sites": interval: must be a whole number of seconds that divides round_duration`},
		{"12h", "0s", `8: statistic "sites": interval: must be`},
		{"12h", "1s", `12: statistic "sites": group: the dimensions multiply to 345600 bins`},
		{"scale = 0.1", "scale = 0", `11: statistic "sites": scale: must be a positive number`},
		{"scale = 0.1", "group_by = 'a'", `11: statistic "sites": group_by: is the short form`},
		{`"suffix"`, `"prefix"`, `14: statistic "sites": group 1: match: must be "exact", "suffix" or "cidr"`},
		{`"example.org"`, `"*.example.org"`, `14: statistic "sites": group 1: match: "*.example.org" is not a DNS suffix`},
		{"\"suffix\"\nvalues = [\"example.org", "'exact'\nvalues = [\"a|b", `12: statistic "sites": group: "a|b" contains "|"`},
		{"[1024]", "[2, 1]", `18: statistic "sites": group 2: edges: must be ascending`},
		{"[1024]", "[1024]\nmatch = 'cidr'", `19: statistic "sites": group 2: match: "cidr" does not apply to integers or edges`},
		{"[1024]\n", "[1024]\n" + group + group, `12: statistic "sites": group: 4 are more than the limit of 3`},
		{`by = "read"`, "", `16: statistic "sites": group 2: by: is missing`},
		{"[1, 2]", "[2, 2]", `26: statistic "sizes": group 1: edges: must be ascending`},
		{"0.5, 0.9", "50, 90", `23: statistic "sizes": quantiles: must be`},
		{"edges = [1, 2]", "values = [1]", `23: statistic "sizes": quantiles: need edges`},
		{"xa = 1_500_000", "xc = 1", `33: distinct "clients": expected_totals: "xc" is not a bin`},
		{"192.0.2.64/26", "192.0.2.0/24", `36: distinct "clients": classes: 192.0.2.0/24 is listed twice`},
		{"192.0.2.64/26", "192.0.2.65/26", `36: distinct "clients": classes: class "xb": "192.0.2.65/26" has bits beyond`},
		{"match = \"cidr\"\nclasses = { xa = [\"192.0.2.0/24", "classes = { xa = [\"192.0.2.1", `34: distinct "clients": group_by: the identifier "192.0.2.1" is an IP address`},
		{"classes = {", "table = 'a'\n# ", `36: distinct "clients": table: the file has no [table."a"]`},
		{`"share"`, `"sizes"`, `38: ratio "sizes": name: is used twice`},
		{`numerator = "sizes"`, `numerator = "size"`, `39: ratio "share": numerator: "size" is no statistic`},
		{`"rejected_events"`, `"clients"`, `40: ratio "share": denominator: "clients" must have the same bins`},
	} {
		if _, err := parseGrouped(test.old, test.new); err == nil || !strings.HasPrefix(err.Error(), "m.toml:"+test.expected) {
			t.Errorf("%q for %q: error %v, expected %q", test.new, test.old, err, test.expected)
		}
	}
}

func TestLargeTableIsEncodedAsItsDigest(t *testing.T) {
	var items strings.Builder
	for index := range 20_000 {
		fmt.Fprintf(&items, `"10.%d.%d.0/25", `, index/256, index%256)
	}
	m, err := parseGrouped("xa = [", "xa = ["+items.String())
	assert.RequireNoError(t, err)
	changed, err := parseGrouped("xb = [", "xb = ["+items.String())
	assert.RequireNoError(t, err)
	var decoded Measurement
	assert.RequireNoError(t, codec.Decode(codec.Encode(m), &decoded))
	if size := len(codec.Encode(m)); size > 2000 || decoded.ComputeDigest() != m.ComputeDigest() || changed.ComputeDigest() == m.ComputeDigest() {
		t.Errorf("the encoding has %d bytes, or the digest does not follow the table", size)
	}
	table := decoded.ListDetachedTables(AllRoles)[0]
	_, err = table.Decode(m.Distincts[0].Table.GetData())
	assert.RequireNoError(t, err)
	_, err = table.Decode(changed.Distincts[0].Table.GetData())
	assert.RequireError(t, err, "digest")
	checkRoundTrip(t, m)
}

func TestListsThatDescriptorsWouldRepeatAreLimited(t *testing.T) {
	var text strings.Builder
	text.WriteString("privacy = { epsilon = 0.3, delta = 1e-11 }\ntable.hosts.listed = [")
	for index := range 10_000 {
		fmt.Fprintf(&text, `"host%0100d", `, index)
	}
	text.WriteString("]\n")
	for index := range 1000 {
		fmt.Fprintf(&text, "[[statistic]]\nname = 's%d'\nevent = 'e'\nuser_bound = 1\ngroup_by = 'host'\ntable = 'hosts'\n", index)
	}
	_, err := Parse("m.toml", []byte(text.String()))
	assert.RequireError(t, err, "every descriptor")
}
