# A keeper on three nodes

Since this was written, a node that misses a key [gets its share from an escrow](bugs/key-with-two-shares.md), a replacement gets [a share of a new epoch](bugs/replaced-disk-gives-round-key.md), keeper 0's nodes [agree before a ballot](bugs/two-tallies-split-ballots.md),
the part logs [are beside the keys](bugs/keepers-forget-chain.md), keeper 0 [stores a proposal before the binding](bugs/key-bound-to-lost-proposal.md), and [every growth needs node 0's announcement](bugs/growth-by-edited-network-file.md).

**Problem.** A round needs every keeper, so six keepers on one machine each lose about 21 days a year at 99% availability. A keeper
must survive the loss of any one machine, and still never vote twice, release two sums, or leave a usable key on a disk after its vote.

Figures are from a shared 32-vCPU AMD EPYC VM under other load, Go 1.26.8. "Computed" marks those that follow from sizes and
measured primitives, for designs that were not built.

## Where the key is

| Design | One lost machine | Disks after the vote, one node offline | Cost per relay with 6 keepers |
|---|---|---|---|
| One node | Costs the open rounds | Not applicable | 6 encapsulations: 6.8 KB, 1.5 ms |
| The whole key on three disks | Survived | The offline disk holds the key until its node returns | The same |
| A key per pair of nodes, and three masks per keeper (computed) | Survived | Two of three keys remain | 18 encapsulations: 20.4 KB, about 3 times the masking; each node decapsulates twice |
| Threshold decapsulation | Survived | One share | Go has no threshold ML-KEM, and each part would need a round trip |
| **2-of-3 shares on disk, the whole key in workers' memory** | Survived | One share, which is useless | The same as one node |

The last design leaves relays, the tally and the result format unchanged. Its price is that a running node's worker has the whole key, as
a single node's always had, and that a node which is cut off keeps it in memory until it learns of the ballot or the round expires.

The secret is the hash of three pieces, and each node stores two. Shamir's scheme would store 32 bytes in place of 64, but needs field
arithmetic, and a way to reproduce a lost share. With pieces, a replacement gets exactly the share that its predecessor had, so any number of old disks of one
slot are still one share.

## How the nodes agree

| Design | Finding |
|---|---|
| A replicated log, or the tally's compare-and-swap register | The value that a majority stores is tied to no erasure: the register lets any node accept, and overwrite. A keeper decides once per round, and needs each acceptance to cost a share. |
| **Write-once ballots, each of which erases a share** | One round trip per vote. Two proposals can split the nodes three ways, which costs the round, but only a tally that equivocates can cause that. |
| A node without state joins through one peer | Votes twice in the model. |
| Through both peers, without incarnations | Votes twice in the model: a replaced process that still runs forms a second majority. |

A ballot does not settle whether the keeper releases or aborts: a keeper that has voted follows another's abort. Making the abort a
third ballot value would forbid that, and would let one node that expires while cut off block the release for good. So release and abort
each need the consent of two members, and a member consents to only one. Consent to a release is the certificate, which the ledger saves
anyway. The node that asks for an abort commits last.

### A ballot that is not chosen

A dishonest tally and keeper 0 can leave a ballot for another set on one node. While ballots held their sums in the clear, that disk and the released sum gave the masks in which the sets differ.

| Option | Finding |
|---|---|
| The first node stores only the proposal, and erases its share | Two nodes that do so at once, and a restart of the third, lose the round. |
| Agree on the proposal first, and keep the share until then | A second round trip, and a promise in every key file, which the searches do not cover. |
| Store a share of the sum | A node that has restarted cannot compute its own, so the sender would have to deal them. |
| **Encrypt the sum to a key with one piece per piece of the round key** | A node derives its two pieces from its share and the proposal, without the whole key. Any two ballots for one proposal give all three. |

The worker encrypts, so a sum that is not chosen never reaches the main process. Every message between nodes carries the sender's pieces. A ballot with all three proves that it is chosen, so any member may copy it, and a joiner needs no other rule.
The keeper votes only once two nodes have stored all three, which costs the first node a second write and no further round trip. Such a write takes 1.2 ms here.
With 200 relays on a heavily loaded machine, the difference was within the noise: finalize took 116 to 321 ms before and 100 to 353 ms after, in 16 rounds each.

The simulation then found two ballots for different proposals beside an offline node's share, after an abort (seed 1,244,625). Those three disks gave both sums. A ballot that is not chosen
is what remains of a share, so it is now discarded wherever a share would be: at an abort, at the expiry, and after the keeper's vote.

### A ballot that outlives its state directory

The simulation found one more way to two sums (seed 1,201,471). A node stored its ballot, crashed before it erased the key, and got an old `state/`. It then voted for a dishonest tally's second
proposal. It signed only once, but the displaced directory held the first sum. A node that completes a sibling's ballot has the same window.

| Option | Finding |
|---|---|
| Tell operators to erase a displaced `state/` | A warning, not a fix. |
| Erase the key before the ballot is written | A crash in between loses the round. |
| Encrypt the sum to a secret in `round-keys/` | That directory would have to outlive the vote. |
| **Bind the key to the proposal first** | One empty file beside the key, and one more sync of its directory. |

The price is a round that is lost if keeper 0's only node crashes between the binding and the ballot, and the tally loses its proposal before that node returns.

### Searches

Exhaustive breadth-first searches of a model with one keeper and one round. Replaced processes keep running, and any acknowledgment can arrive at any time.

| Rules | Checked | Result |
|---|---|---|
| Ballots with abstention and copies of the chosen ballot; 2 proposals, 2 replacements | One vote | Holds, 48.0 million states |
| The same, and a join may go through a node that has lost its disk too | One vote | Holds, 50.7 million states |
| 1 replacement, and an old state directory that brings an abstention back | One vote | Holds, 253,000 states |
| ... if a member without a share may store a ballot | | Two votes |
| Ballots and both consents; 1 proposal, 1 replacement | No release beside an abort | Holds, 13.5 million states |
| Consents alone; 2 replacements | | Holds, 28.0 million states |
| ... if a joiner takes over neither certificate nor consent, or a node that has not joined consents | | Release and abort |
| Encrypted sums; 2 proposals, 2 replacements; each acknowledgment is sent as soon as it can be | One vote. No disk ever gives a second sum, nor do the present disks together after the vote. | Holds, 181,000 states |
| ... if the first ballot is in the clear | | Two sums |
| Encrypted sums; 1 proposal, 1 replacement and 1 loss | The vote stays reachable, with the sum on two nodes | Holds, 667,000 states |
| ... if one node that can decrypt may sign | | The sum is lost with that node |

## Chains of enrollments

An enrollment is held when two nodes have stored it. The model has two conflicting chains and up to 4 restarts, wipes or old logs, of one node at a time.

| After a start, a node merges the logs of | Wipes | Old logs too |
|---|---|---|
| No sibling, or one even without its disk | Two chains held | |
| Both, and keeps the first chain that it reads | Two chains held | |
| One, or both without its disk; holds neither of two chains | Holds, 66,000 states | Two chains held |
| Both; holds neither of two chains | Holds, 142,000 states | Holds, 166,000 states |

The first plan was a majority, the third row. An old log defeats it: the node forgets its acknowledgment, and merges the sibling that never saw the chain.
Requiring both always would stop a keeper whenever one node restarts while another is down. So a node waits for both, and settles for one only when the other's poll has
failed. The remaining case needs an old log and a second fault at once, and equals the rollback of a single keeper, which the other keepers cover.

A node that finds two chains cannot know which it has held, and holds neither. Two chains reach one log only if two runs of the relay
have enrolled, and the one that is refused has the relay excluded anyway.

## Creating the key

Key creation needs no consensus for safety, because the descriptor names the key and its signature needs two holders. The first design still kept one key per round, so a new key had to replace
the previous one before anyone knew which would be described. It grew a rule per failure:

| Rule | Result |
|---|---|
| Replace whatever one probe finds on no majority | 5 of 100 random schedules with simultaneous requests answer with several keys |
| Replace only if two probes find the same keys, and no node is offering one | 1 of 2,000; 0 of 8,000 once an offer during the first probe counts as a difference |
| Give up a described key after one failed poll of its second holder | Message loss alone costs a round in 5 of 400 schedules, because the revision comes too late |
| ... after two poll timeouts, and wait for a sibling that is catching up | 0 of 400, but five schedules of a run of 100,000 lose a round to these timeouts or to a stale request. The simulation also had to excuse a replacement whose revision fails. |

The remaining case was a key with two shares, one of them out of reach before the start:

| Option | Finding |
|---|---|
| The third node takes its share from the one reachable holder | Each holder can do so for another process of that slot, and the two pairs vote twice. |
| Never replace a key | The least code, but the round is lost unless the holder returns or is replaced. Not built. |
| The holder keeps its two pieces, and draws a new third | One share then serves both keys, but the third node must still choose between them. Not built. |
| **A node keeps every share until its ballot** | Creators no longer exclude each other, and a failed revision costs nothing. The double probe, both timeouts and the wait are gone. The price is an index in each key's name, and an idle worker per unused key. |

A node takes a share of every key that both siblings hold, described or not, and asks as soon as a sibling's message shows a new one. A node that misses the offer thus has its share three round trips after it is reachable.
Creation waits one sync interval for a silent sibling. A creator erases a key whose offer has failed, unless a draft lists it.

### Growth

A keeper that grew could have a whole key on node 0 for one revision, and a split key for another. Whichever side voted, the other kept its key, and could have voted too.

| Option | Finding |
|---|---|
| The voter has its siblings erase their keys first | Node 0 would need them for a round that it runs alone, and its own disk may be the one that is offline. |
| New nodes split no key for a round that is already described | They cannot see a descriptor that the tally withholds. |
| New nodes wait until node 0 holds no whole key | The rounds that are described meanwhile depend on node 0. |
| **Node 0 announces the first round without a whole key, and the others store that** | All revisions of a round run on the same slots. |

A keeper that has three addresses in the network file needs no announcement, so that it can start without node 0. Adding addresses by editing that file while node 0 is unreachable therefore escapes the rule; `kalcount node add` does not.
The simulation now counts every key of a round on every disk after the vote. It used to ignore undescribed keys, and superseded ones on absent nodes.
That found one departure from the rule (seed 1,284,133): after a restart, node 0 ran a round alone only if it held the *described* key whole. With just a revision's key it let the new nodes join, and they aborted without it.

## A wrong guess: replaced processes

At first a node that learned of a greater incarnation of its slot joined again if any request had reached it within two poll timeouts. A replaced
process passes that test for a while, so it and its successor evicted each other about once a second, and a second loss then cost the round in 4 of 300 simulated schedules. Now
only a request can give a node a new incarnation, since requests go to the slot's address, and a node joins a round only after a poll has reached it. The same 300 schedules and 400 others lose no such round.

## A wrong guess: lost keys

A key counted as lost when two members lacked it. Two nodes that reached the expiry 60 ms before the third thus made it abort with `key_lost`. A node now says whether it has lost its share or erased it by a rule.

## Time

Erasure by the agreed time protects a round from this keeper's wrong clock, but hands the other collectors the clock. So a key also ends by uptime, one round's duration after
the predicted expiry. At boot there is no agreed time. Erasing at once by the wall clock would cost both open rounds whenever a machine boots with a clock that is ahead; waiting for
confirmation would keep the key for as long as no one answers. The node waits two poll timeouts. A node that cannot open its state directory never runs that long, and erases by its own clock before it stops.

## Cost

`go test ./internal/keeper -run '^$' -bench .` on one core: 2,048 relays, without disk, pipe or network. Medians of 5 runs with `GOGC=off` for one node, and of 3 with the default for three.

| | Per part | Vote and release |
|---|---|---|
| One node, before replication | 178 us | 2.7 ms |
| One node | 170 us | 2.8 ms |
| Three nodes, the sum of all | 560 us | 8.0 ms |

With the default `GOGC`, the vote on one node took 3.7 ms against 2.9 ms; the benchmark builds its enrollments in the same heap.

Every node recovers the seeds as parts arrive, which triples the decapsulations. Recovering them only on failover would add 6,500 x 238 us = 1.5 s of one core to that vote (computed). Only the node that
receives a part verifies its signature.

`kalcount-testnet` with 400 relays and 3 keepers, all on 3 cores, 3 rounds:

| Nodes per keeper | CPU per node, relay and round | Sent per node, relay and round | Finalize |
|---|---|---|---|
| 1 | 0.72 ms | 0.35 kB | 79 to 115 ms |
| 3 | 1.33 ms | 2.9 kB | 119 to 167 ms |

## Planted bugs

The package's tests fail for each of 11 bugs: no fence; a fence that is not saved; a join through one peer; a joiner that drops the consent to an abort; a release despite that consent; a release, an
abort or a descriptor signature by one node alone; no merge of chains; a merge of one log without a disk; the first of two chains. Random schedules alone missed four of them, which got scripted tests.
