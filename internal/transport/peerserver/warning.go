package peerserver

import (
	"errors"
	"net"
	"strings"
	"time"
)

// warningInterval is the least time between two log entries with the same message.
const warningInterval = 10 * time.Second

type warningState struct {
	lastLogged      time.Time
	suppressedCount int
}

// logWarning logs each message at most once per warningInterval, so that peers cannot fill the log.
// It logs no peer's address, because the peer may be a bridge.
func (s *Server) logWarning(message string, attributes ...any) {
	s.mutex.Lock()
	state := s.warnings[message]
	isDue := time.Since(state.lastLogged) >= warningInterval
	if isDue {
		s.warnings[message] = warningState{lastLogged: time.Now()}
	} else {
		s.warnings[message] = warningState{state.lastLogged, state.suppressedCount + 1}
	}
	s.mutex.Unlock()
	if isDue {
		for index, attribute := range attributes {
			err, _ := attribute.(error)
			if socketErr, isSocketErr := errors.AsType[*net.OpError](err); isSocketErr && socketErr.Source != nil && socketErr.Addr != nil {
				attributes[index] = strings.ReplaceAll(err.Error(), "->"+socketErr.Addr.String(), "")
			}
		}
		s.logger.Warn(message, append(attributes, "suppressed_count", state.suppressedCount)...)
	}
}
