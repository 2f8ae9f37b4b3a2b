package client

import (
	"log/slog"
	"strings"
)

// maxLoggedCauseCount bounds one Client's log entries for rejections and warnings.
const maxLoggedCauseCount = 32

// causeLog provides the defaults of Options.OnRejected and Options.OnWarning, whose calls do not overlap.
// It holds the causes that it has logged. An entry has neither the tick nor the index of its event, which is a count.
type causeLog map[string]bool

func (l causeLog) logRejection(rejection Rejection) {
	// The offset of a syntax error depends on the lengths of the event's values.
	cause, _, _ := strings.Cut(rejection.Cause, " at byte ")
	l.logOnce("kalcount: the relay rejected an event", cause)
}

func (l causeLog) logWarning(warning Warning) {
	l.logOnce("kalcount: an event does not match the measurement", warning.Cause)
}

func (l causeLog) logOnce(message, cause string) {
	if !l[cause] && len(l) < maxLoggedCauseCount {
		l[cause] = true
		slog.Warn(message, "cause", cause)
	}
}

// logOutage is the default of Options.OnOutage.
func logOutage(reason string) {
	if reason == "" {
		slog.Info("kalcount: connected to the relay")
	} else {
		slog.Warn("kalcount: cannot connect to the relay", "cause", reason)
	}
}

// logUncounted is the default of Options.OnUncounted.
func logUncounted(reason string) {
	if reason == "" {
		slog.Info("kalcount: the relay counts events")
	} else {
		slog.Warn("kalcount: the relay does not count events", "cause", reason)
	}
}
