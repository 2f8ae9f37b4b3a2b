# Deterministic simulation

## Problem

The worst failures need two or three faults within milliseconds of a protocol step. Real processes reach few of those interleavings per hour and cannot
repeat one. `internal/simulation` runs the real relay, keeper and tally code on one goroutine, and a seed fixes everything. Its package comment has the commands.

The simulation of protocol 1 reported no wrong total in its long runs, but its check had three exemptions. In 60,000 schedules they covered 3,304 sources whose events
were missing from a published total. The simulation of protocol 2 was therefore written anew, from the rules and not from the code, and has none.

## Model

- A schedule has 2 to 4 keepers on 1 or 3 nodes, a tally on 1, 3, 4 or 5, 6 or 7 relays with mixed roles, and rounds of 8 to 16 s. Calls are routed by address.
- A *profile* draws up to 12 faults of up to 6 kinds, many of them timed to a protocol step. Some schedules also change the measurement, the roster, the collectors or a collector's nodes.
- Signatures, encapsulations, masks, noise and the message encoding are real. Clocks, network, disks, key workers and daemons are fakes.
- **The truth is every event that a daemon has handled**, also one that never reached a relay. Each event adds 1 to a base-4 digit of its own. The check redraws all noise, top-ups
  included, and subtracts it, so a total says how often it holds each event. The only tolerance is `max_source_gap`, and not for a tick that was acknowledged or known to be lost.
- Each fault records its effect and interval. From those alone, the liveness check derives which rounds had to publish and which relays had to be included. The checks are the same for every profile.
- Every 32nd seed runs again with other events. All that relays store, log, show and send must be equal to the nanosecond and the byte, except masked vectors and their signatures.

| Profile | Share | Faults |
|---|---|---|
| `relays` | 5/24 | Crashes, restarts, reboots, clock steps, disk and memory snapshots, moves and copies of relays. Daemons that crash, stall, replay, or do not reach their relay. |
| `minority` | 7/24 | The same, and any fault of one node of each replicated collector, often of all collectors at once. It must cost nothing. |
| `majority` | 8/24 | Any nodes, the network, and a duplicated tally. Later rounds must publish. |
| `writes` | 1/24 | One node of each collector crashes at a write. |
| `equivocation` | 2/24 | A holder of the tally's key offers two proposals to the nodes of keeper 0, while they fail, are wiped or are replaced. |
| `expiry` | 1/24 | Whole collectors are away around the expiry. Every clause of a reason must be true. |

| Choice | Alternative | Why |
|---|---|---|
| One task queue behind `node.Runtime` | `testing/synctest` with real goroutines | It fakes time but not the order of goroutines, so a seed would not repeat. Not built. |
| Real cryptography | Fake masks | Cancelling masks are under test. HPKE takes under a fifth of the time. |
| Polls skip the codec and have the least latency, in 94% of the schedules | Every message is encoded | Up to 17 nodes poll each other all the time. With smaller layouts, this lowered the CPU time per schedule from 0.49 s to 0.30 s. The rest of the profile is flat: the largest parts are signature verification, 17%, and allocation, 15%. A cache of verifications would need a hook in the product. |
| In half of the schedules, the repetition of a confirmed report is dropped | Kill the relay | A relay repairs the loss of its report, which hides it. A dead relay would cost the next round. |
| Planted bugs through `go test -overlay` | Failpoints | The product has no hook. Each costs a compilation, so they are behind `-mutations`. |
| Unit tests for fixed bugs | Regression seeds, or reverting each fix | One more random draw changes a schedule: five of seven checked seeds no longer reached their bugs. The test that reverted fixes pinned 111 snippets of source. |

## What is not generated

No protocol can know these, or they are outside the threat model. They are left out of the schedules, and are not exempted in a check.

- A revert to a memory snapshot with which both clocks advance, or across the seal.
- A second machine with traffic that cannot reach the tally before the first has reported.
- A second daemon that the relay has never seen overlap with the first, or whose record it has lost with its disk, while `source_count` is unset.
- In batch mode, a run that never reaches the relay, and the crash of a run together with another fault of its relay.
- Restored `round-keys/`, and lost state at a majority of the keepers.
- Wrong clocks at two collectors at once, beyond one node of each, and the replacement of every address in the network file.
- A step of a relay's wrong clock [of which nothing has evidence](clock-error.md#steps-that-nobody-sees).
- Gaps at a finer resolution than a tick: events occur in the middle of a second, and clocks step by whole seconds.

Two guarantees have a scope. A confirmed report must be included, and only one proposal may leave the tally, if at most one of its nodes has lost its disk at a time, and no other node was away while one
ran on an old disk. Faults of two nodes count as simultaneous unless 5 s lie between them.

## Planted bugs

`mutation_test.go` plants 37: nine in coverage, four in fencing and checkpoints, eight in the register, ten in a keeper's ballots, joins and chains, three in the answers to readers, and three in commands. Each must show as a violation of a named rule,
in schedules of one profile. The rarest of the first 20, a register that prepares with its own value, showed in 1 of 400. Two fakes that break their contracts run in the default set.

Five were not caught at first, and each showed a gap in the schedules. Independent faults almost never form "enroll late, acknowledge, crash with the daemon", "hide a write from one node, wipe the second,
partition the third" or "replace a node, let both run, split their siblings", so those are now faults of their own.

A register that ignores its promises passed 800 schedules: with 7 relays, two nodes rarely propose for one shard within a round trip. Competing proposers are now a fault too.
The first bug in its fencing stopped being one when joins were announced, and went uncaught in 2,000 schedules. Its successor gives all runs of a slot one ID.

## Bugs found in protocol 2

| Symptom | Cause and fix |
|---|---|
| Two proposals, and lost confirmed reports; 1 in 6,000 schedules | A replaced tally node that still ran counted its own replica. [Peers now refuse it](tally-replication.md#two-runs-in-one-slot). |
| Wrong totals, from three causes | A clock that was ahead hid a revert to a memory snapshot. A clock was corrected while the relay was stopped. A run answered ticks as uncounted before it had enrolled. |
| A lost round after two node losses in turn; 14 in 1,500 | A replaced keeper node that still ran evicted its successor. |
| A lost round after message loss alone; 9 in 400 with that fault | One failed poll made a keeper replace a described key. Waiting for two poll timeouts only made that rare; see below. |
| An excluded relay | Wiped tally nodes waited for an absent peer, whose return did not move the deadline. |
| False reasons | An aborted round named a keeper that had voted as not having voted. A node that had been paused blamed a peer for an old failure. |

The checks were wrong too, each time by demanding too much: they took a key that no descriptor lists, or that a revision had replaced while its node was away, for a usable one. They also
expected "did not answer" only if most of a tally's nodes were silent, but two suffice to stop a register. And they gave a node no time
to fetch a result after a peer's partition, nor a tally without rounds time to hear from its keepers.

## The long run

Each ran once, with all profiles, at about 0.32 s of one loaded core per schedule.

| First seed | Commit | Schedules | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|---|---|
| 40,000 | 703b79e | 6,000 | 18,792 | 16,094 | 27,104 | 0 | 0 |
| 200,000 | 8ce341e | 20,000 | 63,485 | 54,196 | 91,551 | 0 | 4 |
| 400,000 | 1564bd2 | 25,000 | 79,144 | 67,693 | 113,928 | 1 | 9 |
| 500,000 | 651e7d5 | 20,000 | 63,472 | 54,198 | 91,445 | 0 | 2 |
| 600,000 | c0f8a76 | 40,000 | 126,047 | 107,374 | 182,031 | 1 | 8 |
| 700,000 | 1468729 | 100,000 | 315,470 | 269,657 | 453,960 | 0 | 11 |
| 1,000,000 | Each newest commit from 02dacac to 16eeb7c | 295,000 | 941,225 | 797,524 | 1,325,876 | 6, of 5 seeds | 19, of 18 seeds |
| **1,200,000** | **9ea75ab** | **100,000** | 319,956 | 270,812 | 446,514 | **0** | **0** |

The last range is not fresh: most of it had run at earlier commits, whose eight violations were then fixed. Until then a fresh schedule failed about once in 20,000, so expect a few violations in a new range.

At 8ce341e, three of the four were the simulation's: it wiped every copy of a result, expected a node to rejoin within 5 s while messages were lost, and expected a round too soon after a tally's return.
The fourth was the product's (seed 209,330). After the tally had lost its majority, a replaced node waited for an absent peer. The coordinator was the third node, which cannot see that wait, so it
did not move the deadline when the peer returned, and excluded one healthy relay. Nodes now tell each other that they are joining.

Both wrong totals were the relay's, and are fixed. In seed 409,380 a source discarded its open tick and filed the rest of that second under the next round, on top of a clock error just inside the allowance.
In seed 617,034 a source waited out a backward step in a round that had no descriptor yet, and a crash erased the relay's memory of the step. Seven further violations at 1564bd2 had three causes, all fixed.

## The rarest violations

A seed repeats only at its commit: that of its row above, and for seeds from 1,000,000 one between 02dacac and 16eeb7c. None is open: all but the last two rows are fixed in the product, each with a unit test.

| Seeds | Violation | Cause | Rule that replaces it |
|---|---|---|---|
| 721,995, 744,818 | A healthy relay is excluded | The coordinator took included sets to only grow, and closed a shard that had lost two disks since its last scan. In a unit test the same order lost the round. | A shard closes only with the records of that scan. Their loss moves the deadline, and an outage abandons a closing. |
| 728,023, 778,148 | No round starts | Two nodes of a keeper created keys at once, and then waited for timeouts of the absent third. | [A node keeps every share until its ballot](keeper-replication.md#creating-the-key). |
| 639,630, 756,864, 765,041 | A key is lost by message loss alone | A node replaced its share of a drafted key on a late request. | The same. It also removed two allowances from the checks. |
| 513,780, 635,088, 1,017,117 | A false "round key lost" | A node whose clock was behind counted its siblings' erasure at the expiry as a loss. | [Those shares do not count](keeper-replication.md#a-wrong-guess-lost-keys). |
| 639,644 | Two disks give a key at the vote | A keeper grew between two revisions. | [Node 0 announces the first split round](keeper-replication.md#growth). |
| 767,050 | A false "did not answer" | A poll's failure was dated by its delivery, after a pause, and one recent failure vouched for old ones. | Each counted failure must be recent, and is dated at most by its timeout. Gap reasons had the same defect. |
| 615,504, 749,340, 767,205, 795,597 | A tally node exceeds the call rate | A replaced node kept joining registers that refused it. | [A superseded run stops](tally-replication.md#two-runs-in-one-slot). |
| 505,673 | Rounds are lost with one tally node down | No relay had reached the one address of the successor's tally. | The previous tally passes on its addresses. |
| 611,845 | A relay is excluded three rounds after its faults | It awaited the enrollment of a round that a successor had taken over. That withheld a source's bye, for which the daemon's next ID waited. | The relay drops such a round at its first tick. |
| 1,004,607 | A healthy relay is excluded | It ignored a descriptor from a node that it had just left, and got no other answer before the start. | Any status can deliver a later descriptor. |
| 1,098,782 | A healthy relay is excluded | Its backoff measured an outage by the wall clock, so a forward step delayed the next dial by up to a minute. | Outages are measured in uptime, in every retry. |
| 1,111,954 | A healthy relay is excluded | Two nodes of a keeper were paused. The third answered polls and held the enrollment, so the tally saw no outage. | A request for parts that outlasts a poll's timeout moves the deadline. |
| 612,497 | A conflict after a clean reboot | The relay dropped a stored round that a successor had taken over, with its chain. | A stored round verifies under any prefix of the network file. |
| 417,767, 1,068,518 | A healthy relay is excluded | `step_ms` carried no time. An ended source that waited for its bye kept its cursor 3 hours ahead. | [One bound on the clock error](clock-error.md). |
| 1,016,954 | A wrong total | A batch was acknowledged as uncounted while the tally, which had the descriptor, was unreachable. | The batch stays with its source meanwhile. |
| 1,019,869 | A wrong total | A clock was corrected during a reboot, and the relay had not read the time since it went wrong. | The relay reads the time before a clean stop. If the tally is unreachable too, the next row applies. |
| 1,201,471, 1,244,625 | A keeper's disks give two sums | A dishonest tally, with a crash and an old state directory, or with an abort beside an offline share. | [A key is bound to its proposal, and a ballot that is not chosen is erased like a share](keeper-replication.md#a-ballot-that-is-not-chosen). |
| 1,284,133 | A key outlives an abort | After a restart, a revision's whole key did not keep the round on node 0. | [Any whole key does](keeper-replication.md#growth). |
| 1,234,816 | A tally node exceeds the call rate | Its siblings refused each request until they had polled it. | [The request waits for that poll](tally-replication.md#two-runs-in-one-slot). |
| 1,248,835 | A node does not serve a result | Its fetch hung at a replaced process, whose successor answered the polls. | A new process abandons the fetches from its predecessor. |
| 1,212,368 | A healthy relay is excluded | Two silent addresses took their turns in its search, so it dialed the third every 5 s. | An address with a running probe takes no turn. |
| 1,208,748, 1,216,559 | A wrong total | With a source of v0.1.0, the relay read a backlog before it had noticed its pause, or ignored its corrupt clock record. | [Both are evidence](clock-error.md#rule). |
| 1,057,593 | A wrong total, **not fixed** | A source of v0.1.0 was 3 hours behind, the disk was wiped, and the clock was corrected in the downtime. No evidence remains. | [Such steps](clock-error.md#steps-that-nobody-sees) are no longer generated. |
| 615,500, 735,603, 1,025,180, 1,038,951 | A healthy relay is excluded | The check was wrong: gaps of 2.93 to 3.00 s plus a skew of up to 0.1 s exceed an allowance of 3 s. | The check adds the hosts' actual skew and the hello's latency. Narrowed to restarts, it had failed 2 of 1,500. |

Each cause was then asked for others of its kind, with a fault of its own where the schedules had none:

| Question | Finding |
|---|---|
| Can faults that must cost nothing agree with each other? | Yes. [One wrong clock in every collector](agreed-clock.md) lost rounds. Real processes found it first, and the new fault showed nothing in 200 schedules until polls had latencies of their own: then 19 of 300, and 0 of 500 with the fix. |
| Does a collector work again once its majority is back? | The check had waited for its last node. Reading the code found [a call that waited for the silent one](calls-to-a-replicated-collector.md). The outage now ends with the majority's return if one node is away throughout. |
| Where else does a relay time a delay by its wall clock? | After a refusal's `RetryAfter`. A step during that request withheld the report for as long as the step. Only a unit test reaches it. |
| What else hides the loss of a report, or of a slot? | A relay outside its shard probed only the shard's first node, which was down. A node whose address led elsewhere learned of its eviction only after a peer had died. |
| Do more faults, or more changes of the network file, show more? | No: 5,000 schedules with twice the faults and 8,700 with a successor in most had no violation. |

Ending every outage with the majority's return was a wrong guess: 1 of 600 schedules failed, rightly. A key that was made while one node was away had two shares, and a restarted holder needed the other. Since [the escrow](bugs/key-with-two-shares.md), the check expects such a round.

## Fresh seeds with protocol 4

Seeds 500,000 to 548,999 ran on each newest commit from 4cacacfe to e22e36f8: 37,000 with all default profiles, 6,000 of `restores` and 6,000 of `commands`. They had 186,166 rounds, 192,461 faults, no wrong total and 11 violations.
Ten of those were in the default profiles, which is one in 3,700 schedules, and none was in `restores`.

| Seeds | Violation | Verdict |
|---|---|---|
| 502,861 | A node denies a result | [The product's](bugs/added-nodes-deny-result.md) |
| 511,098, 516,680 | A healthy relay is excluded | [The product's](bugs/delayed-reading-excludes-relay.md) |
| 534,986 | A false "did not answer" | [The product's](bugs/wiped-keeper-is-called-silent.md) |
| 516,122, 516,661, 545,889 | A relay is excluded after a reboot | The check's. By the manual, a reboot lasts until the relay has reached the tally. The check had missed a second outage of the relay, an outage of the tally, and a dial of a dead node. |
| 511,648, 519,328 | A relay's log depends on its events | [A proven limit](bugs/broken-stream-shows-load.md), which the comparison no longer reaches |
| 522,429 | A wiped relay finds no node of a grown tally | The fake's. It lacked the copy of the addresses that a real relay keeps outside its state. |
| 506,075 of `commands` | No round is ever published | The check's. Before the first round, the operators had withdrawn their only common roster. They now approve it again. |

Seeds 550,000 to 589,359 then ran on the product code of 3a20b55f: 22,200 with the default profiles, 15,000 of `restores` and 2,160 of `commands`. They had 163,424 rounds, 138,585 faults, no wrong total and one violation.
In seed 552,908 a node died while its siblings fetched a result from it, and they answered 503 for 4.4 s. That is [the cost of fetching a result once](bugs/result-fetched-from-every-peer.md). The check had allowed 3 s, and now adds a poll's timeout after such a failure.
Two small fixes followed that commit, to `restore --sibling` and to a relay's status.

All 37 planted bugs showed at e387e9a9, the rarest in 1 of 460 schedules.

### The cost of a schedule

On a loaded machine, a default schedule or one of `restores` takes about 0.7 s of a core, and one of `commands` 1.3 s. The profile is flat: cryptography has a fifth, and allocation a sixth.

| Change | Gain | Kept |
|---|---|---|
| Caches for `ed25519.Verify` and `Generation.ComputeDigest`, with profile-guided optimization | 15%, in one pair of runs of 20 schedules. The statistics of 120 were equal. | [As a patch](experiments/simulation-caches.patch), since it edits the product. The long runs above used it. |
| A collector's reachability without a copy of its nodes' statuses | 7% and 10%, in two pairs of runs of 40 schedules, with equal statistics | Yes |
| `GOGC` of 150, 300 and 2000 instead of 800 | 21% and 8% slower, and none | No |

## The excuses since v0.4.0

A model read each change that lets the checks accept more.

| Excuse | Outcome |
|---|---|
| A boot in which the relay never ran cost every round that it touched | Narrowed to a cut or a last frame in that boot, and to its time before a start without a reading. A new fault generates such boots: 26 of 600 schedules need the excuse, and none fails with it. A planted bug that drops their frames inside a round now shows. |
| The planted bug "accepts reports before it knows the blocks" was dropped | It is back. It needs keepers without a list, slow fetches of results, and a blocked relay that repeats its uploads. That shows it in 11 of 100 schedules, and showed [a real bug](bugs/restore-loses-unpublished-block.md) in one. |
| A round is aborted and has a result, if a keeper had an old disk | Kept: a node that lists it as `aborted` is still a violation. No schedule combines that with a corrupt result, which [hid a bug](bugs/lost-result-witnesses-abort.md). |
| A batch relay's pauses and reboots count against `max_source_gap` | Kept. The protocol says so, and the faults are new too. |
| A revert of memory counts like a reboot | Kept: the uptime has missed that time. |
| The comparison of traces ignores a consent's signature | Kept: it follows from the commitment, which was ignored already. |
| An overlap of two daemons begins 1 s later, and relays pause after their reports instead of at a fixed time | Kept. Both scripts assert what they did. |

## What it cannot show

- Each callback runs to completion, so it finds no data race and no interleaving inside a handler.
- It does not run the transport, the storage package, the workers, the commands or the `client` package. Its daemons are a model of what a source must do.
- Messages have no transfer time, and networks are small: it says nothing about load, admission or many shards.

## Protocol 1

Over 500,000 schedules ran at various commits. They found these, most of them in mechanisms that [fencing](fencing.md) and [coverage](coverage.md) have replaced.

| Symptom | Causes |
|---|---|
| Wrong totals | A source that stayed in a tick after a backward clock step. A source killed after a clock step. A restored periodic checkpoint. Epochs that followed the clock. A relay wiped while its clock was before the round's start. |
| Lost rounds | A successor's tally described its first round early, and the one before it was never described. A longer `round_duration` retired the measurement that a revision still needed; the tally now waits until no revision is possible. |
| Lost relays | A source that came and went between the round's end and the seal. A withdrawn downtime, with a tally on an old disk. |
| A collector that cannot restart | A tally whose clock was ahead described a round that a successor then took over. The first fix guarded the commands only; the node now moves such a round to the successor. |
| Wrong reasons | [Inferred absent keepers](reasons-of-lost-rounds.md). |

What went wrong with the method:

- **An exemption hid wrong totals.** Any copy of a relay that was not the included one was exempt. Limited to what the threat model listed, 99 of 14,200 schedules had a wrong total.
- **Restricting the generator hid a failure.** It was undone. Since then, a case is left out only with the reason why no protocol can handle it, as above.
- **A planted bug was caught by luck.** Later, 1,000 seeds missed "keeper votes twice", because two honest tallies rarely both have enough reports. That led to the `equivocation` profile.
- A fake disk that lost only its last write gave no violation in 200 seeds, so that fake loses four.

Reviews by a model that wrote none of the product found five more defects in the handling of moved rounds, and one regression. Their verdicts are model-labelled.

## Judging the command schedules

The profile `commands` at first checked approvals, endorsements and one result per round, but no total. It now applies the other profiles' checks of totals, equal bytes and denials to every published round, moves addresses, and follows signed rosters through the approval log.

A planted bug that acknowledged a command before its siblings had copied it survived. Crashing the node after 10% of the commands was not enough, nor was a collector that approves a file and withdraws it at once: with the bug, the crash then lost the approval too. With up to 3 s between the two commands, it showed in 1 of the first 20 schedules.
A second one, that a move ends no membership, did not show in a run of a few minutes and was dropped: it needs a replacement before a move, and 5 replacements succeeded in 150 schedules.
