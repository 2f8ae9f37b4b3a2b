// Package reference is a second, minimal implementation of docs/formats.md. It uses the standard library and
// generic CBOR values only, which shows that the document suffices to check the files in testdata/vectors.
package reference

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
)

// Bytes is a byte string that JSON holds in hexadecimal.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// Vectors is the content of vectors.json. All of it belongs to the round of round.result.
type Vectors struct {
	// Generations is the content of network.toml.
	Generations []Generation `json:"generations"`
	// RoundKeys holds each keeper's private round key.
	RoundKeys []Bytes `json:"round_keys"`
	// Enrollment, Report, Abort and Observation are CBOR. Masks belongs to Enrollment, and Unmasked is Report without them.
	Enrollment  Bytes  `json:"enrollment"`
	Report      Bytes  `json:"report"`
	Unmasked    Bytes  `json:"unmasked"`
	Abort       Bytes  `json:"abort"`
	Observation Bytes  `json:"observation"`
	Masks       []Mask `json:"masks"`
	// TopUpSeeds holds the seed of each keeper's noise, and SliceCounts the slices of all relays, the guards and the exits.
	TopUpSeeds  []Bytes `json:"top_up_seeds"`
	SliceCounts []int   `json:"slice_counts"`
	// InvalidMasks lists inputs for which key confirmation must fail.
	InvalidMasks []Mask      `json:"invalid_masks"`
	Signatures   []Signature `json:"signatures"`
	Files        []File      `json:"files"`
}

// Generation lists the tally first among its collectors.
type Generation struct {
	Name       string      `json:"name"`
	Start      int64       `json:"start"`
	Collectors []Collector `json:"collectors"`
}

// Collector is the tally or a keeper.
type Collector struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	PublicKey Bytes  `json:"public_key"`
}

// Mask is one keeper's share of one layer.
type Mask struct {
	Comment       string `json:"comment"`
	KeeperIndex   int    `json:"keeper_index"`
	Descriptor    Bytes  `json:"descriptor"`
	Relay         Bytes  `json:"relay"`
	Roles         byte   `json:"roles"`
	Preceding     Bytes  `json:"preceding"`
	Encapsulation Bytes  `json:"encapsulation"`
	Seed          Bytes  `json:"seed,omitempty"`
	Expansion     Bytes  `json:"expansion,omitempty"`
	// Residue is little-endian words: that of the counters, that of the sketch and, from version 3, that of the overflow words.
	Residue Bytes `json:"residue,omitempty"`
}

// Signature is a signature with the Ed25519 seed that made it.
type Signature struct {
	Purpose    string `json:"purpose"`
	PrivateKey Bytes  `json:"private_key"`
	Signature  Bytes  `json:"signature"`
}

// File names a result or a summary, and the first check that it fails. Failure is empty for a valid file.
type File struct {
	Name    string `json:"name"`
	Failure string `json:"failure,omitempty"`
	// Implausible names the statistics of a valid result that a reader must flag.
	Implausible []string `json:"implausible,omitempty"`
	// Overflows names those among them whose counters are not their totals.
	Overflows []string `json:"overflows,omitempty"`
}

// Load reads vectors.json in directory.
func Load(directory string) (*Vectors, error) {
	data, err := os.ReadFile(filepath.Join(directory, "vectors.json"))
	if err != nil {
		return nil, err
	}
	vectors := new(Vectors)
	return vectors, json.Unmarshal(data, vectors)
}
