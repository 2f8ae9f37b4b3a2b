package client

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

func TestRelativePathsOutliveAChangeOfDirectory(t *testing.T) {
	for _, logPath := range []string{"", "log"} {
		relay := streamtest.NewRelay(t)
		directory, socketName := filepath.Split(relay.SocketPath)
		t.Chdir(directory)
		c, err := Open(socketName, Options{LogPath: logPath})
		assert.RequireNoError(t, err)
		t.Chdir(t.TempDir())
		c.ReopenLog()
		relay.Start(streamtest.Behavior{})
		sendEvents(t, c, firstEvent)
		assert.RequireNoError(t, c.Close(t.Context()))
		record := relay.GetRecord()
		if logPath != "" {
			log, err := os.ReadFile(directory + logPath)
			assert.RequireNoError(t, err)
			record = streamtest.VerifyStream(log)
		}
		record.ExpectComplete(t, firstEvent)
	}
}

func TestLogPathCanBeAPipe(t *testing.T) {
	t.Parallel()
	relay := streamtest.NewRelay(t)
	path := t.TempDir() + "/fifo"
	assert.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	c := openClient(t, relay, Options{LogPath: path})
	sendEvents(t, c, firstEvent)
	reader, err := os.Open(path)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, c.Close(t.Context()))
	data, err := io.ReadAll(reader)
	assert.RequireNoError(t, err)
	streamtest.VerifyStream(data).ExpectComplete(t, firstEvent)

	reader.Close()
	c = openClient(t, relay, Options{LogPath: path})
	sendEvents(t, c, largeEvent, largeEvent, largeEvent, largeEvent)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	expectWrapped(t, c.Close(ctx), ErrNoBye)
}
