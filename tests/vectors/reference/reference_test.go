package reference

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// fixture is the directory of one version's vectors.
type fixture struct {
	directory string
	vectors   *Vectors
	result    object
	round     *round
}

func (f *fixture) readFile(name string) []byte {
	return requireValue(os.ReadFile(filepath.Join(f.directory, name)))
}

func loadFixture(version string) *fixture {
	f := &fixture{directory: filepath.Join("../../../testdata/vectors", version)}
	f.vectors, f.result = requireValue(Load(f.directory)), decodeObject(f.readFile("round.result"))
	f.round = parseRound(f.vectors.Generations, getField[[]byte](f.result, "descriptor", "body"))
	return f
}

func TestEveryVersion(t *testing.T) {
	for _, version := range []string{"v1", "v2", "v3", "v4"} {
		f := loadFixture(version)
		t.Run(version+"/masks", f.checkMasks)
		t.Run(version+"/signatures", f.checkSignatures)
		t.Run(version+"/files", f.checkFiles)
		if f.round.version > 1 {
			t.Run(version+"/top-up", f.checkTopUp)
		}
	}
}

func (f *fixture) checkTopUp(t *testing.T) {
	for index, privateKey := range f.vectors.RoundKeys {
		mac := hmac.New(sha256.New, privateKey)
		mac.Write(append([]byte("kalcount/v2/top-up\x00"), computeProposalDigest(getField[object](f.result, "proposal"))...))
		checkBytes(t, "top-up seed", mac.Sum(nil), f.vectors.TopUpSeeds[index])
	}
	for index, expected := range f.vectors.SliceCounts {
		role := []string{"", "guard", "exit"}[index]
		if actual := f.round.countSlices(f.result, role); actual != int64(expected) {
			t.Errorf("role %q has %d slices, expected %d", role, actual, expected)
		}
	}
}

func checkBytes(t *testing.T, name string, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Errorf("%s is %.40x, expected %.40x", name, actual, expected)
	}
}

func (f *fixture) checkMasks(t *testing.T) {
	vectors := f.vectors
	r := f.round
	for index, privateKey := range vectors.RoundKeys {
		latticeKey, curveKey := deriveRoundKey(privateKey)
		checkBytes(t, "round key", append(latticeKey.EncapsulationKey().Bytes(), curveKey.PublicKey().Bytes()...), getField[[]byte](r.descriptor, "round_keys", index))
	}
	enrollment := decodeObject(vectors.Enrollment)
	report := getField[[]byte](decodeObject(vectors.Report), "vector")
	layersKey := "roots"
	isFirstVersion := getField[int64](r.descriptor, "version") < 2
	if isFirstVersion {
		layersKey = "layers"
	}
	layers := getField[[]any](enrollment, "header", layersKey)
	roles := getField[int64](enrollment, "header", "roles")
	unmasked := r.parseVector(report, decodeRoles(roles))
	encapsulations := slices.Collect(slices.Chunk(getField[[]byte](enrollment, "encapsulations"), 1120+16))
	for index, encapsulation := range encapsulations {
		layerIndex := index / len(vectors.RoundKeys)
		keeperIndex := index % len(vectors.RoundKeys)
		expected := vectors.Masks[index]
		if isFirstVersion {
			checkBytes(t, "encapsulation digest", hashBytes(encapsulation), getField[[]byte](layers, layerIndex, keeperIndex))
		} else {
			checkBytes(t, "encapsulation digest", hashBytes(encapsulation), getField[[]byte](enrollment, "digests", index))
			checkBytes(t, "layer root", hashTree(encapsulations[index-keeperIndex:][:len(vectors.RoundKeys)]), getField[[]byte](layers, layerIndex))
		}
		seed := r.recoverSeed(vectors.RoundKeys[keeperIndex], Mask{
			KeeperIndex: keeperIndex, Descriptor: r.digest, Relay: getField[[]byte](enrollment, "header", "relay"),
			Roles: byte(roles), Preceding: hashArray(layers[:layerIndex]...), Encapsulation: encapsulation,
		})
		checkBytes(t, "seed", seed, expected.Seed)
		share := expandSeed(seed, len(report))
		checkBytes(t, "expansion", share, expected.Expansion)
		if residue := r.parseVector(share, decodeRoles(roles)).computeResidue(); !slices.Equal(residue[:min(max(r.version, 2), 3)], readWords(expected.Residue)) {
			t.Errorf("%s: residue is %x, expected the words of %x", expected.Comment, residue, expected.Residue)
		}
		unmasked.subtractVector(share)
	}
	if !slices.Equal(unmasked.words, readWords(vectors.Unmasked)) || unmasked.computeResidue() != [3]uint64{} {
		t.Errorf("the unmasked report is %x, expected the words of %x and a zero residue", unmasked.words, vectors.Unmasked)
	}
	for _, invalid := range vectors.InvalidMasks {
		if r.recoverSeed(vectors.RoundKeys[invalid.KeeperIndex], invalid) != nil {
			t.Errorf("%s: key confirmation succeeded", invalid.Comment)
		}
	}
}

func (f *fixture) checkSignatures(t *testing.T) {
	vectors := f.vectors
	result := f.result
	r := f.round
	proposal := computeProposalDigest(getField[object](result, "proposal"))
	abort := decodeObject(vectors.Abort)
	enrollment := hashBytes(encodeValue(decodeObject(vectors.Enrollment)["header"]))
	summary := object{"descriptor": getField[[]byte](result, "descriptor", "body"), "totals": result["totals"], "result": hashBytes(f.readFile("round.result"))}
	checkBytes(t, "first enrollment digest of the proposal", getField[[]byte](result, "proposal", "enrollments")[:len(enrollment)], enrollment)
	checkBytes(t, "summary", encodeValue(summary), getField[[]byte](decodeObject(f.readFile("round.summary")), "body"))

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
	if r.version > 1 {
		observation := decodeObject(vectors.Observation)
		messages["observation"] = r.encodeSignedMessage("observation", hashArray(observation["unanswered"], observation["participation"]))
	}
	for _, expected := range vectors.Signatures {
		checkBytes(t, expected.Purpose, ed25519.Sign(ed25519.NewKeyFromSeed(expected.PrivateKey), messages[expected.Purpose]), expected.Signature)
		delete(messages, expected.Purpose)
	}
	if len(messages) > 0 {
		t.Errorf("%d purposes have no vector", len(messages))
	}
}

func (f *fixture) checkFiles(t *testing.T) {
	vectors := f.vectors
	for _, file := range vectors.Files {
		findFailure := findResultFailure
		if filepath.Ext(file.Name) == ".summary" {
			findFailure = findSummaryFailure
		}
		if actual := findFailure(vectors.Generations, f.readFile(file.Name)); actual != file.Failure {
			t.Errorf("%s fails the check %q, expected %q", file.Name, actual, file.Failure)
		}
		if file.Failure == "" && filepath.Ext(file.Name) == ".result" {
			result := decodeObject(f.readFile(file.Name))
			r := parseRound(vectors.Generations, getField[[]byte](result, "descriptor", "body"))
			if actual := r.listImplausible(result); !slices.Equal(actual, file.Implausible) {
				t.Errorf("%s has the implausible statistics %q, expected %q", file.Name, actual, file.Implausible)
			}
			if actual := r.listOverflows(result); !slices.Equal(actual, file.Overflows) {
				t.Errorf("%s has overflows in %q, expected %q", file.Name, actual, file.Overflows)
			}
		}
	}
}

func hashTree(leaves [][]byte) []byte {
	if len(leaves) == 1 {
		return hashBytes(leaves[0])
	}
	half := len(leaves) - len(leaves)/2
	return hashBytes(slices.Concat(hashTree(leaves[:half]), hashTree(leaves[half:])))
}
