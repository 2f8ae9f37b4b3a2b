package node

import "errors"

// An error of Runtime.Call wraps one of these if the peer is running and the connection fails for a known cause.
var (
	// ErrKeyNotListed is the normal state of a relay until its collectors approve a roster that lists it.
	ErrKeyNotListed = errors.New("peer refused this node's key, which its roster or network file does not list")
	// ErrOtherProtocol reports a peer of another release.
	ErrOtherProtocol = errors.New("peer does not speak protocol 5: upgrade kalcount on the node with the older release")
	// ErrKeyExchangeDisabled reports an environment that turns off the only key exchange of the protocol.
	ErrKeyExchangeDisabled = errors.New("GODEBUG=tlsmlkem=0 disables the post-quantum key exchange, which kalcount requires")
)

// SuggestAction returns the Problem.Action for an error of Runtime.Call, or defaultAction if its cause is not known.
func SuggestAction(err error, defaultAction string) string {
	switch {
	case errors.Is(err, ErrKeyNotListed):
		return "Ask that peer's operator to install the roster or network file that lists this node's public key."
	case errors.Is(err, ErrOtherProtocol):
		return "Compare the output of kalcount --version with that peer's operator, and upgrade the older node."
	case errors.Is(err, ErrKeyExchangeDisabled):
		return "Remove tlsmlkem=0 from the environment variable GODEBUG, and restart this node."
	}
	return defaultAction
}
