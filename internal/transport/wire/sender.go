package wire

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// abortDelay lets the reader receive the TLS alert that explains a failed write before the socket closes.
const abortDelay = 200 * time.Millisecond

// OutgoingFrame holds either a message or its encoding.
type OutgoingFrame struct {
	RequestID uint64
	Message   protocol.Message
	Payload   []byte
	// EncodedSize, if set, receives the size of the encoding of Message before it is written.
	EncodedSize *atomic.Int64
}

// writeTo encodes the message of f, unless f has a payload, and writes the frame.
func (f OutgoingFrame) writeTo(stream *Stream) error {
	if f.Payload != nil {
		return stream.WriteFrame(f.RequestID, f.Payload)
	}
	pooled := AcquireBuffer(protocol.EstimateMessageSize(f.Message))
	defer ReleaseBuffer(pooled)
	buffer := bytes.NewBuffer((*pooled)[:0])
	protocol.EncodeMessageTo(buffer, f.Message)
	if f.EncodedSize != nil {
		f.EncodedSize.Store(int64(buffer.Len()))
	}
	return stream.WriteFrame(f.RequestID, buffer.Bytes())
}

// Sender writes frames in order without blocking its callers. It has a goroutine only while frames are queued.
type Sender struct {
	mutex sync.Mutex
	// stream is nil before Start and after Stop.
	stream               *Stream
	startTask            func(task func())
	queue                []OutgoingFrame
	queuedSize           int
	isWriting, isStopped bool
}

// Start begins to write to stream, on the goroutines that startTask provides. After a write error the sender closes
// stream, which the reader then reports.
func (s *Sender) Start(stream *Stream, startTask func(task func())) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.stream = stream
		s.startTask = startTask
		s.wakeWriter()
	}
}

// Stop discards the queued frames and all later ones.
func (s *Sender) Stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stream = nil
	s.queue = nil
	s.queuedSize = 0
	s.isStopped = true
}

// Send queues frames, and returns the number of queued frames and the size of those that are encoded.
func (s *Sender) Send(frames ...OutgoingFrame) (queuedCount, queuedSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.queue = append(s.queue, frames...)
		for _, frame := range frames {
			s.queuedSize += len(frame.Payload)
		}
		s.wakeWriter()
	}
	return len(s.queue), s.queuedSize
}

// Cancel removes the frame with the given ID, and reports whether it was still queued.
func (s *Sender) Cancel(requestID uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.queue, func(frame OutgoingFrame) bool { return frame.RequestID == requestID })
	if index >= 0 {
		s.queuedSize -= len(s.queue[index].Payload)
		s.queue = slices.Delete(s.queue, index, index+1)
	}
	return index >= 0
}

// HasUnwrittenFrames reports whether a frame is queued or being written.
func (s *Sender) HasUnwrittenFrames() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isWriting
}

// Abort stops the sender and closes its stream without blocking.
func (s *Sender) Abort() {
	s.mutex.Lock()
	stream := s.stream
	s.mutex.Unlock()
	s.Stop()
	if stream != nil {
		time.AfterFunc(abortDelay, func() { stream.Records.Close() })
	}
}

func (s *Sender) wakeWriter() {
	if !s.isWriting && s.stream != nil && len(s.queue) > 0 {
		s.isWriting = true
		stream := s.stream
		s.startTask(func() { s.writeQueue(stream) })
	}
}

func (s *Sender) writeQueue(stream *Stream) {
	for s.continueWriting() {
		// Frames that are queued together leave in one segment.
		stream.Records.beginBatch()
		var err error
		for frame, found := s.takeFrame(); found && err == nil; frame, found = s.takeFrame() {
			err = frame.writeTo(stream)
		}
		if errors.Join(err, stream.Records.endBatch()) != nil {
			s.Abort()
		}
	}
}

// continueWriting reports whether frames are queued. If not, the next one starts a new writer.
func (s *Sender) continueWriting() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWriting = len(s.queue) > 0
	return s.isWriting
}

func (s *Sender) takeFrame() (frame OutgoingFrame, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		s.queue = nil
		return frame, false
	}
	frame, s.queue[0] = s.queue[0], OutgoingFrame{}
	s.queue = s.queue[1:]
	s.queuedSize -= len(frame.Payload)
	return frame, true
}
