package logfile

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestShreddingOfANumberedLogIsALossOnlyWithUnreadLines(t *testing.T) {
	for _, rotationCount := range []int{1, maxOpenFileCount + 1} {
		for unreadCount, expectedErr := range []error{nil, errCountMismatch} {
			l := openTestLog(t, "")
			oldest := l.openWriter("")
			for index := range rotationCount {
				l.appendOnce(formatHeartbeat(index, 0, false))
				assert.RequireNoError(t, l.poll())
				l.renameFile("", fmt.Sprint(".", index))
				l.appendOnce("")
			}
			if unreadCount > 0 {
				l.writeText(oldest, "{}\n")
			}
			assert.RequireNoError(t, os.WriteFile(l.path+".0", []byte("shredded"), 0o600))
			assert.RequireNoError(t, l.poll())
			l.appendOnce(formatHeartbeat(rotationCount, unreadCount, false))
			if err := l.poll(); !errors.Is(err, expectedErr) {
				t.Errorf("rotationCount %d, unreadCount %d: error is %v, expected %v", rotationCount, unreadCount, err, expectedErr)
			}
		}
	}
}
