package transport

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// abortDelay lets the reader receive the TLS alert that explains a failed write before the socket closes.
const abortDelay = 200 * time.Millisecond

// outgoingFrame holds either a message or its encoding.
type outgoingFrame struct {
	requestID uint64
	message   protocol.Message
	payload   []byte
}

// writeTo encodes the message of f, unless f has a payload, and writes the frame.
func (f outgoingFrame) writeTo(stream *stream) error {
	if f.payload != nil {
		return stream.writeFrame(f.requestID, f.payload)
	}
	pooled := acquireBuffer(protocol.EstimateMessageSize(f.message))
	defer releaseBuffer(pooled)
	buffer := bytes.NewBuffer((*pooled)[:0])
	protocol.EncodeMessageTo(buffer, f.message)
	return stream.writeFrame(f.requestID, buffer.Bytes())
}

// sender writes frames in order without blocking its callers. It has a goroutine only while frames are queued.
type sender struct {
	// workers is nil except on the server's side of a relay's connection, and is set before start.
	workers *workerPool

	mutex sync.Mutex
	// stream is nil before start and after stop, so that a respond function that a handler keeps retains no
	// closed connection.
	stream               *stream
	queue                []outgoingFrame
	queuedSize           int
	isWriting, isStopped bool
}

// start begins to write to stream. After a write error the sender closes stream, which the reader then reports.
func (s *sender) start(stream *stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.stream = stream
		s.wakeWriter()
	}
}

// stop discards the queued frames and all later ones.
func (s *sender) stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stream, s.queue, s.queuedSize, s.isStopped = nil, nil, 0, true
}

// send queues frames, and returns the number of queued frames and the size of those that are encoded.
func (s *sender) send(frames ...outgoingFrame) (queuedCount, queuedSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.queue = append(s.queue, frames...)
		for _, frame := range frames {
			s.queuedSize += len(frame.payload)
		}
		s.wakeWriter()
	}
	return len(s.queue), s.queuedSize
}

func (s *sender) hasUnwrittenFrames() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isWriting
}

// abort stops the sender and closes its stream without blocking.
func (s *sender) abort() {
	s.mutex.Lock()
	stream := s.stream
	s.mutex.Unlock()
	s.stop()
	if stream != nil {
		time.AfterFunc(abortDelay, func() { stream.records.Close() })
	}
}

func (s *sender) wakeWriter() {
	if !s.isWriting && s.stream != nil && len(s.queue) > 0 {
		s.isWriting = true
		stream := s.stream
		s.workers.run(func() { s.writeQueue(stream) })
	}
}

func (s *sender) writeQueue(stream *stream) {
	for s.continueWriting() {
		// Frames that are queued together leave in one segment.
		stream.records.beginBatch()
		var err error
		for frame, found := s.takeFrame(); found && err == nil; frame, found = s.takeFrame() {
			err = frame.writeTo(stream)
		}
		if errors.Join(err, stream.records.endBatch()) != nil {
			s.abort()
		}
	}
}

// continueWriting reports whether frames are queued. If not, the next one starts a new writer.
func (s *sender) continueWriting() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWriting = len(s.queue) > 0
	return s.isWriting
}

func (s *sender) takeFrame() (frame outgoingFrame, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		s.queue = nil
		return frame, false
	}
	frame, s.queue[0] = s.queue[0], outgoingFrame{}
	s.queue = s.queue[1:]
	s.queuedSize -= len(frame.payload)
	return frame, true
}
