package keystore

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
)

func TestBindingOutlivesARestartAndIsErasedWithItsKey(t *testing.T) {
	keys, _ := createKey(t)
	first, second := codec.Digest{1}, codec.Digest{2}
	assert.RequireNoError(t, keys.BindProposal(testKeyID, first))
	assert.RequireNoError(t, keys.Close())
	keys = openKeys(t, keys.path)
	if listed, err := keys.List(); err != nil || len(listed) != 1 {
		t.Fatalf("%d keys are listed with error %v, expected 1", len(listed), err)
	}
	if err := keys.BindProposal(testKeyID, second); !errors.Is(err, node.ErrRoundKeyBound) {
		t.Errorf("binding a second proposal returns %v, expected %v", err, node.ErrRoundKeyBound)
	}
	assert.RequireNoError(t, keys.BindProposal(testKeyID, first))
	assert.RequireNoError(t, keys.Erase(testKeyID))
	assert.RequireNoError(t, keys.BindProposal(testKeyID, first))
	checkListed(t, keys)
}
