package client

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

func redirectLog(t *testing.T, output io.Writer) {
	log.SetOutput(output)
	t.Cleanup(func() { log.SetOutput(os.Stderr) })
}

func TestDefaultOptionsLogEachCauseOnce(t *testing.T) {
	var output bytes.Buffer
	redirectLog(t, &output)
	relay := streamtest.NewRelay(t)
	clock := &testClock{}
	c := openClient(t, relay, Options{Source: "undeclared", Now: clock.getTime})
	time.Sleep(600 * time.Millisecond)
	relay.Start(streamtest.Behavior{})
	for range 3 {
		sendEvents(t, c, "invalid", `{"misspelled":1}`)
		clock.stepBy(time.Second)
	}
	expectWrapped(t, c.Close(t.Context()), ErrDiscarded)
	expected := []string{"sources/undeclared", "cannot connect", "connected to the relay", streamtest.RejectionCause, streamtest.WarningCause}
	assert.ExpectText(t, output.String(), expected...)
	if strings.Count(output.String(), "\n") != len(expected) {
		t.Errorf("the log is %s, expected %d entries", &output, len(expected))
	}
}

func TestRelayThatNeverAnswersIsOneOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := net.Pipe()
		var reasons string
		c := openClient(t, streamtest.NewRelay(t), Options{
			Dial:     func(context.Context, string) (net.Conn, error) { return connection, nil },
			OnOutage: func(reason string) { reasons += reason },
		})
		time.Sleep(time.Minute)
		if c.Abort(); reasons != "the relay has not answered" {
			t.Errorf("the reasons are %q, expected one outage", reasons)
		}
	})
}

func TestDefaultLogIsBounded(t *testing.T) {
	var output bytes.Buffer
	redirectLog(t, &output)
	c := openClient(t, streamtest.StartRelay(t, streamtest.Behavior{}), Options{})
	for index := range 100 {
		c.options.OnRejected(Rejection{Cause: strings.Repeat("x", index/2) + " at byte " + strings.Repeat("1", index)})
	}
	c.Abort()
	if text := output.String(); strings.Count(text, "\n") != 32 || strings.Contains(text, "at byte") {
		t.Errorf("the log is %s, expected 32 entries without offsets", text)
	}
}

func TestBlockedLogDelaysNeitherAReconnectionNorClose(t *testing.T) {
	reader, writer := io.Pipe()
	redirectLog(t, writer)
	defer reader.Close()
	relay := streamtest.NewRelay(t)
	c := openClient(t, relay, Options{})
	sendEvents(t, c, "invalid")
	relay.Start(streamtest.Behavior{})
	assert.RequireNoError(t, c.Close(t.Context()))
	relay.GetRecord().ExpectComplete(t, "invalid")
}
