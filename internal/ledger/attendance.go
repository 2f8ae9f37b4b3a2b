package ledger

import (
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
)

// LoadRecentAttendance returns the latest rounds before end that have a result, latest first, with their attendance.
func (l *Ledger) LoadRecentAttendance(end protocol.RoundID) (ids []protocol.RoundID, history []privacy.Attendance) {
	for len(ids) < privacy.AttendanceRoundCount {
		round, summary := l.LoadSummaryBefore(end)
		if round == nil {
			break
		}
		end = round.ID
		ids = append(ids, round.ID)
		history = append(history, summary.Totals.GetAttendance)
	}
	return ids, history
}

// LoadAttendance returns the attendance of the given rounds, unless this node lacks the result of one.
func (l *Ledger) LoadAttendance(ids []protocol.RoundID) (history []privacy.Attendance, isComplete bool) {
	for _, id := range ids {
		round, summary := l.LoadSummaryBefore(id + 1)
		if round == nil || round.ID != id {
			return nil, false
		}
		history = append(history, summary.Totals.GetAttendance)
	}
	return history, true
}
