package measurement

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/codec"
)

// hasOnlyParsableStrings reports whether Parse would neither refuse nor compose a string of m.
func hasOnlyParsableStrings(m *Measurement) bool {
	isRefused := func(texts []string, isClassMember bool) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return checkStringItem(text, isClassMember) != nil })
	}
	return norm.NFC.IsNormal(codec.Encode(m)) && !slices.ContainsFunc(m.Statistics, func(s Statistic) bool {
		return isRefused(s.Values.Strings, false) || slices.ContainsFunc(s.Classes, func(c Class) bool { return isRefused(c.Members.Strings, true) })
	})
}

func TestMistypedClassMembersAreRefused(t *testing.T) {
	for _, member := range []string{
		"6881:6999", "6881..6999", "6881...6999", "6881..=6999", "6881–6999", "6881−6999", "6881 to 6999", "6881~6999", "6881 6999",
		"6881/6999", "6881|6999", "[6881, 6999]", "6881-", "6881:", ":6999", ">1024", "1024+", "6881/tcp", "TCP 6881-6999", "6_881", "06881-06999",
	} {
		if _, err := parseSample("6881-6999", member); err == nil || !strings.Contains(err.Error(), "write each integer or range") {
			t.Errorf("%q: error %v, expected a refusal", member, err)
		}
	}
	for _, text := range []string{"6881:6999", "6881..6999"} {
		if _, err := parseSample("18-24", text); err == nil || !strings.Contains(err.Error(), `value_ranges = ["6881-6999"]`) {
			t.Errorf("values with %q: error %v, expected a refusal", text, err)
		}
	}
}

func TestLabelsWithDigitsStayStrings(t *testing.T) {
	for _, member := range []string{"obfs4", "0.4.8", "007", "+44", "192.0.2.0/24", "::1", "tor1", "TLS 1.3"} {
		if members := mustParseSample(t, "6881-6999", member).Statistics[0].Classes[0].Members; !slices.Equal(members.Strings, []string{member}) {
			t.Errorf("%q: members are %v", member, members)
		}
	}
	for _, text := range []string{"65+", "<18", "16:9"} {
		if values := mustParseSample(t, "18-24", text).Statistics[1].Values; !slices.Contains(values.Strings, text) {
			t.Errorf("%q: values are %v", text, values)
		}
	}
}

func TestDecomposedAccentsKeepTheDigest(t *testing.T) {
	if mustParseSample(t, "beta", "b\u00e9ta").ComputeDigest() != mustParseSample(t, "beta", "be\u0301ta").ComputeDigest() {
		t.Error("the composed and the decomposed file have different digests")
	}
}

func TestStoredMeasurementKeepsStringsThatParseRefusesOrComposes(t *testing.T) {
	stored := mustParseSample(t)
	stored.Statistics[0].Classes[0].Members.Strings = []string{"6881:6999", "be\u0301ta"}
	var decoded Measurement
	if err := codec.DecodeCanonical(codec.Encode(stored), &decoded); err != nil || decoded.Validate() != nil || decoded.ComputeDigest() != stored.ComputeDigest() {
		t.Errorf("decode error %v, validation error %v, or another digest", err, decoded.Validate())
	}
}
