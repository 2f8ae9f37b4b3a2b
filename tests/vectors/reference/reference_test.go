package reference

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

const directory = "../../../testdata/vectors"

func readFile(name string) []byte { return requireValue(os.ReadFile(filepath.Join(directory, name))) }

func loadRound() (*Vectors, object, *round) {
	vectors, result := requireValue(Load(directory)), decodeObject(readFile("round.result"))
	return vectors, result, parseRound(vectors.Generations, getField[[]byte](result, "descriptor", "body"))
}

func checkBytes(t *testing.T, name string, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Errorf("%s is %.40x, expected %.40x", name, actual, expected)
	}
}

func TestMasks(t *testing.T) {
	vectors, _, r := loadRound()
	for index, privateKey := range vectors.RoundKeys {
		latticeKey, curveKey := deriveRoundKey(privateKey)
		checkBytes(t, "round key", append(latticeKey.EncapsulationKey().Bytes(), curveKey.PublicKey().Bytes()...), getField[[]byte](r.descriptor, "round_keys", index))
	}
	enrollment, report := decodeObject(vectors.Enrollment), getField[[]byte](decodeObject(vectors.Report), "vector")
	layers, words := getField[[]any](enrollment, "header", "layers"), readWords(report)
	encapsulations := slices.Collect(slices.Chunk(getField[[]byte](enrollment, "encapsulations"), 1120+16))
	for index, encapsulation := range encapsulations {
		layerIndex, keeperIndex, expected := index/len(vectors.RoundKeys), index%len(vectors.RoundKeys), vectors.Masks[index]
		checkBytes(t, "encapsulation digest", hashBytes(encapsulation), getField[[]byte](layers, layerIndex, keeperIndex))
		seed := recoverSeed(vectors.RoundKeys[keeperIndex], Mask{
			KeeperIndex: keeperIndex, Descriptor: r.digest, Relay: getField[[]byte](enrollment, "header", "relay"),
			Preceding: hashArray(layers[:layerIndex]...), Encapsulation: encapsulation,
		})
		checkBytes(t, "seed", seed, expected.Seed)
		share := expandSeed(seed, len(report))
		checkBytes(t, "expansion", share, expected.Expansion)
		if residue := r.computeResidue(readWords(share)); !slices.Equal(residue[:], readWords(expected.Residue)) {
			t.Errorf("%s: residue is %x, expected the words of %x", expected.Comment, residue, expected.Residue)
		}
		r.subtractVector(words, share)
	}
	if !slices.Equal(words, readWords(vectors.Unmasked)) || r.computeResidue(words) != [2]uint64{} {
		t.Errorf("the unmasked report is %x, expected the words of %x and a zero residue", words, vectors.Unmasked)
	}
	for _, invalid := range vectors.InvalidMasks {
		if recoverSeed(vectors.RoundKeys[invalid.KeeperIndex], invalid) != nil {
			t.Errorf("%s: key confirmation succeeded", invalid.Comment)
		}
	}
}

func TestSignatures(t *testing.T) {
	vectors, result, r := loadRound()
	proposal, abort := computeProposalDigest(getField[object](result, "proposal")), decodeObject(vectors.Abort)
	enrollment := hashBytes(encodeValue(decodeObject(vectors.Enrollment)["header"]))
	summary := object{"descriptor": getField[[]byte](result, "descriptor", "body"), "totals": result["totals"], "result": hashBytes(readFile("round.result"))}
	checkBytes(t, "first enrollment digest of the proposal", getField[[]byte](result, "proposal", "enrollments")[:len(enrollment)], enrollment)
	checkBytes(t, "summary", encodeValue(summary), getField[[]byte](decodeObject(readFile("round.summary")), "body"))

	var collectors []object
	for _, collector := range vectors.Generations[1].Collectors {
		collectors = append(collectors, object{"name": collector.Name, "address": collector.Address, "public_key": []byte(collector.PublicKey)})
	}
	messages := map[string][]byte{"successor": append([]byte("kalcount/v1/successor\x00"), encodeValue([]any{computeGenerationDigest(vectors.Generations), collectors})...)}
	for purpose, subject := range map[string][]byte{
		"descriptor": r.digest,
		"enrollment": enrollment,
		"report":     hashArray(enrollment, hashBytes(getField[[]byte](decodeObject(vectors.Report), "vector"))),
		"proposal":   proposal,
		"vote":       proposal,
		"release":    hashArray(proposal, hashBytes(getField[[]byte](result, "releases", 0, "mask_sum"))),
		"receipt":    hashBytes(encodeValue(summary)),
		"abort":      hashArray(abort["cause"], abort["unreachable"]),
	} {
		messages[purpose] = r.encodeSignedMessage(purpose, subject)
	}
	for _, expected := range vectors.Signatures {
		checkBytes(t, expected.Purpose, ed25519.Sign(ed25519.NewKeyFromSeed(expected.PrivateKey), messages[expected.Purpose]), expected.Signature)
		delete(messages, expected.Purpose)
	}
	if len(messages) > 0 {
		t.Errorf("%d purposes have no vector", len(messages))
	}
}

func TestFiles(t *testing.T) {
	vectors, _, _ := loadRound()
	for _, file := range vectors.Files {
		findFailure := findResultFailure
		if filepath.Ext(file.Name) == ".summary" {
			findFailure = findSummaryFailure
		}
		if actual := findFailure(vectors.Generations, readFile(file.Name)); actual != file.Failure {
			t.Errorf("%s fails the check %q, expected %q", file.Name, actual, file.Failure)
		}
	}
}
