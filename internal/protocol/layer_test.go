package protocol

import (
	"crypto/ed25519"
	"crypto/rand"
	"math/bits"
	"reflect"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/network"
)

func TestPartIsLogarithmicAndVerifiesOnlyUnchangedAtItsKeeper(t *testing.T) {
	for keeperCount := 2; keeperCount <= network.MaxKeeperCount; keeperCount++ {
		round := new(Round)
		whole := new(Enrollment)
		round.RoundKeys = make([][]byte, keeperCount)
		for layerCount := 1; layerCount <= 2; layerCount++ {
			encapsulations := make([]byte, keeperCount*mask.EncapsulationSize)
			_, _ = rand.Read(encapsulations)
			whole.AddLayer(encapsulations)
			whole.Signature = make(Signature, ed25519.SignatureSize)
			for index := range keeperCount {
				part := whole.ExtractPart(index)
				assert.RequireNoError(t, round.checkPart(&part, index))
				if len(part.Digests) > layerCount*bits.Len(uint(keeperCount-1)) || !reflect.DeepEqual(part, whole.SharePart(index)) {
					t.Fatalf("part %d of %d has %d digests for %d layers, or differs from the shared one", index, keeperCount, len(part.Digests), layerCount)
				}
				for name, change := range map[string]func(*Enrollment){
					"part of another keeper": func(e *Enrollment) { *e = whole.ExtractPart((index + 1) % keeperCount) },
					"changed encapsulation":  func(e *Enrollment) { e.Encapsulations[len(e.Encapsulations)-1]++ },
					"changed path":           func(e *Enrollment) { e.Digests[index%len(e.Digests)][0]++ },
					"long signature":         func(e *Enrollment) { e.Signature = slices.Repeat(e.Signature, 2) },
					"short path":             func(e *Enrollment) { e.Digests = e.Digests[1:] },
					"long path":              func(e *Enrollment) { e.Digests = slices.Repeat(e.Digests, 2) },
				} {
					changed := whole.ExtractPart(index)
					if change(&changed); round.checkPart(&changed, index) == nil {
						t.Errorf("keeper %d of %d accepts a %s", index, keeperCount, name)
					}
				}
			}
		}
	}
}
