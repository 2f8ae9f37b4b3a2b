package erasure

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
)

func TestRelayKeepsNoCopyOfACausePerRejectedLine(t *testing.T) {
	t.Parallel()
	// The runtime itself collects the garbage only after 2 minutes.
	const rejectedCount, erasureTimeout = 200, 30 * time.Second
	r := startFixture(t).relays[0]
	s := r.getSource(t)
	s.stream.WriteEvents(bytes.Repeat([]byte(`{"type":"exit_stream","port":1,"bytes_read":"12"}`+"\n"), rejectedCount))
	s.closeFrame()
	// Without a source, the relay creates no further layer, after which it would collect its garbage too.
	assert.RequireNoError(t, s.connection.Close())
	var copyCount int
	err := harness.WaitUntil(erasureTimeout, "the erasure of the causes", func() bool {
		time.Sleep(time.Second)
		copyCount = 0
		for _, region := range captureMemory(t, r.Node) {
			copyCount += bytes.Count(region.data, []byte(`exit_stream event: field`))
		}
		return copyCount < rejectedCount/20
	})
	if err != nil {
		t.Errorf("%v: the relay has %d copies after %d rejected lines", err, copyCount, rejectedCount)
	}
}

func TestSendErasesAFilesEventsWhileItWaitsForTheOutcome(t *testing.T) {
	t.Parallel()
	requirePtraceCapability(t)
	socketPath, path := streamtest.NewRelay(t).SocketPath, t.TempDir()+"/events.jsonl"
	events := strings.Repeat(`{"type":"guard_connection","client":"`+ipv6Prefix+`1"}`+"\n", 1000)
	listener, err := net.Listen("unix", socketPath)
	assert.RequireNoError(t, errors.Join(err, os.WriteFile(path, []byte(events), 0o600)))
	defer listener.Close()
	command := exec.CommandContext(t.Context(), harness.GetBinaries(t).Kalcount, "send", "--socket", socketPath, path)
	assert.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	connection, err := listener.Accept()
	assert.RequireNoError(t, err)
	defer connection.Close()
	_, err = connection.Write(stream.Append(nil, stream.Welcome{Counting: true, BatchID: "id"}))
	for lines := bufio.NewScanner(connection); lines.Scan() && lines.Text() != `["commit"]`; {
		continue
	}
	_, receiptErr := connection.Write(stream.Append(nil, stream.Received(len(events))))
	assert.RequireNoError(t, errors.Join(err, receiptErr))
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the erasure of the events", func() bool {
		time.Sleep(time.Second)
		return len(captureProcess(t, command.Process.Pid).findSecrets(listTextSecrets())) == 0
	}))
}
