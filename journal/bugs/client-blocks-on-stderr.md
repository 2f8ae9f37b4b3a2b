# The Go client's default log blocked its reconnection

**Found by** an independent model, testing the clients.

**How it showed.** A daemon with default options had a full pipe as its standard error. After a clean restart of the relay the client never reconnected, and the relay was excluded.

**Cause.** The default callbacks called `slog` from the connection's goroutine. The same mistake had been fixed only in `send`.

**Fix.** They queue their entries, and `Close` waits at most a second for those.

**Not chosen.** The Python example logs on its daemon's own event loop, which a blocked log stops in any case.

**Cost.** A blocked log loses the entries after its 128th. `Close` can outlast its context by a second.

**Test.** `TestBlockedLogDelaysNeitherAReconnectionNorClose`.
