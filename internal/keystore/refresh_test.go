package keystore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestRefreshOverwritesTheFormerShareAndKeepsTheKey(t *testing.T) {
	first, firstInfo := createShare(t)
	second := openKeys(t, t.TempDir())
	secondInfo := firstInfo
	secondInfo.Placement = &protocol.Placement{Slot: 1}
	transferShare(t, first, second, secondInfo)
	link := filepath.Join(t.TempDir(), "link")
	assert.RequireNoError(t, os.Link(first.getKeyPath(testKeyID), link))

	firstInfo.Epoch, secondInfo.Epoch = firstInfo.Epoch.ComputeNext(2), firstInfo.Epoch.ComputeNext(2)
	assert.RequireNoError(t, errors.Join(first.RefreshShare(firstInfo), first.RefreshShare(firstInfo)))
	if content, err := os.ReadFile(link); err != nil || !bytes.Equal(content, make([]byte, len(content))) {
		t.Errorf("the former share was not overwritten with zeros; error %v", err)
	}
	first, second = reopenKeys(t, first), reopenKeys(t, second)
	assert.RequireNoError(t, second.RefreshShare(secondInfo))
	checkListed(t, first, firstInfo)
	checkListed(t, second, secondInfo)
	transferShare(t, first, second, secondInfo)
	parts, _ := createParts(t, firstInfo.PublicKey, 1)
	if tags, err := second.Add(testKeyID, smallScope, parts); err != nil || tags[0].Refusal != "" {
		t.Errorf("tags are %v with error %v, expected the rebuilt key to open the part", tags, err)
	}
	firstInfo.Epoch = firstInfo.Epoch.ComputeNext(0)
	if err := first.RefreshShare(firstInfo); !errors.Is(err, node.ErrRoundKeyLost) {
		t.Errorf("refreshing the excluded slot returns %v, expected %v", err, node.ErrRoundKeyLost)
	}
}

func TestInterruptedRefreshLeavesNoSecondShare(t *testing.T) {
	keys, info := createShare(t)
	interruptRefresh := func() {
		assert.RequireNoError(t, os.WriteFile(keys.getKeyPath(testKeyID)+replacementSuffix, []byte("share"), 0o600))
	}
	interruptRefresh()
	checkListed(t, keys, info)
	interruptRefresh()
	assert.RequireNoError(t, keys.Erase(testKeyID))
	requireEmptyDirectory(t, keys.path)
}
