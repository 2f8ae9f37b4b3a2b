package reference

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/mlkem"
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// These functions panic on a value of the wrong type. The vectors hold none.

type object = map[string]any

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	encoder = requireValue(cbor.CoreDetEncOptions().EncMode())
	decoder = requireValue(cbor.DecOptions{DefaultMapType: reflect.TypeFor[object](), IntDec: cbor.IntDecConvertSignedOrBigInt}.DecMode())
)

func encodeValue(value any) []byte { return requireValue(encoder.Marshal(value)) }

func decodeObject(data []byte) (value object) {
	return requireValue(value, decoder.Unmarshal(data, &value))
}

// getField follows a path of map keys and array indexes. An omitted field gives the zero value.
func getField[Value any](value any, path ...any) (result Value) {
	for _, step := range path {
		if index, isIndex := step.(int); isIndex {
			value = value.([]any)[index]
		} else if value = value.(object)[step.(string)]; value == nil {
			return result
		}
	}
	return value.(Value)
}

func hashBytes(data []byte) []byte {
	digest := sha256.Sum256(data)
	return digest[:]
}

// hashArray is H(a, b, ...).
func hashArray(elements ...any) []byte { return hashBytes(encodeValue(append([]any{}, elements...))) }

func computeGenerationDigest(generations []Generation) []byte {
	if len(generations) == 0 {
		return make([]byte, sha256.Size)
	}
	last := generations[len(generations)-1]
	var keys [][]byte
	for _, collector := range last.Collectors {
		keys = append(keys, collector.PublicKey)
	}
	return hashArray(last.Name, last.Start, computeGenerationDigest(generations[:len(generations)-1]), keys)
}

// round is a decoded descriptor with the generations up to its own.
type round struct {
	descriptor  object
	digest      []byte
	generations []Generation
	version     int64
}

func parseRound(generations []Generation, body []byte) *round {
	r := &round{descriptor: decodeObject(body), digest: hashBytes(body), generations: generations}
	r.version = max(getField[int64](r.descriptor, "version"), 1)
	for len(r.generations) > 1 && r.generations[len(r.generations)-1].Start > getField[int64](r.descriptor, "round") {
		r.generations = r.generations[:len(r.generations)-1]
	}
	return r
}

func (r *round) listCollectors() []Collector { return r.generations[len(r.generations)-1].Collectors }

func (r *round) encodeSignedMessage(purpose string, subject []byte) []byte {
	start := binary.BigEndian.AppendUint64(nil, uint64(getField[int64](r.descriptor, "round")))
	return slices.Concat([]byte("kalcount/v1/"+purpose+"\x00"), computeGenerationDigest(r.generations), start, subject)
}

func (r *round) isSignedBy(collectorIndex int, purpose string, subject, signature []byte) bool {
	return ed25519.Verify([]byte(r.listCollectors()[collectorIndex].PublicKey), r.encodeSignedMessage(purpose, subject), signature)
}

func computeProposalDigest(proposal object) []byte {
	fields := []any{
		proposal["descriptor"], proposal["deadline"], proposal["inclusions"],
		hashBytes(getField[[]byte](proposal, "enrollments")), hashBytes(getField[[]byte](proposal, "masked_sum")),
	}
	if disputed := getField[[]any](proposal, "disputed"); len(disputed) > 0 {
		fields = append(fields, disputed)
	}
	return hashArray(fields...)
}

// deriveRoundKey is the key generation of MLKEM768-X25519.
func deriveRoundKey(privateKey []byte) (*mlkem.DecapsulationKey768, *ecdh.PrivateKey) {
	expanded := sha3.SumSHAKE256(privateKey, 96)
	return requireValue(mlkem.NewDecapsulationKey768(expanded[:64])), requireValue(ecdh.X25519().NewPrivateKey(expanded[64:]))
}

// recoverSeed returns nil if key confirmation fails. It follows RFC 9180, sections 4, 5.1, 5.2 and 5.3, without
// an HPKE library.
func (r *round) recoverSeed(privateKey []byte, share Mask) []byte {
	latticeKey, curveKey := deriveRoundKey(privateKey)
	latticePart := share.Encapsulation[:1088]
	curvePart := share.Encapsulation[1088:1120]
	confirmation := share.Encapsulation[1120:]
	sharedSecret := sha3.Sum256(slices.Concat(requireValue(latticeKey.Decapsulate(latticePart)),
		requireValue(curveKey.ECDH(requireValue(ecdh.X25519().NewPublicKey(curvePart)))), []byte(curvePart), curveKey.PublicKey().Bytes(), []byte(`\.//^\`)))

	const prefix = "HPKE-v1" + "HPKE\x64\x7a\x00\x01\x00\x02"
	extractLabeled := func(salt []byte, label string, input []byte) []byte {
		return requireValue(hkdf.Extract(sha256.New, append([]byte(prefix+label), input...), salt))
	}
	expandLabeled := func(key []byte, label string, info []byte, length byte) []byte {
		return requireValue(hkdf.Expand(sha256.New, key, string([]byte{0, length})+prefix+label+string(info), int(length)))
	}
	info := slices.Concat(Bytes("kalcount/v2/layer\x00"), share.Descriptor, share.Relay, Bytes{share.Roles}, share.Preceding)
	if r.version == 1 {
		info = slices.Concat(Bytes("kalcount/v1/layer\x00"), share.Descriptor, share.Relay, share.Preceding)
	}
	info = binary.BigEndian.AppendUint16(info, uint16(share.KeeperIndex))
	context := slices.Concat([]byte{0}, extractLabeled(nil, "psk_id_hash", nil), extractLabeled(nil, "info_hash", info))
	secret := extractLabeled(sharedSecret[:], "secret", nil)
	aead := requireValue(cipher.NewGCM(requireValue(aes.NewCipher(expandLabeled(secret, "key", context, 32)))))
	if !bytes.Equal(aead.Seal(nil, expandLabeled(secret, "base_nonce", context, 12), nil, nil), confirmation) {
		return nil
	}
	return expandLabeled(expandLabeled(secret, "exp", context, 32), "sec", []byte("mask seed"), 32)
}

func expandSeed(seed []byte, length int) []byte {
	block := requireValue(aes.NewCipher(seed))
	stream := make([]byte, length+aes.BlockSize)
	for offset := 0; offset < length; offset += aes.BlockSize {
		block.Encrypt(stream[offset:], binary.BigEndian.AppendUint64(make([]byte, 8), uint64(offset/aes.BlockSize)))
	}
	return stream[:length]
}
