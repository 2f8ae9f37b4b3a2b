// Package identity defines the long-term Ed25519 keys of relays and collectors and their text forms.
package identity

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"log/slog"
)

// PublicKey identifies a node. Its text form is 64 hexadecimal digits.
type PublicKey [ed25519.PublicKeySize]byte

// ParsePublicKey parses the text form of a public key, in either letter case.
func ParsePublicKey(text string) (PublicKey, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != ed25519.PublicKeySize {
		return PublicKey{}, fmt.Errorf("public key %.80q is not 64 hexadecimal digits", text)
	}
	return PublicKey(decoded), nil
}

// String returns the text form of the key.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k, err = ParsePublicKey(string(text))
	return err
}

// MarshalBinary gives the CBOR encoding of the array without reflection on each byte.
func (k *PublicKey) MarshalBinary() ([]byte, error) { return k[:], nil }

// UnmarshalBinary pads or truncates data, as the CBOR library does for an array.
func (k *PublicKey) UnmarshalBinary(data []byte) error {
	clear(k[copy(k[:], data):])
	return nil
}

// PrivateKey signs for one node. Formatting or logging it shows only the public key.
type PrivateKey struct {
	key ed25519.PrivateKey
}

// NewPrivateKey derives a private key from a uniformly random seed.
func NewPrivateKey(seed [ed25519.SeedSize]byte) PrivateKey {
	return PrivateKey{ed25519.NewKeyFromSeed(seed[:])}
}

// Public returns the public key.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// Ed25519 returns the key in the form that crypto/ed25519 and crypto/tls take.
func (k PrivateKey) Ed25519() ed25519.PrivateKey { return k.key }

// Format implements fmt.Formatter.
func (k PrivateKey) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "private key of %s", k.Public())
}

// LogValue implements slog.LogValuer.
func (k PrivateKey) LogValue() slog.Value { return slog.StringValue(fmt.Sprint(k)) }
