package ledger_test

import (
	"bytes"
	"io/fs"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
)

// deniedStore denies the reads of one file until it is replaced.
type deniedStore struct {
	node.Store
	deniedName string
}

func (s *deniedStore) Read(name string) ([]byte, error) {
	if name == s.deniedName {
		return nil, fs.ErrPermission
	}
	return s.Store.Read(name)
}

func (s *deniedStore) Write(name string, data []byte) error {
	if name == s.deniedName {
		s.deniedName = ""
	}
	return s.Store.Write(name, data)
}

func TestResultWithoutReadPermissionIsFetchedAgain(t *testing.T) {
	c := newCluster(t, 1)
	c.runRound(roundID)
	previous := c.findNode("keeper-0/0")
	expected, err := previous.ReadResult(roundID)
	assert.RequireNoError(t, err)
	store := &deniedStore{Store: previous.store}
	restarted := c.startNode(c.peers.Generations[0].Keepers[0], 0, previous.settings, store)
	c.runFor(10 * time.Second)
	store.deniedName = ledger.ResultDirectory + "/" + roundID.String()
	_, err = restarted.ReadResult(roundID)
	assert.ExpectError(t, err, "catching up")
	c.runFor(10 * time.Second)
	if actual, err := restarted.ReadResult(roundID); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the result has %d bytes and the error %v, expected the published %d", len(actual), err, len(expected))
	}
}
