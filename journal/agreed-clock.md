# One time for all collectors

**Problem.** In v0.1.0 only the time that the tally told relays followed the median of the collectors' clocks. Deadlines, expiry and key erasure followed each collector's own wall clock. One keeper's clock that was 34 days ahead
for 1 s erased the keys of two rounds. With three nodes per collector there are three times as many clocks that can be wrong.

| Option | Finding |
|---|---|
| Ignore a step until it has lasted for some time | It covers the one trace. A clock that stays wrong, or is wrong at boot, still costs every round. |
| Check the median at each decision that destroys something | Erasure, aborts, describing, the deadline and the refusal of early reports each need the check, and the next such decision will lack it. |
| The median over all nodes | A tally of 16 nodes outvotes two keepers, so one organization's time server could end every round. |
| **Replace the role's clock: monotonic time, set to the median over collectors** | The roles have no code for it, apart from not acting on an unconfirmed time. |

**Rule.** Each poll bounds the peer's wall clock. A collector's vote is the median of its nodes, and three votes, or two that agree, confirm the time. A forward step of the local wall clock voids the samples, because a suspended machine looks the same,
and the node polls again at once. If no other collector answers then, it follows its own wall clock: erasure must not wait for the network.

**A vote needs a majority.** At first a collector voted with whichever of its nodes had answered. When one node of every collector stepped by the same amount, as with a shared time server, those nodes polled each other first, confirmed the wrong time
and erased their shares. Real processes lost a round in 2 of 3 runs; the simulation had never stepped clocks at two collectors. A replicated collector now votes once two nodes agree, three have answered, or the rest have failed.
Always requiring two that agree was rejected: nodes that are over 0.5 s apart would leave the time unconfirmed whenever the third is down.

**Cost.** A node that is cut off from all others while its clock jumps ahead erases its keys, which takes two faults. A majority of collectors can move an honest keeper's time, so the keeper also bounds a key's life by its uptime.

**A mistake on the way.** The first test fixture set its alarms by the wall clock while the ledger scheduled polls by the agreed time, and polled in a tight loop once the two differed. A role therefore takes its whole environment from the ledger, and converts only the time that `Step` returns.
