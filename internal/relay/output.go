package relay

import "github.com/kalvane/kalcount/internal/tick"

// TakeOutput appends the pending reply lines to buffer, and reports whether the connection must close after them.
func (s *Session) TakeOutput(buffer []byte) (lines []byte, isClosing bool) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	lines = append(buffer, s.output...)
	clear(s.output)
	s.output = s.output[:0]
	return lines, s.isClosing
}

func (s *Session) reply(message tick.Message) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if !s.isClosing {
		s.output = tick.Append(s.output, message)
		_, s.isClosing = message.(tick.Refused)
	}
}

func (s *Session) sendWarning(cause string) {
	if !s.warned[cause] {
		s.warned[cause] = true
		s.reply(tick.Warning{Tick: s.openTick, Line: s.lineIndex, Cause: cause})
	}
}
