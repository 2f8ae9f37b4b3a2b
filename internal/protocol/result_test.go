package protocol_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

const publishedRoundID protocol.RoundID = 1736121600

// smallMeasurement keeps a result near 3 KB, so that tests can change each of its bits.
const smallMeasurement = `
schedule = { round_duration = "24h", report_grace = "10m", publish_timeout = "20h" }
privacy = { epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.85, min_role_fraction = 0.6, max_colluding_fraction = 0.25 }
statistic = [{ name = "streams", event = "stream", role = "exit", user_bound = 1, group_by = "port", values = [80] }]
distinct = [{ name = "clients", event = "connection", field = "client", epsilon = 0.5, bits = 1024, expected_total = 100 }]
`

var publishedOutcome = protocoltest.Outcome{
	Counts:         map[string][]int64{"streams": {1000, -3}},
	DistinctCounts: map[string]float64{"clients": 100},
	Excluded:       map[int]protocol.Inclusion{4: protocol.NoReport},
}

func buildSmallPublication(t testing.TB) (*protocoltest.Builder, *protocoltest.Publication) {
	t.Helper()
	builder := protocoltest.NewBuilder("test", 3, 8)
	var err error
	builder.Measurement, err = measurement.Parse("measurement.toml", []byte(smallMeasurement))
	if err != nil {
		t.Fatal(err)
	}
	return builder, builder.BuildPublication(t, publishedRoundID, publishedOutcome)
}

func verifyEncodedResult(generations network.Generations, data []byte) error {
	_, _, err := protocol.VerifyResult(generations, data)
	return err
}

func TestVerifyResultReturnsTotals(t *testing.T) {
	builder, publication := buildSmallPublication(t)
	round, result, err := protocol.VerifyResult(builder.Generations, publication.Encoded)
	if err != nil {
		t.Fatal(err)
	}
	totals := result.Totals
	if round.ID != publishedRoundID || !slices.Equal(totals.Counters, []int64{1000, -3, 0}) || totals.IncludedCount != 7 ||
		totals.Exit.IncludedWeight != 7 || totals.Exit.ListedWeight != 8 {
		t.Errorf("round %s has the totals %+v", round.ID, totals)
	}
}

// visitMutations calls visit with a copy of the decoded CBOR value for each change of one node: a leaf changed, a
// node set to null, or an element added, removed or swapped. It descends into byte strings that hold a CBOR map.
func visitMutations(path string, value any, visit func(path string, mutated any)) {
	visit(path+"=null", nil)
	switch value := value.(type) {
	case map[any]any:
		for key, child := range value {
			mutated := maps.Clone(value)
			visitMutations(fmt.Sprint(path, ".", key), child, func(path string, child any) {
				mutated[key] = child
				visit(path, mutated)
			})
			delete(mutated, key)
			visit(fmt.Sprint(path, "-", key), mutated)
		}
		extended := maps.Clone(value)
		extended["extra"] = 1
		visit(path+"+extra", extended)
	case []any:
		for index, child := range value {
			mutated := slices.Clone(value)
			visitMutations(fmt.Sprintf("%s[%d]", path, index), child, func(path string, child any) {
				mutated[index] = child
				visit(path, mutated)
			})
			visit(fmt.Sprintf("%s-[%d]", path, index), slices.Delete(slices.Clone(value), index, index+1))
			visit(fmt.Sprintf("%s+[%d]", path, index), slices.Insert(slices.Clone(value), index, child))
			mutated[index], mutated[0] = value[0], child
			visit(fmt.Sprintf("%s~[%d]", path, index), mutated)
		}
	case []byte:
		var embedded map[any]any
		if codec.Decode(value, &embedded) == nil && embedded != nil {
			visitMutations(path, embedded, func(path string, mutated any) { visit(path, codec.Encode(mutated)) })
		}
		visit(path+"=empty", []byte{})
		visit(path+"+byte", append(slices.Clone(value), 0))
		visit(path+"-byte", value[:len(value)-1])
		visit(path+"~rotated", slices.Concat(value[1:], value[:1]))
		visit(path+"^bit", append([]byte{value[0] ^ 1}, value[1:]...))
	case string:
		visit(path+"+character", value+"1")
	case uint64:
		visit(path+"+1", value+1)
		visit(path+"-1", int64(value)-1)
	case int64:
		visit(path+"+1", value+1)
	default:
		panic(fmt.Sprintf("%s has the unexpected type %T", path, value))
	}
}

// requireMutationsRejected requires that verify accepts data and no mutation of it, and that expectedPaths were tried.
func requireMutationsRejected(t *testing.T, data []byte, verify func([]byte) error, expectedPaths ...string) {
	t.Helper()
	var tree any
	if err := codec.Decode(data, &tree); err != nil {
		t.Fatal(err)
	}
	if err := verify(codec.Encode(tree)); err != nil {
		t.Fatalf("the unchanged tree is rejected: %v", err)
	}
	isTried := map[string]bool{}
	visitMutations("", tree, func(path string, mutated any) {
		if encoded := codec.Encode(mutated); !bytes.Equal(encoded, data) {
			isTried[path] = true
			if verify(encoded) == nil {
				t.Errorf("mutation %s is accepted", path)
			}
		}
	})
	for _, path := range expectedPaths {
		if !isTried[path] {
			t.Errorf("mutation %s was not tried", path)
		}
	}
	for index := range data {
		mutated := bytes.Clone(data)
		mutated[index] ^= 1 << (index % 8)
		if verify(mutated) == nil {
			t.Errorf("a flipped bit in byte %d is accepted", index)
		}
		mutated[index] = ^data[index]
		if verify(mutated) == nil {
			t.Errorf("inverted byte %d is accepted", index)
		}
		if verify(data[:index]) == nil {
			t.Errorf("truncation to %d bytes is accepted", index)
		}
	}
	if verify(append(bytes.Clone(data), 0)) == nil {
		t.Error("a trailing byte is accepted")
	}
}

func TestResultEncodeEqualsCodecEncode(t *testing.T) {
	for _, relayCount := range []int{8, 500} {
		publication := protocoltest.NewBuilder("test", 3, relayCount).BuildPublication(t, publishedRoundID, protocoltest.Outcome{HasNoise: true})
		if !bytes.Equal(publication.Result.Encode(), codec.Encode(publication.Result)) {
			t.Errorf("the two encodings of a result of %d relays differ", relayCount)
		}
	}
}

func TestVerifyResultRejectsEveryChange(t *testing.T) {
	t.Parallel()
	builder, publication := buildSmallPublication(t)
	requireMutationsRejected(t, publication.Encoded, func(data []byte) error { return verifyEncodedResult(builder.Generations, data) },
		".totals.counters[1]+1", ".descriptor.body.measurement.privacy.epsilon+character", ".roster.relays[3][4]+1", ".proposal.inclusions~rotated", ".releases-[2]")
}

func TestVerifySummaryRejectsEveryChange(t *testing.T) {
	t.Parallel()
	builder, publication := buildSmallPublication(t)
	requireMutationsRejected(t, publication.Summary.Body, func(body []byte) error {
		_, _, err := protocol.VerifySummary(builder.Generations, &protocol.AttestedSummary{Body: body, Receipts: publication.Summary.Receipts})
		return err
	}, ".totals.counters[1]+1", ".descriptor.round+1", ".result^bit")
}

func TestVerifySummaryRequiresMajority(t *testing.T) {
	builder, publication := buildSmallPublication(t)
	receipts, votes := publication.Summary.Receipts, publication.Result.Votes
	for name, test := range map[string]struct {
		receipts []protocol.Signature
		isValid  bool
	}{
		"all":              {receipts, true},
		"majority":         {[]protocol.Signature{receipts[0], nil, receipts[2]}, true},
		"minority":         {[]protocol.Signature{nil, receipts[1], nil}, false},
		"none":             {nil, false},
		"one keeper twice": {[]protocol.Signature{receipts[0], receipts[0], nil}, false},
		"unknown keeper":   {[]protocol.Signature{receipts[0], nil, nil, receipts[1]}, false},
		"index 32":         {append(append([]protocol.Signature{receipts[0]}, make([]protocol.Signature, 31)...), receipts[0]), false},
		"votes":            {votes, false},
	} {
		_, summary, err := protocol.VerifySummary(builder.Generations, &protocol.AttestedSummary{Body: publication.Summary.Body, Receipts: test.receipts})
		if (err == nil) != test.isValid || err == nil && summary.Result != codec.HashBytes(publication.Encoded) {
			t.Errorf("%s: error is %v, expected validity %t", name, err, test.isValid)
		}
	}
}

func TestVerifyResultRejectsSignedDefects(t *testing.T) {
	builder, publication := buildSmallPublication(t)
	round := publication.Round
	staleMask := builder.SignResult(round, publishedOutcome)
	staleMask.Releases[1].MaskSum[3]++
	builder.SignParts(round, staleMask)
	for expected, result := range map[string]*protocol.Result{
		"did not cancel": staleMask,
		"too few relays": builder.SignResult(round, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{0: protocol.NoReport, 1: protocol.NotEnrolled}}),
	} {
		if err := verifyEncodedResult(builder.Generations, codec.Encode(result)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestVerifyResultUsesTheRoundsGeneration(t *testing.T) {
	builder, publication := buildSmallPublication(t)
	if verifyEncodedResult(protocoltest.NewBuilder("other", 3, 8).Generations, publication.Encoded) == nil {
		t.Error("a result of another network is accepted")
	}
	const successorStart = publishedRoundID + 24*60*60
	byFormerCollectors := builder.BuildPublication(t, successorStart, publishedOutcome)
	builder.AddGeneration("test", successorStart, 3)
	for _, valid := range []*protocoltest.Publication{publication, builder.BuildPublication(t, successorStart, publishedOutcome)} {
		if err := verifyEncodedResult(builder.Generations, valid.Encoded); err != nil {
			t.Errorf("round %s after a change of collectors: %v", valid.Round.ID, err)
		}
	}
	if verifyEncodedResult(builder.Generations, byFormerCollectors.Encoded) == nil {
		t.Error("a result that replaced collectors signed is accepted")
	}
}

func FuzzVerifyResult(f *testing.F) {
	builder, publication := buildSmallPublication(f)
	f.Add(publication.Encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := verifyEncodedResult(builder.Generations, data); (err == nil) != bytes.Equal(data, publication.Encoded) {
			t.Errorf("error is %v, but exactly the genuine result is valid", err)
		}
	})
}

func FuzzVerifySummary(f *testing.F) {
	builder, publication := buildSmallPublication(f)
	f.Add(codec.Encode(publication.Summary))
	f.Fuzz(func(t *testing.T, data []byte) {
		attested := new(protocol.AttestedSummary)
		if codec.Decode(data, attested) != nil {
			return
		}
		if _, _, err := protocol.VerifySummary(builder.Generations, attested); err == nil && !bytes.Equal(attested.Body, publication.Summary.Body) {
			t.Error("a changed summary is accepted")
		}
	})
}
