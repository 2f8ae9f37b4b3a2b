package relay

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// startLogName is the log of the rounds in which the relay has started to count. It is apart from the schedule so
// that the size of neither shows when a round's first tick arrived. It grows by about 20 bytes per round.
const startLogName = "started-rounds"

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
