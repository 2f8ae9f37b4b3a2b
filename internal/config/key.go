package config

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/textfile"
)

const (
	keyBlockType    = "PRIVATE KEY"
	maxKeyFileBytes = 4096
)

// EncodeKey returns the text of an identity key file, which is PKCS #8 PEM.
func EncodeKey(key identity.PrivateKey) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key.Ed25519())
	return pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Bytes: encoded}), err
}

// LoadKey reads an identity key file. It refuses a file that every user can access.
func LoadKey(path string) (identity.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return identity.PrivateKey{}, fmt.Errorf("identity_key: %w", err)
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return identity.PrivateKey{}, fmt.Errorf("identity_key %s has mode %04o, which gives every user access: run chmod 600 on it", path, mode)
	}
	text, err := textfile.Read(path, maxKeyFileBytes)
	if err != nil {
		return identity.PrivateKey{}, fmt.Errorf("identity_key: %w", err)
	}
	if block, _ := pem.Decode(text); block != nil && block.Type == keyBlockType {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, isEd25519 := parsed.(ed25519.PrivateKey); isEd25519 {
			return identity.NewPrivateKey([ed25519.SeedSize]byte(key.Seed())), nil
		}
	}
	return identity.PrivateKey{}, fmt.Errorf("identity_key %s is not an Ed25519 private key in PEM format, as kalcount keygen writes", path)
}
