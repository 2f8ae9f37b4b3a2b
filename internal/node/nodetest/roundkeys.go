package nodetest

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// KeyDirectory is the directory of a store in which RoundKeys has one file per key, named by keyNameFormat.
const (
	KeyDirectory  = "round-keys"
	keyNameFormat = "%d-%d-%d-%d"
)

// PartLogDirectory is the directory of a store in which RoundKeys has the part logs, named by partLogNameFormat.
const (
	PartLogDirectory  = "round-key-parts"
	partLogNameFormat = "%d-%d-%d"
)

// RoundKeys is a node.RoundKeys that runs in the calling process. The zero value has an empty store of its own.
type RoundKeys struct {
	// OnEscrow, if set, observes each share that is sealed to an escrow key.
	OnEscrow func(SealedEscrow)
	// BeginLoad is the argument of SetLoadMonitor. No load calls it, since none syncs.
	BeginLoad func() (endLoad func())

	mutex   sync.Mutex
	store   node.Store
	holders map[node.KeyID]*keyshare.Holder
}

type keyFile struct {
	Info     node.RoundKeyInfo
	Secret   []byte
	Proposal codec.Digest
}

// NewRoundKeys returns the keys in store, as after a start.
func NewRoundKeys(store node.Store) *RoundKeys { return &RoundKeys{store: store} }

// lock returns the function that unlocks r.
func (r *RoundKeys) lock() func() {
	r.mutex.Lock()
	if r.store == nil {
		r.store = NewStore()
	}
	if r.holders == nil {
		r.holders = map[node.KeyID]*keyshare.Holder{}
	}
	return r.mutex.Unlock
}

// SetLoadMonitor implements node.RoundKeys.
func (r *RoundKeys) SetLoadMonitor(beginLoad func() (endLoad func())) { r.BeginLoad = beginLoad }

// Clone returns a copy of the files, as after a restart. The store must be a *Store.
func (r *RoundKeys) Clone() *RoundKeys {
	defer r.lock()()
	return NewRoundKeys(r.store.(*Store).Clone())
}

// DropWorkers forgets everything that is not stored, as when the worker processes crash.
func (r *RoundKeys) DropWorkers() {
	defer r.lock()()
	clear(r.holders)
}

// ListWholeKeys returns the times of the keys that are whole in memory, ordered by round.
func (r *RoundKeys) ListWholeKeys() (whole []protocol.Times) {
	defer r.lock()()
	for id, holder := range r.holders {
		if _, err := holder.GetAccumulator(); err == nil {
			whole = append(whole, id.Times)
		}
	}
	slices.SortFunc(whole, compareTimes)
	return whole
}

// CanRebuildKey reports whether the contents of key files, from any disks, give one of their round keys.
func CanRebuildKey(contents ...[]byte) bool {
	secrets := map[string][][]byte{}
	for _, content := range contents {
		var file keyFile
		if codec.Decode(content, &file) != nil {
			continue
		}
		publicKey := string(file.Info.PublicKey)
		secrets[publicKey] = append(secrets[publicKey], file.Secret)
		if _, err := keyshare.Rebuild(secrets[publicKey]...); err == nil {
			return true
		}
	}
	return false
}

// CanDecryptSum reports whether ballot gives its sum, with the help of other ballots and of the contents of key files.
func CanDecryptSum(ballot protocol.Ballot, others []protocol.Ballot, contents ...[]byte) bool {
	canDecryptWith := func(pieces *keyshare.SumKey) bool {
		epochs := []keyshare.Epoch{ballot.Epoch, ballot.Epoch.ComputeNext(0), ballot.Epoch.ComputeNext(1), ballot.Epoch.ComputeNext(2)}
		return slices.ContainsFunc(epochs, func(epoch keyshare.Epoch) bool { return ballot.CompleteSumKey(pieces, epoch) != nil })
	}
	return ballot.SumKey == nil || canDecryptWith(ballot.SumKey) ||
		slices.ContainsFunc(others, func(other protocol.Ballot) bool { return other.SumKey != nil && canDecryptWith(other.SumKey) }) ||
		slices.ContainsFunc(contents, func(content []byte) bool {
			var file keyFile
			var holder keyshare.Holder
			if codec.Decode(content, &file) != nil || file.Info.Placement == nil || holder.Load(file.Info.PublicKey, file.Secret) != nil {
				return false
			}
			_, _ = holder.Refresh(file.Info.Placement.Slot, ballot.Epoch) // A share that cannot advance stays as it is.
			pieces, err := holder.DeriveSumKey(file.Info.Placement.Slot, ballot.Proposal)
			return err == nil && canDecryptWith(pieces)
		})
}

func compareTimes(a, b protocol.Times) int {
	return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.End, b.End), cmp.Compare(a.Expiry, b.Expiry))
}

func formatKeyName(id node.KeyID) string {
	return KeyDirectory + "/" + fmt.Sprintf(keyNameFormat, int64(id.Times.ID), id.Times.End, id.Times.Expiry, id.Index)
}

func (r *RoundKeys) readFile(id node.KeyID) (file keyFile, err error) {
	content, err := r.store.Read(formatKeyName(id))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return file, fmt.Errorf("%w: %w", node.ErrRoundKeyLost, err)
	} else if err != nil {
		return file, err
	}
	return file, codec.Decode(content, &file)
}

// writeFile drops the holder after an error, so that the next one loads what the store holds.
func (r *RoundKeys) writeFile(file keyFile) error {
	err := r.store.Write(formatKeyName(file.Info.KeyID), codec.Encode(file))
	if err != nil {
		delete(r.holders, file.Info.KeyID)
	}
	return err
}

// ensureHolder returns an empty holder if there is no file, provided that allowsEmpty is set.
func (r *RoundKeys) ensureHolder(id node.KeyID, allowsEmpty bool) (*keyshare.Holder, error) {
	if holder := r.holders[id]; holder != nil {
		return holder, nil
	}
	holder := new(keyshare.Holder)
	file, err := r.readFile(id)
	if err == nil {
		err = holder.Load(file.Info.PublicKey, file.Secret)
	}
	if err != nil && (!allowsEmpty || !errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	}
	r.holders[id] = holder
	return holder, nil
}

// List implements node.RoundKeys.
func (r *RoundKeys) List() (infos []node.RoundKeyInfo, err error) {
	defer r.lock()()
	names, err := r.store.List(KeyDirectory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var id node.KeyID
		if _, err := fmt.Sscanf(name, keyNameFormat, (*int64)(&id.Times.ID), &id.Times.End, &id.Times.Expiry, &id.Index); err != nil {
			return nil, err
		}
		file, err := r.readFile(id)
		if errors.Is(err, node.ErrRoundKeyLost) {
			err = r.store.Remove(formatKeyName(id))
		} else {
			infos = append(infos, file.Info)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(infos, func(a, b node.RoundKeyInfo) int {
		return cmp.Or(compareTimes(a.Times, b.Times), cmp.Compare(a.Index, b.Index))
	})
	return infos, nil
}

// Create implements node.RoundKeys.
func (r *RoundKeys) Create(id node.KeyID, placement *protocol.Placement) (_ node.RoundKeyInfo, err error) {
	defer r.lock()()
	holder := new(keyshare.Holder)
	file := keyFile{Info: node.RoundKeyInfo{KeyID: id, Placement: placement}}
	if placement == nil {
		file.Info.PublicKey, file.Secret, err = holder.Generate()
	} else {
		file.Info.PublicKey, file.Secret, err = holder.GenerateSplit(placement.Slot)
		file.Info.Epoch = keyshare.FirstEpoch
	}
	if err != nil {
		return node.RoundKeyInfo{}, err
	}
	r.holders[id] = holder
	return file.Info, r.writeFile(file)
}

// BindProposal implements node.RoundKeys.
func (r *RoundKeys) BindProposal(id node.KeyID, proposal codec.Digest) error {
	defer r.lock()()
	file, err := r.readFile(id)
	if errors.Is(err, node.ErrRoundKeyLost) {
		return nil
	} else if err != nil {
		return err
	}
	if file.Proposal != (codec.Digest{}) && file.Proposal != proposal {
		return node.ErrRoundKeyBound
	}
	file.Proposal = proposal
	return r.writeFile(file)
}

// Erase implements node.RoundKeys.
func (r *RoundKeys) Erase(id node.KeyID) error {
	defer r.lock()()
	delete(r.holders, id)
	return r.store.Remove(formatKeyName(id))
}

// Unload implements node.RoundKeys.
func (r *RoundKeys) Unload(id node.KeyID) {
	defer r.lock()()
	delete(r.holders, id)
}

// RenewLeases implements node.RoundKeys. The leases of the rounds before firstRound end at once, and no others do.
func (r *RoundKeys) RenewLeases(firstRound protocol.RoundID, _ time.Duration) {
	defer r.lock()()
	maps.DeleteFunc(r.holders, func(id node.KeyID, _ *keyshare.Holder) bool { return id.Times.ID < firstRound })
}

func formatPartLogName(times protocol.Times) string {
	return PartLogDirectory + "/" + fmt.Sprintf(partLogNameFormat, int64(times.ID), times.End, times.Expiry)
}

// OpenPartLog implements node.RoundKeys.
func (r *RoundKeys) OpenPartLog(times protocol.Times, visit func(position int64, record []byte)) (node.Log, error) {
	defer r.lock()()
	return r.store.OpenLog(formatPartLogName(times), visit)
}

// ListPartLogs implements node.RoundKeys.
func (r *RoundKeys) ListPartLogs() ([]protocol.Times, error) {
	defer r.lock()()
	names, err := r.store.List(PartLogDirectory)
	logs := make([]protocol.Times, len(names))
	for index, name := range names {
		_, scanErr := fmt.Sscanf(name, partLogNameFormat, (*int64)(&logs[index].ID), &logs[index].End, &logs[index].Expiry)
		err = errors.Join(err, scanErr)
	}
	return logs, err
}

// RemovePartLog implements node.RoundKeys.
func (r *RoundKeys) RemovePartLog(times protocol.Times) error {
	defer r.lock()()
	return r.store.Remove(formatPartLogName(times))
}

// GetRecipient implements node.RoundKeys.
func (r *RoundKeys) GetRecipient(id node.KeyID) ([]byte, error) {
	defer r.lock()()
	holder, err := r.ensureHolder(id, true)
	if err != nil {
		return nil, err
	}
	return holder.GetRecipient()
}

// SealShare implements node.RoundKeys.
func (r *RoundKeys) SealShare(id node.KeyID, recipient []byte) ([]byte, error) {
	holder, err := r.findHolder(id)
	if err != nil {
		return nil, err
	}
	return holder.Seal(recipient)
}

// CombineShares implements node.RoundKeys.
func (r *RoundKeys) CombineShares(info node.RoundKeyInfo, sealed [][]byte) error {
	defer r.lock()()
	holder, err := r.ensureHolder(info.KeyID, false)
	if err != nil {
		return err
	}
	share, err := holder.Combine(info.PublicKey, info.Placement.Slot, sealed)
	if share == nil {
		return err
	}
	return r.writeFile(keyFile{Info: info, Secret: share})
}

// RefreshShare implements node.RoundKeys.
func (r *RoundKeys) RefreshShare(info node.RoundKeyInfo) error {
	defer r.lock()()
	file, readErr := r.readFile(info.KeyID)
	holder, err := r.ensureHolder(info.KeyID, false)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	if file.Secret, err = holder.Refresh(info.Placement.Slot, info.Epoch); err != nil {
		return err
	}
	file.Info = info
	return r.writeFile(file)
}

// DeriveSuccessorPieces implements node.RoundKeys.
func (r *RoundKeys) DeriveSuccessorPieces(id node.KeyID, slot int, proposal codec.Digest) (*keyshare.SuccessorPieces, error) {
	holder, err := r.findHolder(id)
	if err != nil {
		return nil, err
	}
	return holder.DeriveSuccessorPieces(slot, proposal)
}

// SavePlacement implements node.RoundKeys.
func (r *RoundKeys) SavePlacement(id node.KeyID, placement protocol.Placement, grants protocol.Grants) error {
	defer r.lock()()
	file, err := r.readFile(id)
	if err != nil {
		return err
	}
	file.Info.Placement = &placement
	file.Info.Grants = grants
	return r.writeFile(file)
}

// DeriveSumKey implements node.RoundKeys.
func (r *RoundKeys) DeriveSumKey(id node.KeyID, slot int, proposal codec.Digest) (*keyshare.SumKey, error) {
	holder, err := r.findHolder(id)
	if err != nil {
		return nil, err
	}
	return holder.DeriveSumKey(slot, proposal)
}

func (r *RoundKeys) findHolder(id node.KeyID) (*keyshare.Holder, error) {
	defer r.lock()()
	return r.ensureHolder(id, false)
}

func (r *RoundKeys) findAccumulator(id node.KeyID) (*mask.Accumulator, error) {
	holder, err := r.findHolder(id)
	if err != nil {
		return nil, err
	}
	return holder.GetAccumulator()
}

// Add implements node.RoundKeys.
func (r *RoundKeys) Add(id node.KeyID, scope mask.Scope, parts []mask.Part) ([]mask.Tag, error) {
	accumulator, err := r.findAccumulator(id)
	if err != nil {
		return nil, err
	}
	return accumulator.Add(scope, parts), nil
}

// Sum implements node.RoundKeys.
func (r *RoundKeys) Sum(id node.KeyID, scope mask.Scope, proposal codec.Digest, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error) {
	holder, err := r.findHolder(id)
	if err != nil {
		return mask.Sum{}, err
	}
	return holder.Sum(scope, proposal, enrollments, topUp)
}

// DeriveAuditPadKey implements node.RoundKeys.
func (r *RoundKeys) DeriveAuditPadKey(id node.KeyID) ([]byte, error) {
	accumulator, err := r.findAccumulator(id)
	if err != nil {
		return nil, err
	}
	return accumulator.DeriveAuditPadKey(), nil
}

// PrepareSum implements node.RoundKeys.
func (r *RoundKeys) PrepareSum(id node.KeyID, scope mask.Scope, enrollments []codec.Digest) error {
	accumulator, err := r.findAccumulator(id)
	if err == nil {
		accumulator.PrepareSum(scope, enrollments)
	}
	return err
}
