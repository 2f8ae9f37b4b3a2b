package system

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestRestoreOfTheProcessIsCountedOnce(t *testing.T) {
	for name, test := range map[string]struct {
		restore  func(snapshot, lost *restoreDetector)
		expected uint64
	}{
		"none":     {func(_, _ *restoreDetector) {}, 0},
		"in place": {func(_, lost *restoreDetector) { lost.countRestores() }, 1},
		"into a new process, with the pipe's content": {func(snapshot, _ *restoreDetector) {
			restored, err := newRestoreDetector()
			assert.RequireNoError(t, err)
			snapshot.reader, snapshot.writer = restored.reader, restored.writer
		}, 1},
	} {
		d, err := newRestoreDetector()
		assert.RequireNoError(t, err)
		test.restore(d, &restoreDetector{reader: d.reader, writer: d.writer, inode: d.inode, serial: d.serial})
		if first, second := d.countRestores(), d.countRestores(); first != test.expected || second != test.expected {
			t.Errorf("%s: the counts are %d and %d, expected %d", name, first, second, test.expected)
		}
	}
}
