# A relay's proxy

## Problem

A bridge's address is secret, and every relay connected to the tally directly. The tally, or whoever watches its link, could list all bridges.

## Decision

`proxy` replaces the one dial function of a relay, so no path connects directly. `golang.org/x/net/proxy` speaks SOCKS5, and passes names on unresolved.
The environment's `ALL_PROXY` was rejected: a variable that a unit file lacks would expose the bridge silently. A source address was rejected, since a second address of the same host usually gives away the first.

Three properties of the transport needed care:

- It records the addresses of a name lookup, to try them in turn. Those of the proxy's own name would have been taken for the tally's.
- Its dial timeout is 3 to 10 s, and a proxy may first build a circuit. The request gets the minute of a name lookup.
- The library's connection hides the socket, on which the transport sets keepalive. The dial returns the socket.

## What held an address

Rosters, descriptors, results and relays' messages have no field for one. A collector logged the address of a peer with a failed handshake, beside its key if it was outdated or unlisted, and socket errors held it too.
That is a bridge that was started without `proxy`, before its approval. Collectors now log no address of an inbound peer; the cost is that an operator needs the firewall's log to find a scanner.
