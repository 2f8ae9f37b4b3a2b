# Calling a collector that has several nodes

**Problem.** The tally needs one answer from each keeper at every step, and a keeper's node can die without closing its connections. A request's timeout is ten poll timeouts, 50 minutes by default, and a poll notices silence after half a grace period.

| Option | Messages per request | Delay after a silent death | Finding |
|---|---|---|---|
| Ask the node that answers polls | 1 | Half a grace period | It misses the 3 s bound by two orders of magnitude with the default schedule. |
| Ask all three, and count a majority at the tally | 3 | None | It triples the tally's upload, which is what limits scaling out, and the tally would decide what a keeper holds. |
| **Ask one node, and also the next after 700 ms, an error or a refusal** | 1, or 2 once per failure | 700 ms, once | Requests must be idempotent, which retries already required. |

The first two rows are reasoning; `TestUnresponsiveNodeDelaysOnlyOneRequest` shows the third. A node that loses such a race is avoided for one poll timeout. A hedged duplicate costs a keeper little, because every node processes every part anyway.

One case needed a rule of its own: if one node refuses and another is silent, the call ends with the refusal. Waiting for the silent one would keep the caller from retrying at the node that has meanwhile caught up.
Two lost connections and a silent node had the same effect, for the whole timeout. Such a call goes back to a failed node once that answers a poll. Ending it instead would restart work that is only slow.

## Finding the nodes

Each node polls every node of every collector, because catching up from one node per keeper is not enough when one disk of every collector is lost at once. With 12 tally nodes and 6 keepers of 3, that is 870 polls per interval, which is a minute by default.
Siblings do not wait for the interval after a new descriptor or outcome: the node that has it asks them to poll at once.

Addresses travel as records that the collector signs. A poll carries the sender's own record, so a replacement at a new address makes itself known even if nobody can reach the addresses that they know.
A record of version 0 is only the signer's network file. It is not stored, and only completes a shorter list, so that editing an address in the network file works as it did in v0.1.0.
