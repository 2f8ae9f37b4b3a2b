package transport

import "time"

// fallbackHandshakeTimeout replaces clientHandshakeTimeout while the peer's host name has an untried address.
const fallbackHandshakeTimeout = 3 * time.Second

// fallback is the state of a host name of which one address has accepted TCP and then failed the handshake, as a path
// with an MTU black hole or a stale record does. The resolver would put that address first again. The client's mutex guards it.
type fallback struct {
	// addresses are dialed before the name. The first stays in use for as long as it works.
	addresses []string
	// isFailing is set until a handshake has succeeded. The peer may only be busy, so the name then gets the whole timeout.
	isFailing bool
}

// getFallbackKey is the same for both connections to a node.
func (c *clientConnection) getFallbackKey() endpoint {
	return endpoint{key: c.peer.PublicKey, address: c.peer.Address}
}

func (c *clientConnection) listFallbackAddresses() []string {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if state := c.client.fallbacks[c.getFallbackKey()]; state != nil {
		return state.addresses
	}
	return nil
}

func (c *clientConnection) clearFallbackAddresses() {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if state := c.client.fallbacks[c.getFallbackKey()]; state != nil {
		state.addresses = nil
	}
}

func (c *clientConnection) setOtherAddresses(addresses []string) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.otherAddresses = addresses
}

// beginHandshake returns the handshake's timeout.
func (c *clientConnection) beginHandshake() time.Duration {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.isHandshaking = true
	if state := c.client.fallbacks[c.getFallbackKey()]; len(c.otherAddresses) > 0 && (state == nil || !state.isFailing) {
		return fallbackHandshakeTimeout
	}
	return max(clientHandshakeTimeout, handshakePeriodCount*c.keepalivePeriod)
}

func (c *clientConnection) endHandshake() {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.isHandshaking = false
	c.receivedAt = time.Now()
	if state := c.client.fallbacks[c.getFallbackKey()]; state != nil {
		state.isFailing = false
	}
}

// recordHandshakeFailure makes the next connection continue with the other addresses. The caller holds the mutex.
func (c *clientConnection) recordHandshakeFailure() {
	if len(c.otherAddresses) > 0 || c.client.fallbacks[c.getFallbackKey()] != nil {
		c.client.fallbacks[c.getFallbackKey()] = &fallback{addresses: c.otherAddresses, isFailing: true}
	}
}
