package client

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// The writer is paused between its check of the path and its write, while a rotation compresses the old file and then destroys it.
func TestWriteAfterTheCompressionOfTheLogIsRepeated(t *testing.T) {
	path := t.TempDir() + "/log"
	var compressed []byte
	original := writeLog
	t.Cleanup(func() { writeLog = original })
	hasStart := make(chan struct{}, 1)
	writeLog = func(file *os.File, data []byte) (int, error) {
		if compressed == nil && bytes.Contains(data, []byte(firstEvent)) {
			var err error
			if compressed, err = os.ReadFile(path); errors.Join(err, os.Remove(path), os.WriteFile(path, nil, logMode)) != nil {
				t.Error("the rotation has failed")
			}
		} else if len(hasStart) == 0 {
			hasStart <- struct{}{}
		}
		return original(file, data)
	}
	c := openClient(t, streamtest.NewRelay(t), Options{LogPath: path, Undated: true})
	<-hasStart
	sendEvents(t, c, firstEvent)
	c.WriteHeartbeat()
	sendEvents(t, c, secondEvent)
	assert.RequireNoError(t, c.Close(t.Context()))
	log, err := os.ReadFile(path)
	assert.RequireNoError(t, err)
	var violation error
	if record := streamtest.VerifyStream(append(compressed, log...)); len(record.Events) != 2 || !record.HasEnded() {
		violation = fmt.Errorf("the logs have the events %q, expected both", record.Events)
	}
	knownissue.ExpectFailure(t, "shred-overwrites-late-write", violation, "expected both")
}
