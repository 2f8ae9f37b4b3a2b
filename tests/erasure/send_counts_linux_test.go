package erasure

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/producer"
)

// eventCounts and their sizes are numbers that memory rarely has by chance, unlike small ones, round ones and addresses of code. A 64-bit
// word can still equal one, such as a duration in the runtime's statistics. A derived word follows the input, so it is found for both counts.
var eventCounts = []int{150_247, 137_803}

// countingRelay gives receipts but no acknowledgments, as a relay does in an outage of the collectors. It records each value that
// shows the events which it has received.
type countingRelay struct {
	expectedCount int
	mutex         sync.Mutex
	// idleFrameCount is the number of frames since the last one with events.
	eventCount, idleFrameCount int
	textSecrets, wordSecrets   []secret
}

func (r *countingRelay) addSecret(name string, value int) {
	word, text := binary.LittleEndian.AppendUint64(nil, uint64(value)), strconv.Itoa(value)
	if len(text) >= wordSize-len(",]") {
		r.textSecrets = append(r.textSecrets, secret{name + " " + text, [][]byte{[]byte("," + text + "]"), []byte(":" + text + ",")}})
		r.wordSecrets = append(r.wordSecrets, secret{name + " " + text, [][]byte{word}})
	}
}

func (r *countingRelay) serveConnection(connection net.Conn) {
	defer connection.Close()
	reader := bufio.NewReader(connection)
	_, _ = reader.ReadBytes('\n') // The next read fails too.
	var frameSize, totalSize, lineCount int
	for {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return
		}
		r.mutex.Lock()
		if h, isHeartbeat, _ := stream.ParseHeartbeat(line, 0); isHeartbeat && h.Sequence > 0 {
			if r.idleFrameCount++; lineCount > 0 {
				r.idleFrameCount = 0
				_, _ = connection.Write(stream.Append(nil, stream.EventError{Sequence: h.Sequence - 1, Line: int64(lineCount - 1), Cause: "invalid"}))
			}
			if lineCount > 0 && r.eventCount == r.expectedCount {
				r.addSecret("the total size", totalSize)
				r.addSecret("the log's size", totalSize+len(line))
				r.addSecret("the total event count", r.eventCount)
			}
			if lineCount == r.expectedCount {
				checksum, _ := strconv.Atoi(string(line[bytes.LastIndexByte(line, ',')+1 : len(line)-2]))
				r.addSecret("the frame's CRC", checksum)
				r.addSecret("the frame's size", frameSize)
				r.addSecret("a rejected line's index", lineCount-1)
			}
			_, _ = connection.Write(stream.Append(nil, stream.Received(frameSize)))
			frameSize, lineCount = 0, 0
		} else if line[0] == '{' {
			lineCount++
			r.eventCount++
		}
		frameSize += len(line)
		totalSize += len(line)
		r.mutex.Unlock()
	}
}

func TestSendKeepsNothingDerivedFromReceivedFrames(t *testing.T) {
	t.Parallel()
	requirePtraceCapability(t)
	for _, arguments := range []string{"--continuous", "--continuous -- cat", "--follow -", "--follow log", "--follow rotated"} {
		t.Run(arguments, func(t *testing.T) {
			for index, eventCount := range eventCounts {
				texts, words := findDerivedValues(t, arguments, eventCount)
				if len(texts) > 0 || len(words) > 0 && index == len(eventCounts)-1 {
					t.Fatalf("%v after %d events: found %q and %q", waitTimeout, eventCount, texts, words)
				} else if len(words) == 0 {
					return
				}
				t.Logf("repeating with another number of events than %d: found %q", eventCount, words)
			}
		})
	}
}

// findDerivedValues runs send, and returns the locations of the values that it has not erased within waitTimeout.
func findDerivedValues(t *testing.T, arguments string, eventCount int) (texts, words map[string]string) {
	socketPath := streamtest.NewRelay(t).SocketPath
	listener, err := net.Listen("unix", socketPath)
	assert.RequireNoError(t, err)
	defer listener.Close()
	command := exec.CommandContext(t.Context(), harness.GetBinaries(t).Kalcount, strings.Fields("send --socket "+socketPath+" "+arguments)...)
	command.Dir = t.TempDir()
	input, err := command.StdinPipe()
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	connection, err := listener.Accept()
	assert.RequireNoError(t, err)
	relay := &countingRelay{expectedCount: eventCount}
	go relay.serveConnection(connection)

	writeHeartbeat := writeEvents(t, command, input, socketPath, bytes.Repeat([]byte(`{"type":"exit_circuit"}`+"\n"), eventCount))
	var isIdle bool
	err = harness.WaitUntil(waitTimeout, "the derived values are erased", func() bool {
		time.Sleep(time.Second)
		writeHeartbeat()
		relay.mutex.Lock()
		textSecrets, wordSecrets := relay.textSecrets, relay.wordSecrets
		isIdle = relay.eventCount == eventCount && relay.idleFrameCount > 1
		relay.mutex.Unlock()
		if isIdle {
			memory := captureProcess(t, command.Process.Pid)
			texts, words = memory.findSecrets(textSecrets), memory.findSecrets(wordSecrets)
		}
		return isIdle && len(texts)+len(words) == 0
	})
	if !isIdle {
		t.Fatalf("%v: the relay has not received %d events and two further frames", err, eventCount)
	}
	return texts, words
}

// writeEvents gives events to the form of send that command is, and returns what its daemon does each second. A log is deleted
// after the frame's heartbeat, which has its CRC, and a rotated one once the follower has closed it.
func writeEvents(t *testing.T, command *exec.Cmd, input io.Writer, socketPath string, events []byte) (writeHeartbeat func()) {
	write := func(data []byte) {
		_, err := input.Write(data)
		assert.RequireNoError(t, err)
	}
	form := strings.Join(command.Args[4:], " ")
	if !strings.HasPrefix(form, "--follow") {
		// The events then fit in one frame, unless the machine is busy.
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		write(events)
		return func() {}
	}
	replaceLog := func() {}
	path := command.Dir + "/" + command.Args[5]
	if form != "--follow -" {
		replaceLog = func() {
			if form == "--follow rotated" {
				_ = os.Rename(path, path+".1") // There is no log at the start.
			}
			assert.RequireNoError(t, os.RemoveAll(path))
			log, err := os.Create(path)
			assert.RequireNoError(t, err)
			input = log
			t.Cleanup(func() { log.Close() })
			assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the follower has the log", func() bool { return hasOpenFile(command.Process.Pid, path) }))
		}
	}
	replaceLog()
	run := producer.Start(producer.GetRunFile(socketPath, streamtest.SourceName), time.Now(), write)
	run.WriteEvents(events)
	run.WriteHeartbeat(time.Now())
	replaceLog()
	return func() {
		run.WriteHeartbeat(time.Now())
		if !hasOpenFile(command.Process.Pid, path+".1") {
			assert.RequireNoError(t, os.RemoveAll(path+".1"))
		}
	}
}

func hasOpenFile(processID int, path string) bool {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processID))
	for _, entry := range entries {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", processID, entry.Name())); target == path {
			return true
		}
	}
	return false
}
