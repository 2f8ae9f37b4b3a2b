package register

import (
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// pacedRate is the number of requests per second of a node with four peers, and twice its burst. A round has a register
// per node, so the rate grows with the square of the number of peers.
const pacedRate = 100

// Pacer spreads the joins, preparations and announcements of all registers of one node, which are due at once after a start
// or a pause. It does not delay a proposer that holds its ballot, nor a register of three nodes. The zero value is ready.
type Pacer struct {
	mutex sync.Mutex
	// drainedAt is the uptime at which the requests so far would have ended at the steady rate.
	drainedAt time.Duration
}

// pollPacer reports whether requestCount requests may be sent now, and if so counts them. It needs the register's mutex.
func (r *Register) pollPacer(alarm *node.Alarm, requestCount int) bool {
	p := r.Pacer
	peerCount := len(r.Slots) - 1
	if p == nil || peerCount <= 2 {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	uptime := r.env.GetUptime()
	// The burst shrinks with the register's failures, so that the retries of a stuck round leave room for a new one.
	burst := time.Second * 4 / time.Duration(8+r.failureCount)
	if !alarm.PollDeadline(alarm.Now.Add(p.drainedAt - burst - uptime)) {
		return false
	}
	p.drainedAt = max(p.drainedAt, uptime) + time.Duration(requestCount)*time.Second*16/time.Duration(pacedRate*peerCount*peerCount)
	return true
}
