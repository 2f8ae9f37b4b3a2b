# Followed rosters

> A followed roster is now an entry of [the approvals' log](approval-compare-and-swap.md), which also holds its date and baseline.

> Versions now order approvals, in place of revisions and modification times: see [restored-follower-stops-rounds](bugs/restored-follower-stops-rounds.md).

Relays join and leave daily, and each change needed a person at every collector. An approval is also a privacy check: relays
that collude subtract their own noise. Following a signed roster must therefore bound what a thief of the signing key can do.

## What the limits are measured against

The figures are computed, for a limit of 5% on additions and a signer who adds only its own relays.

| Reference | The signer's share of the roster | Cost |
|---|---|---|
| The previous roster | 25% after 6 signatures, which take an hour at one poll in 10 minutes | None |
| A budget per month | 25% after 6 months, and it keeps growing | A history of changes, shared among nodes |
| The sum of all steps since a person's approval | 4.8% | A relay that leaves and returns is charged each time, and so is the daily noise of weights |
| The last roster that a person approved (built) | 4.8% | One more stored roster; a person is needed whenever the network has drifted by a limit |

Only the last was built. Each limit holds for all relays, the guards and the exits separately: in a roster with a fifth of exits, 5% of all relays
is 25% of the exits. A relay that gains a role is added to it, and a new key under an old name is a new relay. `kalcount approve` lists the changes since the baseline
rather than since the latest approval, or a person who accepts the last small step would accept all earlier ones unseen.

The limits have no defaults, because the safe values depend on how far the operator believes the roster to be below `max_colluding_fraction`.

## Limits that renew

At the design stage, the limits that the manual then gave approved 0 of 5 rosters from a real week of Tor, in which 11% of the relays changed within three days. Names, roles and weights drift without bound, and do not decide the noise, so `limit_period` lets their limits count from an earlier followed roster.

| Question | Option | Outcome |
|---|---|---|
| Which clock dates a roster | The signature's date | Rejected. After 100 days without a signature, a thief could backdate 33 periods' worth of steps and have them followed at once. |
| | The node's clock, recorded in the log entry (built) | Nodes merge it by maximum, which is the stricter value. |
| Which rosters a node keeps | All of the period | Up to 256 files, of 0.7 MB each at 6,500 relays |
| | A fixed period that restarts | One file, but the allowance falls to nothing before each restart, and a thief gets two at once. |
| | The last of each sixteenth of the period (built) | At most 18 files. The reference is exact with daily signatures, and else up to a sixteenth older. |
| Changes of operator | Renew like other changes | Rejected. The largest operator can set the noise, and a thief could spread its relays over other operators step by step. They stay cumulative. |

The log holds 256 entries, so with more signatures per period no reference is old enough, and the limits count from the person's approval. The manual's new limits follow from the design stage's figures for Tor: 9.9% unlisted after 30 days, and 18% missing at the 95th percentile. They were not tried on real listings, and nothing was measured for single roles or for weights.

## State

A followed roster is stored as an ordinary approval, whose first line has the time of its signature and the digest of its baseline. The baseline is a
copy beside it. Restarts, backups and the copying between nodes thus need no second record that could disagree with the files. If the baseline is missing, the roster waits for a person.

- **Replay.** A roster must be signed after the latest approval. For a person's approval that time is the file's, so a source that still serves a roster cannot undo
  its withdrawal. A restored file is younger than the approval, which delays following until the next signature. A time in the future is refused, or it would block every correct roster.
- **Several nodes.** A followed approval raises the revision by 1, and a person's sets it to the time. With a time for both, a node that had missed a person's approval
  would follow from its old baseline and overrule that person.
- **Different limits.** Nothing new is needed: rounds use the newest roster that all approve. A collector keeps 8 approvals and the one in use, so a roster that 8 others follow
  before any round uses it is skipped.
- **The signature** covers the bytes rather than the digest, so a node parses nothing from a server that lacks the key. It names no network: use one key for each.

## Rosters from a directory

A real directory of 8,850 relays had 1,164 shared nicknames, 1,061 missing contacts and 1,587 contacts over 128 bytes. Relaxing the roster's rules would change
what results and verifiers accept, so `kalcount roster import` repairs the file once instead.

| Relays without a contact | Largest operator | Effect |
|---|---|---|
| Each is its own operator | As declared | Omitting the contact hides any number of relays |
| Dropped | As declared | 12% of the relays are not measured |
| One operator (built) | At least 1,061, or 12% | None while that is below `max_colluding_fraction` in each role; more noise beyond |

Truncation and case folding can only merge operators. An operator that gives different contacts is still split, which `max_colluding_fraction` must cover.
A synthetic listing with those counts imports in 0.1 s. A file of 79 MiB of commas is refused in 1.2 s with 330 MB, for reading and decoding it; one row of it used to exceed 2 GiB.
