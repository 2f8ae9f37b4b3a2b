package register_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/register"
)

// Each node reads and appends in turn, so each has to prepare and to commit under a ballot of its own.
func TestUnchangedHeadIsNotSentAgain(t *testing.T) {
	c := newRunningCluster(t, 3, nil)
	head := bytes.Repeat([]byte("sum"), 100_000)
	_, err := c.update(0, func(current register.Value) (register.Value, bool) {
		current.Head = head
		return current, true
	})
	assert.RequireNoError(t, err)
	c.runFor(time.Second)
	c.sentSize = 0
	for slot := range c.nodes {
		for _, change := range []register.Change{keepValue, appendData([]byte("entry"))} {
			value, err := c.update(slot, change)
			if err != nil || !bytes.Equal(value.Head, head) {
				t.Fatalf("node %d has a head of %d bytes and the error %v", slot, len(value.Head), err)
			}
		}
	}
	if c.sentSize >= len(head) {
		t.Errorf("the requests have %d bytes, expected less than the head's %d", c.sentSize, len(head))
	}
}
