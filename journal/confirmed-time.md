# Irrevocable steps take a confirmed time

**Problem.** The [agreed clock](agreed-clock.md) starts as the node's wall clock, and `Now` looks the same before and after its confirmation. Seven places erased or stored something by it, or by a time of their own: the latest answer of any node, the wall clock at an exit, the monotonic clock. Each lost data after a start with a wrong clock.

| Option | Finding |
|---|---|
| Test `isConfirmed` at each place | That was the rule already. Both roles' `Step` discarded the flag. |
| Erase only by a confirmed time | Collectors that stay silent would keep a round key alive. |
| **Two opaque types, which only the clock creates** | Chosen. `Confirmed` serves audit records, outages and abandoned rounds. `KeyTime` falls back, after a timeout, to the earliest clock that has answered. |

A process without a running keeper now feeds its own polls to the same clock, so a sibling has no vote of its own there either. It always polls once, since a clock that is behind must keep no key.

**After a fatal error.** A keeper whose disk fails soon after each start never learns the time, and used to erase by its wall clock on the way out.

| Option | Finding |
|---|---|
| Block in `Exit` until the collectors have answered | The other goroutines would go on writing after a failed fsync, for up to 10 minutes. Not built. |
| Erase at the next start, before anything opens | Without answers that start must wait, and keepers that start together would wait for each other. Not built. |
| **Replace the process by one that only erases** | Chosen. `exec` ends every thread at once, and the new process is a failed start. |

**Deadlines.** A key's deadline is on the raw clock, whose identity is the boot ID and the offset of the time namespace. Under another identity the deadline counts from the first start, which stores that fact even if it fails. Subtracting the offset instead was rejected: the files of v0.4.0 do not say which offset they were written under.

**Cost.** A failed start or a fatal error of a keeper with keys takes one more poll, which is 5 s if a node hangs. A node that never gets a confirmation records no reason for a gap, and keeps an audit record until it has run for the whole retention.
