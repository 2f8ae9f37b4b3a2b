package relay

import "github.com/kalvane/kalcount/internal/stream"

// orphanCheck is a session's latest result of Options.CheckOrphanedDaemons. A producer knows nothing of a daemon that has outlived
// an earlier one, and a relay that is stopped or paused cannot tell it. So no frame counts without a check that follows both the
// arrival of its run and the relay's latest pause.
type orphanCheck struct {
	run string
	// probedPause is the session's at the check.
	probedPause int64
	uptimes     map[string]int64
	// isLogged is set from the session's first dropped frame on.
	isLogged bool
}

// checkOrphanedDaemons precedes consumeHeartbeat, and runs without the relay's mutex.
func (s *Session) checkOrphanedDaemons(line []byte) {
	check := s.relay.options.CheckOrphanedDaemons
	if check == nil {
		return
	}
	if h, isParsed, _ := stream.ParseHeartbeat(line, 0); isParsed && (h.Run != s.orphanCheck.run || s.probedPause != s.orphanCheck.probedPause) {
		s.orphanCheck.run, s.orphanCheck.probedPause, s.orphanCheck.uptimes = h.Run, s.probedPause, check(h.Source)
	}
}

// overlapsOrphanedDaemon reports whether an orphaned daemon may have had traffic in the frame that h closes.
func (s *Session) overlapsOrphanedDaemon(h stream.Heartbeat) bool {
	uptime, exists := s.orphanCheck.uptimes[h.Boot]
	hasOverlap := exists && h.Sequence > 0 && h.UptimeMilliseconds <= uptime
	if hasOverlap && !s.orphanCheck.isLogged {
		s.orphanCheck.isLogged = true
		s.relay.env.Logger.Warn("dropping frames from a time at which the daemon of a killed `kalcount send` may have run", "source", h.Source)
	}
	return hasOverlap
}
