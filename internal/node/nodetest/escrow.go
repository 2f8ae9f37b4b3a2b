package nodetest

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// EscrowKeyDirectory is the directory of a store in which RoundKeys has one file per escrow key.
	EscrowKeyDirectory = "round-key-escrow-keys"
	// EscrowStateName is the file of a store in which RoundKeys has the escrow state.
	EscrowStateName = "round-key-escrow-state"
)

// escrowKeyFile opens no round before MinRound. Package keystore enforces that by encryption, which is too slow for a simulation.
type escrowKeyFile struct {
	PublicKey, Secret []byte
	MinRound          protocol.RoundID
}

// SealedEscrow is a result of RoundKeys.SealEscrow with its arguments.
type SealedEscrow struct {
	Info              node.RoundKeyInfo
	EscrowKey, Sealed []byte
}

// OpenEscrows returns the contents of the key files that the contents of escrow key files make of escrows.
func OpenEscrows(escrows []SealedEscrow, escrowKeyFiles ...[]byte) (contents [][]byte) {
	for _, escrow := range escrows {
		for _, content := range escrowKeyFiles {
			var file escrowKeyFile
			if !bytes.Contains(content, escrow.EscrowKey) || codec.Decode(content, &file) != nil || escrow.Info.Times.ID < file.MinRound {
				continue
			}
			if share, err := keyshare.OpenEscrow(file.Secret, escrow.Info.PublicKey, escrow.Info.Placement.Slot, escrow.Sealed); err == nil {
				contents = append(contents, codec.Encode(keyFile{Info: escrow.Info, Secret: share}))
			}
		}
	}
	return contents
}

func formatEscrowKeyName(firstRound protocol.RoundID) string {
	return fmt.Sprint(EscrowKeyDirectory, "/", int64(firstRound))
}

// CreateEscrowKey implements node.RoundKeys.
func (r *RoundKeys) CreateEscrowKey(firstRound protocol.RoundID) ([]byte, error) {
	defer r.lock()()
	publicKey, secret, err := keyshare.GenerateEscrowKey()
	if err != nil {
		return nil, err
	}
	return publicKey, r.store.Write(formatEscrowKeyName(firstRound), codec.Encode(escrowKeyFile{PublicKey: publicKey, Secret: secret}))
}

func (r *RoundKeys) readEscrowKey(firstRound protocol.RoundID) (file escrowKeyFile, _ error) {
	content, err := r.store.Read(formatEscrowKeyName(firstRound))
	err = errors.Join(err, codec.Decode(content, &file))
	return file, err
}

// AdvanceEscrowKey implements node.RoundKeys.
func (r *RoundKeys) AdvanceEscrowKey(firstRound, newFirstRound protocol.RoundID) error {
	defer r.lock()()
	file, err := r.readEscrowKey(firstRound)
	if err != nil {
		return err
	}
	file.MinRound = max(file.MinRound, newFirstRound)
	return r.store.Write(formatEscrowKeyName(newFirstRound), codec.Encode(file))
}

// ListEscrowKeys implements node.RoundKeys.
func (r *RoundKeys) ListEscrowKeys() ([]protocol.RoundID, error) {
	defer r.lock()()
	names, err := r.store.List(EscrowKeyDirectory)
	ids := make([]protocol.RoundID, len(names))
	for index, name := range names {
		_, scanErr := fmt.Sscan(name, (*int64)(&ids[index]))
		err = errors.Join(err, scanErr)
	}
	return ids, err
}

// EraseEscrowKey implements node.RoundKeys.
func (r *RoundKeys) EraseEscrowKey(firstRound protocol.RoundID) error {
	defer r.lock()()
	return r.store.Remove(formatEscrowKeyName(firstRound))
}

// SealEscrow implements node.RoundKeys.
func (r *RoundKeys) SealEscrow(id node.KeyID, slot int, escrowKey []byte) ([]byte, error) {
	defer r.lock()()
	file, readErr := r.readFile(id)
	holder, err := r.ensureHolder(id, false)
	if err := errors.Join(readErr, err); err != nil {
		return nil, err
	}
	sealed, err := holder.SealEscrow(slot, escrowKey)
	if file.Info.Placement = (&protocol.Placement{Slot: slot}); err == nil && r.OnEscrow != nil {
		r.OnEscrow(SealedEscrow{file.Info, escrowKey, sealed})
	}
	return sealed, err
}

// OpenEscrow implements node.RoundKeys.
func (r *RoundKeys) OpenEscrow(info node.RoundKeyInfo, firstRound protocol.RoundID, sealed []byte) error {
	defer r.lock()()
	delete(r.holders, info.KeyID)
	file, err := r.readEscrowKey(firstRound)
	if err != nil {
		return err
	} else if info.Times.ID < file.MinRound {
		return fmt.Errorf("the escrow key does not cover round %s", info.Times.ID)
	}
	share, err := keyshare.OpenEscrow(file.Secret, info.PublicKey, info.Placement.Slot, sealed)
	if err != nil {
		return err
	}
	return r.writeFile(keyFile{Info: info, Secret: share})
}

// ReadEscrowState implements node.RoundKeys.
func (r *RoundKeys) ReadEscrowState() ([]byte, error) {
	defer r.lock()()
	data, err := r.store.Read(EscrowStateName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return nil, nil
	}
	return data, err
}

// WriteEscrowState implements node.RoundKeys.
func (r *RoundKeys) WriteEscrowState(data []byte) error {
	defer r.lock()()
	return r.store.Write(EscrowStateName, data)
}

// IsShare reports whether content is that of an intact key file with a share.
func IsShare(content []byte) bool {
	var file keyFile
	return codec.Decode(content, &file) == nil && file.Info.Placement != nil
}

// RemoveGrants returns the content of a key file as it was before the node granted any agreement.
func RemoveGrants(content []byte) []byte {
	var file keyFile
	if codec.Decode(content, &file) != nil {
		return content
	}
	file.Info.Grants = protocol.Grants{}
	return codec.Encode(file)
}
