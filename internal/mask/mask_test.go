package mask_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

var shape = vector.NewShape(
	vector.Segment{Name: "bridge", Size: vector.Size{CounterCount: 1}},
	vector.Segment{Name: roster.Exit, Size: vector.Size{CounterCount: 2}},
	vector.Segment{Name: roster.Guard, Size: vector.Size{CounterCount: 1, SketchWordCount: 2}},
	vector.Segment{Size: vector.Size{CounterCount: 2, SketchWordCount: 1}})

// selectRoles returns one of 64 sets of roles.
func selectRoles(bits int) (roles roster.RoleSet) {
	for index, role := range []roster.RoleSet{roster.Guard, roster.Exit, "bridge", "a", "b", "c"} {
		if bits>>index&1 == 1 {
			roles = roles.Union(role)
		}
	}
	return roles
}

func newRoundKey(t *testing.T, secret byte) mask.RoundKey {
	key, err := mask.NewRoundKey([32]byte{secret})
	assert.RequireNoError(t, err)
	return key
}

func TestDecapsulateConfirmsContext(t *testing.T) {
	key := newRoundKey(t, 1)
	encapsulation, expected, err := mask.Encapsulate(key.Public(), mask.Context{}, 0)
	assert.RequireNoError(t, err)
	flipByte := func(index int) []byte {
		changed := bytes.Clone(encapsulation)
		changed[index] ^= 1
		return changed
	}
	for name, test := range map[string]struct {
		key           mask.RoundKey
		encapsulation []byte
		context       mask.Context
		keeperIndex   int
	}{
		"unchanged":        {key, encapsulation, mask.Context{}, 0},
		"round key":        {newRoundKey(t, 2), encapsulation, mask.Context{}, 0},
		"descriptor":       {key, encapsulation, mask.Context{Descriptor: codec.Digest{1}}, 0},
		"relay":            {key, encapsulation, mask.Context{Relay: [32]byte{1}}, 0},
		"preceding layers": {key, encapsulation, mask.Context{Preceding: codec.Digest{1}}, 0},
		"roles":            {key, encapsulation, mask.Context{Roles: roster.Exit}, 0},
		"keeper index":     {key, encapsulation, mask.Context{}, 1},
		"ciphertext":       {key, flipByte(0), mask.Context{}, 0},
		"tag":              {key, flipByte(mask.EncapsulationSize - 1), mask.Context{}, 0},
		"length":           {key, encapsulation[:100], mask.Context{}, 0},
	} {
		seed, err := test.key.Decapsulate(test.encapsulation, test.context, test.keeperIndex)
		if isAccepted := name == "unchanged"; (err == nil) != isAccepted || (seed == expected) != isAccepted {
			t.Errorf("%s: Decapsulate returned seed %x and error %v", name, seed, err)
		}
	}
}

func TestExpandIsAESCounterMode(t *testing.T) {
	output := vector.New(vector.Shape{})
	output.Bytes()[0] = 1
	new(mask.Seed).Expand(output)
	// AES-256 of the zero block under the zero key.
	if actual := hex.EncodeToString(output.Bytes()); actual != "dc95c078a2408989ad48a21492842087" {
		t.Errorf("key stream is %s", actual)
	}
}

func TestCreateLayerClearsOutputOnError(t *testing.T) {
	output := vector.New(shape)
	request := &mask.LayerRequest{RoundKeys: [][]byte{newRoundKey(t, 1).Public(), bytes.Repeat([]byte{0xff}, mask.PublicKeySize)}, Shape: shape}
	_, err := mask.CreateLayer(request, [32]byte{}, output)
	assert.RequireError(t, err, "keeper 1")
	if !bytes.Equal(output.Bytes(), vector.New(shape).Bytes()) {
		t.Error("output holds a partial mask")
	}
}

func TestAccumulatorSumsExactlyTheSet(t *testing.T) {
	// Both the parts and the excluded seeds are numerous enough to be split between goroutines.
	const partCount = 40
	key := newRoundKey(t, 1)
	scope := mask.Scope{Shape: shape}
	parts := make([]mask.Part, partCount)
	masks := make([]vector.Vector, partCount)
	for index := range parts {
		parts[index].Enrollment = codec.Digest{byte(index)}
		masks[index] = vector.New(shape)
		for layerIndex := range 1 + index%2 {
			context := mask.Context{Roles: selectRoles(index / 2), Preceding: codec.Digest{byte(layerIndex)}}
			layer := vector.New(measurement.SelectSegments(shape, context.Roles))
			encapsulation, err := mask.CreateLayer(&mask.LayerRequest{Context: context, RoundKeys: [][]byte{key.Public()}, Shape: layer.GetShape()}, [32]byte{}, layer)
			assert.RequireNoError(t, err)
			masks[index].Add(layer)
			parts[index].Contexts, parts[index].Encapsulations = append(parts[index].Contexts, context), append(parts[index].Encapsulations, encapsulation...)
		}
	}
	accumulator := mask.NewAccumulator(key)
	for index, tag := range accumulator.Add(scope, slices.Repeat(parts, 2)) {
		if tag != (mask.Tag{Residue: masks[index%partCount].ComputeResidue()}) {
			t.Fatalf("tag %d is %+v, expected the residue of its masks", index, tag)
		}
	}
	malformed := []mask.Part{{Enrollment: codec.Digest{100}}, {Enrollment: codec.Digest{101}, Contexts: make([]mask.Context, 2), Encapsulations: slices.Repeat(parts[0].Encapsulations, 3)},
		{Enrollment: codec.Digest{102}, Contexts: parts[1].Contexts, Encapsulations: slices.Repeat(parts[0].Encapsulations, 2)}}
	mixedRoles := mask.Part{Enrollment: codec.Digest{103}, Contexts: slices.Concat(parts[0].Contexts, parts[2].Contexts), Encapsulations: slices.Concat(parts[0].Encapsulations, parts[2].Encapsulations)}
	malformed = append(malformed, mixedRoles)
	for index, tag := range accumulator.Add(scope, malformed) {
		if sum := accumulator.Sum(scope, []codec.Digest{{}, malformed[index].Enrollment}, nil); tag.Refusal == "" || len(sum.Missing) != 1 || sum.Vector != nil {
			t.Errorf("malformed part %d has tag %+v and sum %+v", index, tag, sum)
		}
	}
	for _, includedCount := range []int{0, 1, partCount - 1, partCount - 1, partCount, 2, 2} {
		if includedCount == 2 {
			accumulator.PrepareSum(scope, []codec.Digest{{1}, {7}})
			accumulator.PrepareSum(scope, []codec.Digest{{2}, {100}})
		}
		expected := vector.New(shape)
		enrollments := []codec.Digest{}
		for index := range includedCount {
			expected.Add(masks[index])
			enrollments = append(enrollments, parts[index].Enrollment, parts[index].Enrollment)
		}
		if sum := accumulator.Sum(scope, enrollments, nil); !bytes.Equal(sum.Vector, expected.Bytes()) {
			t.Errorf("the sum over %d parts is wrong", includedCount)
		}
	}
	scope.Descriptor[0]++
	if len(accumulator.Sum(scope, []codec.Digest{{}, {}, {1}, {1}}, nil).Missing) != 4 {
		t.Error("a part counts in the scope of another descriptor")
	}
	accumulator.Add(scope, parts[:1])
	accumulator.PrepareSum(scope, []codec.Digest{{}})
	accumulator.Add(scope, parts[1:2])
	if !bytes.Equal(accumulator.Sum(scope, []codec.Digest{{}}, nil).Vector, masks[0].Bytes()) {
		t.Error("a part that was added after PrepareSum counts in the sum over the prepared set")
	}
}
