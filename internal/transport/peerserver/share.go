package peerserver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A relay's key has one token bucket for all of its connections. A healthy relay uses about 50 tokens per round.
// See journal/admission.md.
const (
	keyTokenRate, keyTokenBurst = 50, 200
	// A request or a resumption costs one token. A request of the largest permitted size costs largestRequestCost more.
	largestRequestCost = 12
	handshakeCost      = 25
	// maxTokenWait bounds a bucket's debt, so that a healthy peer that shares the bucket is delayed but not locked out.
	maxTokenWait = time.Second

	// The key is unknown until a handshake has been computed. So a handshake that fails, or that exceeds its key's
	// share, takes a token of its source address, and later handshakes from there wait while that bucket is in debt.
	addressTokenRate, addressTokenBurst = 50, 200
	maxAddressCount                     = 4096
	// One address may keep a handshakeSlotDivisor-th of the handshake slots waiting.
	handshakeSlotDivisor = 8
)

var errAddressThrottled = errors.New("too many handshakes from this address have failed or exceeded the share of their key")

// share is the state of the limits on one relay key or one source address. It outlives connections.
type share struct {
	tokens *rate.Limiter
	// protected has the bucket of a key's protected connection, which the handshakes of the others do not drain. It is nil
	// until one needs it. The server's mutex guards the pointer.
	protected *share
	// upload has capacity 1, and is full while a request of the key holds or awaits the budget.
	upload chan struct{}
	// waiterCount is the number of a key's requests that wait for upload, or of an address's handshakes that wait for tokens.
	waiterCount atomic.Int32
}

// charge takes cost tokens, and returns the time until the bucket is out of debt.
func (s *share) charge(cost int) time.Duration {
	now := time.Now()
	reservation := s.tokens.ReserveN(now, min(cost, s.tokens.Burst()))
	delay := reservation.DelayFrom(now)
	if delay > maxTokenWait {
		reservation.CancelAt(now)
	}
	return min(delay, maxTokenWait)
}

// findOrAddShare returns the share with the given ID. The caller holds the server's mutex.
func findOrAddShare[ID comparable](shares map[ID]*share, id ID, tokenRate rate.Limit, burst int) *share {
	if shares[id] == nil {
		shares[id] = &share{tokens: rate.NewLimiter(tokenRate, burst), upload: make(chan struct{}, 1)}
	}
	return shares[id]
}

// sleep returns after delay, or once ctx has ended.
func sleep(ctx context.Context, delay time.Duration) {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// waitForTokens delays a relay whose key has used up its share.
func (c *serverConnection) waitForTokens(cost int) {
	if !c.isRelay {
		return
	}
	charged := c.share
	if c.isProtected.Load() {
		c.server.mutex.Lock()
		if charged.protected == nil {
			charged.protected = &share{tokens: rate.NewLimiter(c.server.limits.keyTokenRate, keyTokenBurst)}
		}
		charged = charged.protected
		c.server.mutex.Unlock()
	}
	sleep(c.server.ctx, charged.charge(cost))
}

// chargeHandshake assigns a relay's connection to the share of its key.
func (c *serverConnection) chargeHandshake() (exceedsShare bool) {
	server := c.server
	server.mutex.Lock()
	c.share = findOrAddShare(server.keyShares, c.peer, server.limits.keyTokenRate, keyTokenBurst)
	server.mutex.Unlock()
	exceedsShare = c.share.charge(handshakeCost) > 0
	if exceedsShare {
		server.chargeAddress(c.stream.Records.RemoteAddr())
	}
	return exceedsShare
}

// getSourcePrefix returns an IPv4 address, or the /64 of an IPv6 address, which one host can use whole.
func getSourcePrefix(source net.Addr) netip.Prefix {
	tcpAddress, _ := source.(*net.TCPAddr)
	address := tcpAddress.AddrPort().Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix
}

func (s *Server) chargeAddress(source net.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.addressShares) >= maxAddressCount {
		clear(s.addressShares)
	}
	findOrAddShare(s.addressShares, getSourcePrefix(source), s.limits.addressTokenRate, addressTokenBurst).charge(1)
}

// waitForAddress delays a handshake from an address that is in debt.
func (s *Server) waitForAddress(ctx context.Context, source net.Addr) error {
	s.mutex.Lock()
	addressShare := s.addressShares[getSourcePrefix(source)]
	s.mutex.Unlock()
	if addressShare == nil {
		return nil
	}
	delay := addressShare.charge(0)
	defer addressShare.waiterCount.Add(-1)
	if waiterCount := int(addressShare.waiterCount.Add(1)); delay > 0 && waiterCount > max(s.limits.maxHandshakes/handshakeSlotDivisor, 1) {
		return errAddressThrottled
	}
	sleep(ctx, delay)
	return nil
}
