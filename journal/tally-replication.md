# Replicating the tally

Since replaced: the [size of a group and the backoffs for large values](tally-intake.md), the [join through one peer](bugs/reverted-tally-node-joins-one-peer.md), [three replicas at any size](bugs/tally-majority-loses-rounds.md), and the [deletion of registers at the expiry](bugs/keepers-clock-erases-proposal.md).

**Problem.** The tally was one machine. Its loss in a report burst cost the round or its late relays, and its link bounded the network. It now runs on 1, or 3 to 16
nodes, of which any one may crash, stall, be cut off or lose its disk in any phase. Three rules constrain the design:

- A confirmed report survives the node that confirmed it, also if its relay is gone.
- No single report is stored or replicated. A log of successive sums would hold single reports as differences.
- Only one masked sum leaves the tally, because colluding keepers could subtract two.

## Designs

A report averages 40 KB, a sum has 82 KB, and the record of an included relay 37 bytes. The table is for a group of 32 reports and a shard of 100,000 relays that is half full.

| Design | Sent to siblings per group | Verdict |
|---|---|---|
| Relays send each report to three nodes, which add up alone | 0, but 2,560 KB more from relays (computed) | The nodes' sets differ, and two sums over different sets cannot be merged. |
| A replicated log of reports | 2,560 KB (computed) | Stores single reports. |
| Raft over sums (etcd's raft 3.7.0, tried at the design stage) | As the paged register | A wiped member let two different entries commit, a heartbeat to it panics, its election timeouts cannot be seeded, and its log keeps old sums. |
| A register without log or leader (CASPaxos), full values | 3,867 KB | Grows with the roster. |
| **The same with paged records** | **175 KB** | Chosen. |

`go test ./internal/register -run '^$' -bench Commit -benchtime 200x -cpu 1` runs both registers. The time is the CPU time of all three nodes with stores and network in
memory, on a shared AMD EPYC virtual machine.

| Relays in the shard | Full: sent, written per node, time | Paged: sent, written per node, time |
|---|---|---|
| 2,000 | 241 KB, 120 KB, 0.36 ms | 175 KB, 86 KB, 0.25 ms |
| 20,000 | 907 KB, 453 KB, 1.12 ms | 175 KB, 86 KB, 0.25 ms |
| 100,000 | 3,867 KB, 1,933 KB, 6.25 ms | 175 KB, 86 KB, 0.33 ms |

A value is a *head*, which is replaced atomically and holds the sum, and a log of records in hash-chained pages of 8 KiB. A commit carries the head and the last, partial
page. A full page is sent and appended once, which adds one write per 221 reports. Many small shards would bound a full value too, but would divide the groups by as much,
and each group pays for a whole sum.

The floor for a group is two copies of the sum, 164 KB. A replicated shard therefore commits at most every 20 ms unless 64 operations wait. At 2,000 reports per second and
node that is 40 reports per group, and replication adds 11% to the node's inbound bytes (computed). Without the interval, a fast disk would commit groups of one or two, and add
200 to 400% (computed). One run of each on four saturated cores did not show that: with 2,000 relays a node sent 9.24 kB per relay with the interval and 9.30 kB without, because
the load made the groups large by itself. Idle machines have not been measured.

`ShardCount` is one shard per node and 1,000 of its relays, up to four and less than the number of nodes. It was one per 4,000, which sent all relays of a [failed node](tally-failover.md#a-node-of-every-collector) to one other at the target size. More shards spread a failed node's relays over more replicas, and shrink the groups.

## One rule for new, restarted, old and empty disks

A new register must work with one node down. A node with an empty disk must not vote in a register in which it may have voted. To the node both look alike: no file.

| Option | Finding |
|---|---|
| List the founding disks in the descriptor | A node that is down at that moment is never a founder, and the descriptor's own register has no such list. |
| Trust a file that exists, and join only without one | A reverted disk and a lagging replica are a majority that has forgotten a confirmed report. The planted bug "old disk is trusted" loses one in the first schedule. |
| Join through both peers after every start | A restart while another node is down for good would block the open rounds, and no new register would work. |
| **Join after every start; give up the second peer only with a disk that is older than the round** | Chosen. |

No node updates a round's registers before the round's start. Each disk records the agreed time of its first use. On opening a register, a node reads both peers under a new
ballot. If one stays silent for two attempts and 2.5 s, the node goes on with the other, provided that its disk is older than the round or has joined before. Otherwise it waits.
A node that is not yet a voter still answers joins, so after the loss of two or three disks a shard continues from the latest value that any node has, and relays send the rest again.

What remains is two faults at once: a reverted disk while another node is unreachable can forget confirmed reports. Every value is still an exact sum over its own set, and
running relays repeat what the status no longer shows. The price of the rule is that a conflict notice waits for the round's start, before which no tick can be lost.

The drafts of descriptors count as older on every disk. A forgotten draft costs at most a second descriptor of one revision, and all nodes choose the same of two.

## Two runs in one slot

A proposer counts its own replica. A replaced node that still runs or resumes, or a copy of a disk, could therefore commit with one peer while its successor commits with the other. The
[simulation](deterministic-simulation.md) found two proposals and lost confirmed reports. Stopping a node that learns of its replacement would only narrow that.

| Option | Finding |
|---|---|
| Refuse an address that the membership has replaced | Built first. It misses every second run at the same address, which is the default of `node replace`. |
| The latest start wins | Not built. A copy that no address leads to would evict the node that relays reach. |
| As in a keeper: a node joins only after a poll has reached it | Not built. A poll that was queued during a pause passes that test, and the test does not keep a predecessor from closing shards. |
| Peers record each join, and accept requests only from the run that answers at the slot's address | Chosen. |

**The record is what makes it safe.** A replica stores the ballot of each slot's latest join, and every message carries those three ballots. A replica refuses any other run of the sender's
slot, a run that reads of a later join in its own slot stops voting until it has joined again through both peers, and a joiner ignores the answer of a run that another answer shows to be evicted.
A proposer needs no check of responses: it stores its own promise first, so either its ballot is below the join's, or its request names the successor.

**The address only decides who may join**, so that two runs do not evict each other for ever. A request from an unknown run makes the peer poll the slot's address at once, and waits up to 250 ms for the answer.
Refusing it meanwhile made a node with six open rounds repeat about 100 requests, and exceed the simulation's 400 calls per second (seed 1,234,816). If another run answers, the peer tells the sender. That node then shows the problem, refuses relays and takes no step in any round. Its join may not go on with the other peer alone.
At first a node whose address had led elsewhere for a moment learned of its eviction only from the next request, when a peer could already be gone (1 lost round in 3,500 schedules with 3 to 5 nodes). Peers now send their
records to a node that has returned.

Exhaustive searches of one register, in which any request can reach any run of a slot at any time and every join goes through both peers. States were stored as 64-bit hashes.

| Rules | Ballots, replacements | Result |
|---|---|---|
| All, with an empty disk or a copy | 3, 1 | Holds, 1.5 and 4.5 million states |
| All, with empty disks | 4, 2 | Holds, 142 million states |
| A replica does not refuse the predecessor, or requests carry no joins | 3, 1 | A confirmed report is lost |
| A joiner counts an evicted run's answer | 4, 2 | A confirmed report is lost |

What remains needs a second fault: a successor whose disk is a copy, or older than the round, joins through one peer if the other is silent. If that other peer still reaches the predecessor
at the address, both pairs can commit. Two runs from one memory snapshot are not told apart.

A replaced node used to retry its joins from 5 ms on, in up to 25 registers: over 400 calls per second, in 4 of 140,000 schedules. An attempt that too few nodes have granted now waits at least 100 ms.

## Two proposers

Relays prefer one node of a shard, but turn to the next when it is slow, so two nodes can propose for a long time. A node that promises another's ballot waits four to eight
phases before it prepares, and longer after each failure, or until the other has [committed and is idle](bugs/slow-disks-delay-proposal.md) or has [become unreachable](bugs/dead-proposer-leaves-long-backoff.md). Three proposers that never pause make 750 to 800 commits in the time of 1,000 undisturbed ones, each at least 230
(`TestCompetingProposersAllMakeProgress`). The random schedules found two wrong guesses:

- Each foreign ballot restarted the wait, so two nodes that alternated starved the third for a minute. An attempt now yields at most twice.
- Ballots were the greater of the wall clock and the highest known counter plus one. A node whose clock was behind was then overtaken during each wait. Counters now advance with
  the uptime from the highest known one.

The schedules catch eleven planted bugs. A twelfth, a join that takes no promise from its peers, survived 5,000. We believe that it is harmless here,
because a proposer accepts its own value before it sends it. The exhaustively searched model does not assume that order and fails without the promise, so the promise stays.

## Coordination

There is no election. Slots 0 to 2 store the drafts and each proposal. A node does a coordinator's task if every earlier slot is unreachable, or has had two poll intervals
(2 to 30 s) for it. For a proposal it also gets ten writes, counted again from each closed shard, the draft and the approval. Two coordinators find the same draft and the same proposal in the registers. Placing those registers by hashing would gain nothing: a round needs every shard, so
it is lost with any two nodes of one anyway.

The thresholds are checked on a committed read, taken with the forecast, which also takes the ballots. We first assumed that included sets only grow. A shard that lost two disks during the closing
was then closed before its relays could report again. A shard now closes only if it still has the records of that read. For reports that came after the read, the coordinator abandons a closing
when an outage moves the deadline, and a sibling's restart counts as one even between two polls.

| At the deadline | Round trips between the tally's nodes | Writes in sequence |
|---|---|---|
| Close the shards | 1 on three nodes, or 2 if a report has followed the forecast; 2 on more | 1, or 3 |
| Write the proposal | 1 | 1, and 1 in the ledger |

A node that fails in the grace period moves the deadline to one grace period later, and at least 5 s, so that its relays can turn to another. A first version counted from the
poll's timeout, and started every standby at the scheduled deadline. With a grace period of 20 s and a silent node, the deadline moved by 10 s although the last report came after
6.9 s, and both survivors then proposed. Every return of a node also moved the deadline, so one node in a crash loop delayed the result until the expiry, by default 20 hours. The return of a single node now moves it once.

A status shows only committed records, because a relay stops repeating what it is shown. Who has enrolled, who still polls and who has given up is not in a register: the nodes
exchange one byte per relay in each poll interval, and no total depends on it.

## CPU time per relay

Profiles of `full-size.toml` cut to 2,000 relays, on four cores of a heavily loaded machine. Each change is judged by its own share of the profile.

| Change | Before, microseconds per relay and round |
|---|---|
| One node adds a report to the next sum on arrival. Three keep a copy, because a rival may include it first. | 63, mostly page faults |
| Only the keepers verify an enrollment's signature. The relay is authenticated, and its report needs all of them. | 90, with the hashes of the encapsulations, which remain |
| The nodes that poll at one time share one list of flags. | 100 on three nodes, halved |

One run each of that workload, without a profiler:

| Build | Tally's CPU per relay and round | Report phase | Finalize |
|---|---|---|---|
| v0.1.0 | 0.98 ms | 0.44, 0.45 s | 0.15, 0.13 s |
| One node | 0.82 ms | 0.35, 0.41 s | 0.16, 0.16 s |
| Three nodes | 0.85 ms on each, per relay of the whole roster; 1.1 to 1.2 ms in three other runs | 0.42, 0.37 s | 0.18, 0.15 s |

The target of 0.6 ms is missed here. Most of a profile is sockets, TLS and the scheduler; the handlers and the steps of package tally are 15 to 25%. Three nodes spend far more in total
than one, and the register is not the cause (under 2%). A relay of a replicated tally asks for its status once per `report_grace` to detect a silent node, which is four times per round in this
workload, and status requests were 78% of the relays' requests. That work is spread over the round and does not lengthen the burst.
