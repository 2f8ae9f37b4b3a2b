package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// startLogName is the log of the rounds in which the relay has started to count. It is apart from the schedule so
// that the size of neither shows when a round's first tick arrived. It grows by about 20 bytes per round.
const startLogName = "started-rounds"

// undescribedRoundName is the file with the start of the latest round whose ticks came before its descriptor and, by the
// tally's clock, before that start. It is apart from the start log, in which a clock that is far ahead would cost all later rounds.
const undescribedRoundName = "undescribed-round"

func (r *Relay) openStartLog() error {
	log, err := r.env.Store.OpenLog(startLogName, func(_ int64, data []byte) {
		var id protocol.RoundID
		r.env.Check(codec.Decode(data, &id))
		r.startedRound = max(r.startedRound, id)
	})
	if err == nil {
		r.startLog = log
	}
	return err
}

func (r *Relay) saveStartedRound(id protocol.RoundID) {
	r.startedRound = id
	if r.startLog == nil && !r.recordStorageOutcome(r.openStartLog()) {
		return
	}
	if _, err := r.startLog.Append([][]byte{codec.Encode(id)}); !r.recordStorageOutcome(err) {
		_ = closeLog(&r.startLog) // A log stays failed, so the next round opens it again.
	}
}

// saveUndescribedRound assumes that rounds have the latest duration, so that it writes at most once per round. last is a
// completed tick: consumedThrough includes open ticks, whose arrival depends on events. See journal/lost-acknowledgments.md.
func (r *Relay) saveUndescribedRound(last int64) {
	if r.latestDuration == 0 || r.findRound(last) != nil {
		return
	}
	start := last - last%int64(r.latestDuration/time.Second)
	limit := computeTickLimit(r.env.Now())
	isNew := start > r.undescribedRound || r.undescribedRound > limit
	if isNew && start <= limit && r.getEarliestTallyTime().Unix() < start {
		r.undescribedRound = start
		r.recordStorageOutcome(r.env.Store.Write(undescribedRoundName, codec.Encode(start)))
	}
}

// loadUndescribedRound ignores a start that is too far ahead for Step to keep it in consumedThrough.
func (r *Relay) loadUndescribedRound() {
	if r.env.Load(undescribedRoundName, &r.undescribedRound) && r.undescribedRound <= computeTickLimit(r.env.Now()) {
		r.consumedThrough = max(r.consumedThrough, r.undescribedRound)
	}
}
