package installed

import (
	"crypto/ed25519"
	"crypto/rand"
	"os"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/storage"
)

// WriteConfig validates cfg and stores it at path, replacing any file there.
func WriteConfig(path string, cfg *config.Config) error {
	text, err := cfg.Encode()
	if err != nil {
		return err
	}
	if _, err := config.Parse(path, text); err != nil {
		return err
	}
	return storage.ReplaceFile(path, text)
}

// WriteNetwork stores generations at path, replacing any file there.
func WriteNetwork(path string, generations network.Generations) error {
	text, err := config.EncodeNetwork(generations)
	if err != nil {
		return err
	}
	return storage.ReplaceFile(path, text)
}

// GenerateKey creates an identity key file at path, which must not exist.
func GenerateKey(path string) (identity.PrivateKey, error) {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:])
	key := identity.NewPrivateKey(seed)
	return key, WriteKey(path, key)
}

// WriteKey stores key with mode 0600 at path, which must not exist.
func WriteKey(path string, key identity.PrivateKey) error {
	text, err := config.EncodeKey(key)
	if err != nil {
		return err
	}
	return storage.CreateFile(path, text, 0o600)
}

// RosterLineFileName is the file beside a relay's configuration that holds the line which init has printed.
const RosterLineFileName = "roster-line.csv"

// ProtectConfig makes a configuration that a command has created private, if it may hold a password.
func ProtectConfig(cfg *config.Config) error {
	if !cfg.MayHoldPassword() {
		return nil
	}
	return os.Chmod(cfg.Path, 0o600)
}
