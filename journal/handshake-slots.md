# Which unauthenticated connection to close

**Problem.** A collector has 1,024 slots for connections that are not authenticated yet, because each needs a file descriptor. 6,000 silent connections from one address kept a restarted tally
from reaching a keeper, and the rounds stopped ([the bug](bugs/idle-connections-block-collector.md)). The server evicted only after a second in which no slot was released, and timeouts that are spread
evenly release 102 per second. The accept queue of 4,096 then took 40 s, and a client waits 30 s.

The opposite rule had failed before: evicting by age closed honest handshakes whenever [18,000 relays connected at once](transport-memory.md). One rule has to wait in that case and evict in the other.

## Options

Only the last was built. The figures of the others are derived.

| Option | Finding |
|---|---|
| A limit per address | Many relays can share an address, and a flood can use many. |
| `TCP_DEFER_ACCEPT`, or a shorter wait for the first byte | One byte or one recorded ClientHello passes it. |
| Evict after a fixed second | It accepts 1,024 connections per second, so 5,120 that reconnect still overflow the queue. With 128 slots the queue takes 32 s. |
| Each success earns the listener some time to wait | 20 ms lets a flood hold a recovery to 50 relays per second. With 2 ms, a server below 500 handshakes per second evicts honest ones. |
| Evict once most outcomes are failures | Unlisted relays and stale resumption tokens fail often and harmlessly, and a flood can close just before its timeout. |
| **Evict once most slot time is wasted** | Slot time is the resource, so a connection cannot take it without being counted. An eviction in an honest burst wastes little, so that state ends by itself. |

The victim is the oldest of the longest of three lists: connections without a ClientHello, those that stalled after the server's answer, and up to 8 from each address at which a listed key has authenticated.
Always evicting silent connections first would be wrong, because every honest connection is silent for a moment. A handshake beyond its key's rate counts as wasted, so a listed relay cannot offset a flood.

## Result

On loopback, `TestUnauthenticatedConnectionsKeepNoListedPeerOut` keeps 400 reconnecting sockets on 128 slots whose timeout is an hour. A peer with a round trip of 300 ms connects at each of three first attempts, beside silent sockets,
partial ClientHellos and whole ones, from one address or 400. With the bug's 6,000 connections the round is published with every relay, 0.6 s after its deadline.

**What remains.** A peer at a new address shares its list with whole ClientHellos from many addresses. It is evicted if a third of the slots turn over within its round trip, which takes over 1,100 handshakes per second at 300 ms.
That is a flood of the processors, which no order of eviction stops. The known addresses are forgotten at a restart.
