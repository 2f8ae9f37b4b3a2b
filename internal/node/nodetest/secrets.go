package nodetest

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// Masker is a node.Masker that runs in the calling process.
type Masker struct {
	// OmitNoise leaves out the noise slice, so that a test can compare totals exactly.
	OmitNoise bool
}

// CreateLayer implements node.Masker.
func (m Masker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	effective := *request
	if m.OmitNoise {
		effective.Slice = nil
	}
	return mask.CreateLayer(&effective, drawSeed(), output)
}

func drawSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// RoundKeys is a node.RoundKeys that runs in the calling process. The zero value holds no keys.
type RoundKeys struct {
	mutex sync.Mutex
	keys  []roundKey
}

type roundKey struct {
	info        node.RoundKeyInfo
	key         mask.RoundKey
	accumulator *mask.Accumulator
}

// Clone returns the same keys with empty accumulators, as after a restart.
func (r *RoundKeys) Clone() *RoundKeys {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clone := new(RoundKeys)
	for _, stored := range r.keys {
		clone.keys = append(clone.keys, roundKey{stored.info, stored.key, mask.NewAccumulator(stored.key)})
	}
	return clone
}

// List implements node.RoundKeys.
func (r *RoundKeys) List() (infos []node.RoundKeyInfo, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, stored := range r.keys {
		infos = append(infos, stored.info)
	}
	slices.SortStableFunc(infos, func(a, b node.RoundKeyInfo) int { return cmp.Compare(a.Times.ID, b.Times.ID) })
	return infos, nil
}

// Create implements node.RoundKeys.
func (r *RoundKeys) Create(times protocol.Times) (node.RoundKeyInfo, error) {
	key, err := mask.NewRoundKey(drawSeed())
	if err != nil {
		return node.RoundKeyInfo{}, err
	}
	info := node.RoundKeyInfo{Times: times, PublicKey: key.Public()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keys = append(r.keys, roundKey{info, key, mask.NewAccumulator(key)})
	return info, nil
}

// Erase implements node.RoundKeys.
func (r *RoundKeys) Erase(times protocol.Times) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keys = slices.DeleteFunc(r.keys, func(stored roundKey) bool { return stored.info.Times == times })
	return nil
}

func (r *RoundKeys) findAccumulator(times protocol.Times) (*mask.Accumulator, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.IndexFunc(r.keys, func(stored roundKey) bool { return stored.info.Times == times }); index >= 0 {
		return r.keys[index].accumulator, nil
	}
	return nil, node.ErrRoundKeyLost
}

// Add implements node.RoundKeys.
func (r *RoundKeys) Add(times protocol.Times, scope mask.Scope, parts []mask.Part) ([]mask.Tag, error) {
	accumulator, err := r.findAccumulator(times)
	if err != nil {
		return nil, err
	}
	return accumulator.Add(scope, parts), nil
}

// Sum implements node.RoundKeys.
func (r *RoundKeys) Sum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error) {
	accumulator, err := r.findAccumulator(times)
	if err != nil {
		return mask.Sum{}, err
	}
	return accumulator.Sum(scope, enrollments, topUp), nil
}

// PrepareSum implements node.RoundKeys.
func (r *RoundKeys) PrepareSum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest) error {
	accumulator, err := r.findAccumulator(times)
	if err == nil {
		accumulator.PrepareSum(scope, enrollments)
	}
	return err
}
