package erasure

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net"
	"regexp"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/producer"
)

var (
	checksumPattern   = regexp.MustCompile(`},\d{7,}]`)
	frameReplyPattern = regexp.MustCompile(`"received",\d+]|"line":\d+,`)
)

// source sends a relay one frame for each second, when the test says so. To the relay, a late frame is a backlog.
type source struct {
	t          *testing.T
	stream     *producer.Stream
	connection net.Conn
	replies    *bufio.Scanner
	// latestWrite is a heartbeat between frames. A new connection starts with it.
	latestWrite []byte
	// frameValues has the receipts, the indexes of rejected lines and the checksums of each closed frame, which depend on its events.
	frameValues [][][]byte
}

// getSource returns the relay's source for use in t, which may be a subtest.
func (r *relay) getSource(t *testing.T) *source {
	r.source.t = t
	return r.source
}

func openSource(t *testing.T, r *relay) *source {
	s := &source{t: t}
	s.connect(r)
	s.stream = producer.Start(producer.GetRunFile(r.GetEventSocket(), "daemon-1"), time.Now(), func(data []byte) {
		s.latestWrite = data
		s.write(data)
	})
	s.stream.IsBackdating = true
	return s
}

func (s *source) connect(r *relay) {
	assert.RequireNoError(s.t, r.WaitUntilListening(waitTimeout))
	connection, err := net.Dial("unix", r.GetEventSocket())
	assert.RequireNoError(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	s.connection = connection
	s.replies = bufio.NewScanner(connection)
	s.write(append([]byte(`["hello",{"version":2}]`+"\n"), s.latestWrite...))
	// A relay listens before it resumes from its checkpoint, and answers only once it has added that layer and erased its secrets.
	if !s.replies.Scan() {
		s.t.Fatalf("the connection ended before the welcome: %v", s.replies.Err())
	}
}

func (s *source) write(data []byte) {
	assert.RequireNoError(s.t, s.connection.SetDeadline(time.Now().Add(2*waitTimeout)))
	_, err := s.connection.Write(data)
	assert.RequireNoError(s.t, err)
}

// advanceTo writes the heartbeat of each second up to the given Unix second, none before its time.
func (s *source) advanceTo(second int64) {
	for s.stream.Second < second {
		dueTime := time.Unix(s.stream.Second+1, 0)
		time.Sleep(time.Until(dueTime))
		s.stream.WriteHeartbeat(dueTime)
	}
}

// closeFrame returns once the relay has counted the current frame.
func (s *source) closeFrame() {
	s.advanceTo(s.stream.Second + 1)
	values := checksumPattern.FindAll(s.latestWrite, -1)
	for s.replies.Scan() {
		values = append(values, frameReplyPattern.FindAll(bytes.Clone(s.replies.Bytes()), -1)...)
		var kind string
		var ack struct {
			Sequence int64
			Counted  bool
		}
		if json.Unmarshal(s.replies.Bytes(), &[]any{&kind, &ack}) != nil || kind != "ack" || ack.Sequence != s.stream.Sequence {
			continue
		}
		if !ack.Counted {
			s.t.Fatalf("reply is %s, expected that the frame is counted", s.replies.Bytes())
		}
		s.frameValues = append(s.frameValues, values)
		return
	}
	s.t.Fatalf("the connection ended before the ack of heartbeat %d: %v", s.stream.Sequence, s.replies.Err())
}
