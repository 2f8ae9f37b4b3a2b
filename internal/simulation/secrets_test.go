package simulation

import (
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	keyDirectory = "round-keys/"
	keyLayout    = keyDirectory + "%d-%d-%d"
)

// masker implements node.Masker, and remembers each layer's noise seed.
type masker struct{ *process }

func (m masker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	layer := layerOrigin{host: m.host, hasNoise: request.Slice != nil, round: protocol.RoundID(request.RoundStart)}
	layer.isFromBeforeStart = m.startedAt < convertTick(request.RoundStart)+maxClockSkew
	_, _ = rand.Read(layer.noiseSeed[:])
	encapsulations, err := mask.CreateLayer(request, layer.noiseSeed, output)
	if err == nil {
		m.world.observations.layers[protocol.NewLayer(encapsulations)[0]] = layer
	}
	return encapsulations, err
}

// roundKeys implements node.RoundKeys.
type roundKeys struct {
	*process
	accumulators map[protocol.Times]*mask.Accumulator
}

func formatKeyName(times protocol.Times) string {
	return fmt.Sprintf(keyLayout, int64(times.ID), times.End, times.Expiry)
}

// listKeyTimes returns the times of every key on the disk, corrupt or not.
func (d *disk) listKeyTimes() (keys []protocol.Times) {
	for _, name := range d.image.listNames(keyDirectory) {
		var times protocol.Times
		if _, err := fmt.Sscanf(name, keyLayout, (*int64)(&times.ID), &times.End, &times.Expiry); err != nil {
			panic(err)
		}
		keys = append(keys, times)
	}
	return keys
}

func (k *roundKeys) loadKey(times protocol.Times) (mask.RoundKey, error) {
	secret, err := k.readRecord(formatKeyName(times), 0)
	if err != nil {
		return mask.RoundKey{}, node.ErrRoundKeyLost
	}
	return mask.NewRoundKey([32]byte(secret))
}

func (k *roundKeys) List() (infos []node.RoundKeyInfo, err error) {
	k.accumulators = map[protocol.Times]*mask.Accumulator{}
	for _, times := range k.disk.listKeyTimes() {
		if key, err := k.loadKey(times); err == nil {
			infos = append(infos, node.RoundKeyInfo{Times: times, PublicKey: key.Public()})
		} else if err := k.Erase(times); err != nil {
			return nil, err
		}
	}
	k.keyTimes = k.disk.listKeyTimes()
	return infos, nil
}

func (k *roundKeys) Create(times protocol.Times) (node.RoundKeyInfo, error) {
	var secret [32]byte
	_, _ = rand.Read(secret[:])
	// With skipsErasure, the key of a failed Create remains although the keeper has erased it.
	if slices.Contains(k.keyTimes, times) && !k.world.defects.skipsErasure {
		k.world.reportViolation("contract", "%s creates a second key for round %s", k.name, convertTick(times.ID))
	}
	key, err := mask.NewRoundKey(secret)
	if err != nil {
		return node.RoundKeyInfo{}, err
	}
	k.keyTimes = append(k.keyTimes, times)
	return node.RoundKeyInfo{Times: times, PublicKey: key.Public()}, k.commit(formatKeyName(times), file{secret[:]})
}

func (k *roundKeys) Erase(times protocol.Times) error {
	if k.world.defects.skipsErasure {
		return nil
	}
	delete(k.accumulators, times)
	k.keyTimes = slices.DeleteFunc(k.keyTimes, func(other protocol.Times) bool { return other == times })
	return k.commit(formatKeyName(times), nil)
}

// getAccumulator starts with an empty accumulator if the worker has been lost.
func (k *roundKeys) getAccumulator(times protocol.Times) (*mask.Accumulator, error) {
	if k.workerLossCount > 0 && k.world.now < k.world.faultHorizon && k.world.drawChance(0.3) {
		k.workerLossCount--
		delete(k.accumulators, times)
		if k.world.drawChance(0.3) {
			return nil, fmt.Errorf("worker: %w", errInjected)
		}
	}
	if k.accumulators[times] == nil {
		key, err := k.loadKey(times)
		if err != nil {
			k.world.addDisturbance(k.host, keysLost, k.world.now, k.world.now)
			return nil, err
		}
		k.accumulators[times] = mask.NewAccumulator(key)
	}
	return k.accumulators[times], nil
}

func (k *roundKeys) Add(times protocol.Times, scope mask.Scope, parts []mask.Part) (tags []mask.Tag, err error) {
	accumulator, err := k.getAccumulator(times)
	if err != nil {
		return nil, err
	}
	return accumulator.Add(scope, parts), nil
}

func (k *roundKeys) Sum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error) {
	accumulator, err := k.getAccumulator(times)
	if err != nil {
		return mask.Sum{}, err
	}
	return accumulator.Sum(scope, enrollments, topUp), nil
}

func (k *roundKeys) PrepareSum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest) error {
	accumulator, err := k.getAccumulator(times)
	if err == nil {
		accumulator.PrepareSum(scope, enrollments)
	}
	return err
}
