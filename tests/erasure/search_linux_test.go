package erasure

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
)

const (
	wordSize   = 8
	filterBits = 20
)

// secret is a named value, given as the fragments that reveal it. Each has at least wordSize bytes.
type secret struct {
	name      string
	fragments [][]byte
}

// newSecret splits each value into fragments of size bytes that start every step bytes.
func newSecret(name string, size, step int, values ...[]byte) secret {
	result := secret{name: name}
	for _, value := range values {
		for offset := 0; offset+size <= len(value); offset += step {
			result.fragments = append(result.fragments, value[offset:offset+size])
		}
	}
	return result
}

// newRandomSecret describes uniformly random values, of which any one word is evidence.
func newRandomSecret(name string, values ...[]byte) secret {
	return newSecret(name, wordSize, wordSize, values...)
}

// findSecrets returns a location of each secret that has a fragment in s, at any alignment.
func (s snapshot) findSecrets(secrets []secret) map[string]string {
	type candidate struct {
		name     string
		fragment []byte
	}
	computeFilterIndex := func(word uint64) uint64 { return word * 0x9e3779b97f4a7c15 >> (64 - filterBits) }
	filter := make([]bool, 1<<filterBits)
	candidates := map[uint64][]candidate{}
	for _, value := range secrets {
		for _, fragment := range value.fragments {
			word := binary.LittleEndian.Uint64(fragment)
			filter[computeFilterIndex(word)] = true
			candidates[word] = append(candidates[word], candidate{value.name, fragment})
		}
	}
	locations := map[string]string{}
	for _, part := range s {
		for offset := 0; offset+wordSize <= len(part.data); offset++ {
			word := binary.LittleEndian.Uint64(part.data[offset:])
			if !filter[computeFilterIndex(word)] {
				continue
			}
			for _, c := range candidates[word] {
				if locations[c.name] == "" && bytes.HasPrefix(part.data[offset:], c.fragment) {
					context := part.data[max(0, offset-32):min(len(part.data), offset+48)]
					locations[c.name] = fmt.Sprintf("%s + %#x: %q", part.name, offset, context)
				}
			}
		}
	}
	return locations
}

func expectAbsent(t *testing.T, description string, s snapshot, secrets ...secret) {
	t.Helper()
	if len(s) == 0 || slices.ContainsFunc(secrets, func(value secret) bool { return len(value.fragments) == 0 }) {
		t.Fatalf("%s: the snapshot or a secret is empty, so the search would be vacuous", description)
	}
	locations := s.findSecrets(secrets)
	for _, name := range slices.Sorted(maps.Keys(locations)) {
		t.Errorf("%s: found %s in %s", description, name, locations[name])
	}
}

// expectPresent is the positive control of expectAbsent.
func expectPresent(t *testing.T, description string, s snapshot, secrets ...secret) {
	t.Helper()
	locations := s.findSecrets(secrets)
	for _, value := range secrets {
		if locations[value.name] == "" {
			t.Errorf("positive control, %s: did not find %s", description, value.name)
		}
	}
}
