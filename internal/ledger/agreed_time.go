package ledger

import (
	"time"

	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/node"
)

// updateClock gives the clock the peers' latest samples.
func (l *Ledger) updateClock() {
	voters := l.listUnexpiredGenerations(l.env.Now())
	peers := make([]clock.Peer, 0, len(l.peers))
	reachesNoCollector := true
	for _, p := range l.peers {
		isSibling := p.PublicKey == l.key
		if !isSibling && !hasCollector(voters, p.PublicKey) {
			continue
		}
		p.samples.Collector = p.PublicKey
		peers = append(peers, p.samples)
		reachesNoCollector = reachesNoCollector && (isSibling || p.sync.LastError != nil && l.clock.HasFailedSinceStep(&p.samples))
	}
	l.clock.SetPeers(peers, voters, reachesNoCollector)
	// Twice this age is less than the two sync timeouts after which a relay takes readings that agree for right.
	l.clock.CheckRecentVotes(l.computeTiming().SyncTimeout * 3 / 4)
}

// HasRecentClockVotes is clock.Clock.HasRecentVotes.
func (l *Ledger) HasRecentClockVotes() bool { return l.clock.HasRecentVotes() }

// GetEnvironment returns the environment of Open with the collectors' agreed time as its clock. A role uses no other.
func (l *Ledger) GetEnvironment() *node.Environment { return l.env }

// ReadClock is clock.Clock.Read.
func (l *Ledger) ReadClock() (now time.Time, version uint64, isConfirmed bool) { return l.clock.Read() }

// ReadConfirmedTime is clock.Clock.ReadConfirmed.
func (l *Ledger) ReadConfirmedTime() clock.Confirmed { return l.clock.ReadConfirmed() }

// ReadKeyTime is clock.Clock.ReadKeyTime. It takes no lock that a write holds.
func (l *Ledger) ReadKeyTime(timeout time.Duration) clock.KeyTime {
	return l.clock.ReadKeyTime(timeout)
}

// ReadClockForRelays is clock.Clock.ReadForRelays.
func (l *Ledger) ReadClockForRelays() (now time.Time, version uint64, isConfirmed bool) {
	return l.clock.ReadForRelays()
}

// ConvertToWallClock is clock.Clock.ConvertToWallClock. A role's Step returns such a time.
func (l *Ledger) ConvertToWallClock(instant time.Time) time.Time {
	return l.clock.ConvertToWallClock(instant)
}
