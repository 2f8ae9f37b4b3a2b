package peerserver

import (
	"container/list"
	"net/netip"
	"slices"
	"time"
)

const (
	// maxKnownPendingCount bounds the connections of one address in pendingPool.known.
	maxKnownPendingCount = 8
	maxKnownAddressCount = 1 << 16
)

// pendingPool holds the connections that are not authenticated yet, each of which has a handshake slot. The server's mutex
// guards it.
//
// While the slots serve listed peers, further connections wait in the kernel, because an eviction would only add a repeated
// handshake to the load. Once most of the slots' time is wasted, each new connection evicts the oldest of the longest list.
// The accept queue then drains at once, and a flood displaces only its own kind. See journal/handshake-slots.md.
type pendingPool struct {
	// silent has the connections that have sent no ClientHello, and those that have since selectVictim last looked at them.
	// known has those from an address at which a listed peer has authenticated, whatever they have sent.
	silent, answered, known list.List
	// knownAddresses maps each such address to the number of its connections that have a slot through known.
	knownAddresses map[netip.Prefix]int
	// wastedTime is the slot time of failed connections less that of successful ones, divided by the number of slots.
	// It stays between 0 and twice handshakeStallTime.
	wastedTime time.Duration
}

// selectList returns the list for a new connection from source.
func (p *pendingPool) selectList(source netip.Prefix) *list.List {
	if count, isKnown := p.knownAddresses[source]; isKnown && count < maxKnownPendingCount {
		p.knownAddresses[source]++
		return &p.known
	}
	return &p.silent
}

// addKnownAddress replaces an arbitrary address if the limit is reached.
func (p *pendingPool) addKnownAddress(source netip.Prefix) {
	if _, isKnown := p.knownAddresses[source]; isKnown {
		return
	}
	for other := range p.knownAddresses {
		if len(p.knownAddresses) < maxKnownAddressCount {
			break
		}
		delete(p.knownAddresses, other)
	}
	p.knownAddresses[source] = 0
}

// selectVictim returns the pending connection to evict, or nil if there is none. The caller holds the mutex.
func (s *Server) selectVictim() *serverConnection {
	p := &s.pending
	for {
		longest := slices.MaxFunc([]*list.List{&p.silent, &p.answered, &p.known}, func(a, b *list.List) int { return a.Len() - b.Len() })
		if longest.Len() == 0 {
			return nil
		}
		oldest := longest.Front().Value.(*serverConnection)
		if longest != &p.silent || !oldest.stream.Records.HasWritten() {
			return oldest
		}
		s.moveToGroup(oldest, &p.answered)
	}
}

// acquireHandshakeSlot blocks until a slot is free.
func (s *Server) acquireHandshakeSlot() {
	for {
		s.mutex.Lock()
		if len(s.handshakeSlots) == cap(s.handshakeSlots) && s.pending.wastedTime > s.limits.handshakeStallTime {
			if victim := s.selectVictim(); victim != nil {
				s.evictConnection(victim)
			}
		}
		s.mutex.Unlock()
		select {
		case s.handshakeSlots <- struct{}{}:
			return
		case <-time.After(s.limits.handshakeStallTime):
		}
		// No connection has authenticated in that time, so every slot has wasted it.
		s.mutex.Lock()
		s.addWastedTime(s.limits.handshakeStallTime)
		s.mutex.Unlock()
	}
}

// releaseHandshakeSlot accounts for the slot of attempt. isUseful says that it has served a listed peer within its share.
func (s *Server) releaseHandshakeSlot(attempt *handshakeAttempt, isUseful bool) {
	slotTime := time.Since(attempt.startedAt) / time.Duration(cap(s.handshakeSlots))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if attempt.isKnown && s.pending.knownAddresses[attempt.source] > 0 {
		s.pending.knownAddresses[attempt.source]--
	}
	if isUseful {
		s.addWastedTime(-slotTime)
		s.pending.addKnownAddress(attempt.source)
	} else if 2*len(s.handshakeSlots) > cap(s.handshakeSlots) {
		s.addWastedTime(slotTime)
	}
	<-s.handshakeSlots
}

// addWastedTime needs the mutex.
func (s *Server) addWastedTime(change time.Duration) {
	s.pending.wastedTime = min(max(s.pending.wastedTime+change, 0), 2*s.limits.handshakeStallTime)
}
