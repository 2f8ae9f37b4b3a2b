package roster

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEqualKeysGetTheIndexOfTheFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2, 255, 256, 257, 3000} {
		keys := make([]int, count)
		for index := range keys {
			keys[index] = random.IntN(count)
		}
		for index, firstIndex := range indexEqualKeys(count, func(index int) int { return keys[index] }) {
			if expected := slices.Index(keys, keys[index]); firstIndex != expected {
				t.Fatalf("key %d of %d has the first index %d, expected %d", index, count, firstIndex, expected)
			}
		}
	}
}

func TestSpellingsGetTheIndexOfTheFirst(t *testing.T) {
	operators := []string{"b", "A b", "ab", "B", "ab", "A b", "c", "B"}
	expected := []int{0, 1, 1, 0, 1, 1, 6, 0}
	if actual := indexSpellings(len(operators), func(index int) string { return operators[index] }); !slices.Equal(actual, expected) {
		t.Errorf("the first indexes are %v, expected %v", actual, expected)
	}
}
