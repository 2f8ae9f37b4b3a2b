package keystore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/worker/workertest"
)

func createShare(t *testing.T) (*RoundKeys, node.RoundKeyInfo) {
	keys := openKeys(t, t.TempDir())
	info, err := keys.Create(testKeyID, &protocol.Placement{Incarnations: [3]uint64{1, 2, 3}})
	assert.RequireNoError(t, err)
	return keys, info
}

func transferShare(t *testing.T, sender, receiver *RoundKeys, info node.RoundKeyInfo) {
	recipient, err := receiver.GetRecipient(testKeyID)
	assert.RequireNoError(t, err)
	sealed, err := sender.SealShare(testKeyID, recipient)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, receiver.CombineShares(info, [][]byte{sealed}))
}

func reopenKeys(t *testing.T, keys *RoundKeys) *RoundKeys {
	assert.RequireNoError(t, keys.Close())
	return openKeys(t, keys.path)
}

func TestTwoNodesRebuildKeyAfterRestart(t *testing.T) {
	first, firstInfo := createShare(t)
	parts, _ := createParts(t, firstInfo.PublicKey, 2)
	expectedTags, err := first.Add(testKeyID, smallScope, parts)
	assert.RequireNoError(t, err)
	// The share replaces a key that was not split.
	second, _ := createKey(t)
	secondInfo := node.RoundKeyInfo{KeyID: testKeyID, PublicKey: firstInfo.PublicKey, Placement: &protocol.Placement{Slot: 1}, Epoch: firstInfo.Epoch}
	transferShare(t, first, second, secondInfo)

	first, second = reopenKeys(t, first), reopenKeys(t, second)
	checkListed(t, first, firstInfo)
	checkListed(t, second, secondInfo)
	if _, err := second.Add(testKeyID, smallScope, parts); !errors.Is(err, node.ErrRoundKeyIncomplete) {
		t.Errorf("Add with one share returned %v, expected ErrRoundKeyIncomplete", err)
	}
	transferShare(t, first, second, secondInfo)
	if tags, err := second.Add(testKeyID, smallScope, parts); err != nil || !slices.Equal(tags, expectedTags) {
		t.Errorf("tags are %v, expected %v; error %v", tags, expectedTags, err)
	}
}

func TestRecipientLeavesNoFileAndEndsWithErase(t *testing.T) {
	sender, info := createShare(t)
	receiver := openKeys(t, t.TempDir())
	recipient, err := receiver.GetRecipient(testKeyID)
	assert.RequireNoError(t, err)
	sealed, err := sender.SealShare(testKeyID, recipient)
	assert.RequireNoError(t, errors.Join(err, sender.Close()))
	if _, err := os.Stat(receiver.getKeyPath(testKeyID)); !os.IsNotExist(err) {
		t.Errorf("Stat of the key file returned %v, expected no file", err)
	}
	assert.RequireNoError(t, receiver.Erase(testKeyID))
	workertest.ExpectNoChildren(t)
	if err := receiver.CombineShares(info, [][]byte{sealed}); !errors.Is(err, node.ErrRoundKeyLost) {
		t.Errorf("CombineShares after Erase returned %v, expected ErrRoundKeyLost", err)
	}
}

func TestOnlyTheLastPlacementMayBeTorn(t *testing.T) {
	keys, info := createShare(t)
	path := keys.getKeyPath(testKeyID)
	savePlacement := func(incarnation uint64) {
		info.Placement.Incarnations[2] = incarnation
		info.Grants[1] = protocol.AgreementID{Sequence: 7, Proposal: [32]byte{8}}
		assert.RequireNoError(t, keys.SavePlacement(testKeyID, *info.Placement, info.Grants))
	}
	savePlacement(4)
	savePlacement(5)
	checkListed(t, keys, info)
	const firstOffset = publicRecordSize + shareRecordSize + epochRecordSize
	assert.RequireNoError(t, os.Truncate(path, firstOffset+3*placementRecordSize-1))
	info.Placement.Incarnations[2] = 4
	checkListed(t, keys, info)
	savePlacement(6)
	checkListed(t, keys, info)

	content, err := os.ReadFile(path)
	assert.RequireNoError(t, err)
	content[firstOffset+placementRecordSize] ^= 1
	link := filepath.Join(t.TempDir(), "link")
	assert.RequireNoError(t, errors.Join(os.WriteFile(path, content, 0o600), os.Link(path, link)))
	checkListed(t, keys)
	if erased, err := os.ReadFile(link); err != nil || !bytes.Equal(erased, make([]byte, len(content))) {
		t.Errorf("the share's file was not overwritten with zeros; error %v", err)
	}
}
