package keystore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

// Both halves of an escrow key are those of keyshare.GenerateEscrowKey, followed by those of a forwardSecureKey. A key of
// v0.4.0 or earlier lacks the latter.

// maxEscrowKeyFileSize exceeds the size of a secret that has every subtree of each depth.
const maxEscrowKeyFileSize = 1 << 17

// escrowSecret is the content of an escrow key's file.
type escrowSecret struct {
	seed     []byte
	subtrees forwardSecureKey
}

func (s *keyServer) getEscrowKeyPath(firstRound protocol.RoundID) string {
	return filepath.Join(filepath.Dir(string(s.Path)), formatEscrowKeyName(firstRound))
}

func (s *keyServer) writeEscrowSecret(firstRound protocol.RoundID, secret escrowSecret) error {
	content := storage.AppendRecord(nil, append(secret.seed, codec.Encode(secret.subtrees)...))
	return wrapStorageError(useKeyFile(os.OpenFile, s.getEscrowKeyPath(firstRound), os.O_WRONLY|os.O_CREATE, func(file *os.File, _ int64) error {
		_, err := file.WriteAt(content, 0)
		return errors.Join(err, file.Sync())
	}))
}

func (s *keyServer) readEscrowSecret(firstRound protocol.RoundID) (secret escrowSecret, _ error) {
	err := useKeyFile(os.OpenFile, s.getEscrowKeyPath(firstRound), os.O_RDONLY, func(file *os.File, size int64) error {
		content, err := readKeyRecord(file, 0, int(min(max(size, secretRecordSize), maxEscrowKeyFileSize)))
		if err != nil {
			return err
		}
		if secret.seed = content[:keyshare.SecretSize]; len(content) == keyshare.SecretSize {
			return nil
		}
		return codec.Decode(content[keyshare.SecretSize:], &secret.subtrees)
	})
	return secret, err
}

func (s *keyServer) createEscrowKey(firstRound protocol.RoundID) (publicKey []byte, err error) {
	publicKey, seed, err := keyshare.GenerateEscrowKey()
	if err != nil {
		return nil, err
	}
	rootKey, subtrees := generateForwardSecureKey()
	return append(publicKey, rootKey...), s.writeEscrowSecret(firstRound, escrowSecret{seed, subtrees})
}

func (s *keyServer) advanceEscrowKey(firstRound, newFirstRound protocol.RoundID) error {
	secret, err := s.readEscrowSecret(firstRound)
	if err != nil {
		return err
	} else if secret.subtrees == nil {
		return fmt.Errorf("escrow key %d is of an earlier release", int64(firstRound))
	}
	if secret.subtrees, err = secret.subtrees.dropRoundsBefore(newFirstRound); err != nil {
		return err
	}
	return s.writeEscrowSecret(newFirstRound, secret)
}

func (s *keyServer) sealEscrow(slot int, publicKey []byte) ([]byte, error) {
	if len(publicKey) != mask.PublicKeySize+forwardSecurePublicKeySize {
		return s.holder.SealEscrow(slot, publicKey)
	}
	sealed, err := s.holder.SealEscrow(slot, publicKey[:mask.PublicKeySize])
	if err != nil {
		return nil, err
	}
	return encryptForRound(publicKey[mask.PublicKeySize:], s.ID.Times.ID, sealed)
}

func (s *keyServer) openEscrow(request *keyRequest) (share []byte, _ error) {
	sealed := request.Sealed[0]
	secret, err := s.readEscrowSecret(request.EscrowKey)
	if err == nil && secret.subtrees != nil {
		sealed, err = secret.subtrees.decryptForRound(s.ID.Times.ID, sealed)
	}
	if err != nil {
		return nil, err
	}
	return keyshare.OpenEscrow(secret.seed, request.PublicKey, request.Placement.Slot, sealed)
}
