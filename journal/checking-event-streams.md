# Checking event protocol 2

## The problem

The test network and the promise check spoke event protocol 1, and their checkers had rules for its mechanisms: a source's welcome, its
changes of ID, and the relay's wait for sources. Protocol 2 refuses those sources. The checks had to follow without becoming weaker,
and without taking their truth from the code that they check.

## Who produces the streams

| Option | For | Against |
|---|---|---|
| The Go client everywhere | No second producer | A mistake that the client and the relay share goes unseen, and a client cannot be reverted to a snapshot |
| An independent producer everywhere | Shows that the specification suffices | Nothing would run thousands of real clients |
| Both (chosen) | | About 120 more lines of test code |

The promise check and the erasure tests use `tests/harness/producer`, which was written from the specification before the relay
existed. It needed no change to be accepted. Its state is one value, so a copy of it is a memory snapshot. The test network keeps the
Go client, and damages its connection.

The test network derives each cut from the clock readings that it gives the client, and from the true time. Taking the round from the
second that `Send` returns would be wrong after a backward step: the cut has been made, and later events belong to the later round
whatever their date. Protocol 1 dropped such events, and the oracle excused that. It no longer does.

### A clock that passes a boundary twice

The oracle first took the first crossing that was at most `max_source_gap` early by the true time. `relay-faults.toml` then showed 55 wrong
counters in 3 of 24 runs under load. Its relay-15 jumps 3 s ahead at 2 s before the round's end, and returns a second later. When the timer read
the clock just after the jump, the crossing was a few milliseconds within the limit. The relay's readings could not show that, so it refused
the crossing, as the protocol requires, and cut at the true end. Its total was the exact count of the true round; the oracle was wrong.

| Option | Verdict |
|---|---|
| A margin around the limit | The readings' delay has no bound under load |
| The cut from the relay's acknowledgments | Takes the truth from the code under test, and acknowledgments can be lost |
| Excluding a relay whose refusal is in doubt | Loses a right count, to simplify a test |
| Record every crossing, and require the total to equal one choice exactly (chosen) | The choice binds the adjacent round, and the check of coverage. Only relays with a repeated crossing have one. |

## What the checker accepts

| Rule | Protocol 1 | Protocol 2 |
|---|---|---|
| Events may be missing, within the allowance | If no relay had welcomed the source | Only if it wrote no run file |
| A wrong clock may move events | Anywhere in the round | Within `max_source_gap` of a boundary |
| A batch | Any subset, in any rounds, and all of it after status 0 | All in one round, or nothing; nothing after status 1 |
| A relay's outage across a boundary | Charged for an old source | Never charged |
| A source that is stopped from the round's end to its deadline | The relay must be included | It may be excluded |

## What the first runs found

The runs had 4 cores. 99 scripted scenarios of relays, sources and clocks had 283 rounds, 732 faults and no wrong total. 24 random ones had 192
rounds and 2,033 faults.

| Finding | Cause |
|---|---|
| A follower that was stopped together with its relay waited a minute, and failed | The relay left at the last heartbeat, before the end of the input. Both sides were fixed. |
| `status` said "will not count" of rounds that counted | A wrong clock no longer costs a round if it is corrected in time, so that statement must be conditional. |
| Seed 1021: a pipe's events at 0.3 s counted in the previous round | Its clock had been 1 s behind until 0.15 s. This is the documented 0.5 s of an undated producer, which the checker now accepts only beside a wrong clock. |
| A relay whose disk is reverted in an outage of the tally is excluded, although its daemon runs on | `received` lets the source erase frames at once. Protocol 1 kept raw events until the keepers had answered. The design had not listed this exclusion. |
| With suspended connections, a daemon's restart within the allowance cost the round | A status waited up to 3.7 s for its connection, and the last prompt reading was over a round old at the cut, so that delay was charged as a clock error. The relay now asks again when its last half round has only stale readings. Using older readings was rejected: one from a wrong collector's clock would then stay in force. |
| Every `state/schedule` seemed to hold unmasked counters | Big-endian uptimes before zero padding looked like multiples of 2^20. No bin reaches 2^47, so the search now ignores words above 2^52. |
| A relay that receives nothing no longer delivers its report | An upload needs a grant. The scenario of a lost confirmation now cuts the link within the upload. |

Two scenarios had pinned the exclusion of a relay whose clock jumps by hours and returns within a round. Such relays are now included and
exact, and the scenarios require that.

Seed 1013 failed `every-node` on overloaded cores: the nodes' logs show the result within a second, but the reader needed 1 to 4 s for each download.
Of 159 further scripted scenarios at that load, 22 failed, none with a wrong total. Three were the suspended connections above. Four of the other 19 were
repeated at under half the load, and passed.

## Two independent tests on real processes

Two testers who wrote none of the code ran networks of up to 78 relays, one after the other. Each relay has its own bins, and the noise is
negligible, so a result shows every relay's count in each of four intervals, and every batch. The daemons log the time before and after each event.
They use the Go client, the Python and C examples, `send --continuous`, and a Rust producer that was written from the manual alone,
over sockets, pipes and logs under logrotate. An event may count on either side of a boundary within 2 ms, or 0.5 s behind `send --continuous`.
Rounds last 16 s unless stated, and `max_source_gap` is 5 s. A reboot is a new boot ID in a time namespace.

| | First | Second |
|---|---|---|
| Commits | 165f806e to f118b78d | 3fde0a64 (80 rounds), d6e6199f (29) |
| Rounds | 186 | 109 |
| Faults | 1,828 | 1,719 |
| Rotations | 9,564 | 2,599, and those by size |
| Included relays' totals compared | 5,713 | 4,637, of which 21 were flagged as disputed and may be too low |
| Batches compared | 8,343 | 13,201 |
| Exclusions checked against the manual | 1,204 | 1,197 |
| Wrong totals of a round, wrong batches | 0 | 0 |
| Wrong intervals | 2 causes | 0 |

| Test | Finding | Fix |
|---|---|---|
| First | After any revoked round, `send --follow` exited with 1 although its events counted, and it logged a line per `ack` | 11b93d3a |
| First | The first frame after a reboot counted in the interval in which the downtime began | 11b93d3a |
| First | A stall of `send --continuous` put its backlog in the earlier interval | 934d958a |
| First | A follower that was paused over rotations took a compressed file of equal size for a repeat, which excluded its relay | Its script passes at 3fde0a64 |
| Second | A relay that had lost only its file `consents`, and kept its report, consented to a second commitment | 43726787; its script then passed |

### What the second test added

It repeated the first one's faults on both commits, after the [state files](relay-state-files.md), the report's digest and the sequence numbers had changed.

- **Storage.** 82 zeroed, torn or stale sectors in running, stopped and killed relays; 251 syncs that `strace` failed; slow syncs; full disks;
  and 32 power losses on ext4, as a copy of the loop device's image, which lacks the unsynced writes.
- **Copies and reverts.** 253, also of running relays and to old disks. The first checker had excused any exclusion near one. The second accepts only
  a round in which the other run could enroll and whose report the snapshot lacks. It also compares each logged confirmation with the result.
- **Collectors.** Three nodes each, 30 faults of nodes, and `max_held_connections = 1`.
- **Sequence numbers.** A round of 60 s or less has none, so the first test had sent none. Five rounds lasted 96 s, and four 144 s with a
  `report_grace` of 70 s, in which the numbers replace the heartbeats.
- **Distinct counts.** 82 estimates, each within 5 standard errors. That shows a mask that does not cancel, but not a few missing identifiers.
- **Upgrades.** Two networks of v0.3.0 were stopped or killed within 3 s of a round's end, and went on with their state directories.
- **Two commitments.** Fewer relays than a quorum consented, the tally got an old disk, and one included relay stayed down. Meanwhile each consenting
  relay had one of 14 faults of its process or its file. None consented again, and the round expired. A relay whose whole file is reverted does consent
  again, as the threat model says, which shows that the script detects it.

### Alarms that were no findings

| Alarm | Cause |
|---|---|
| 37 exclusions after power losses on ext4 | The harness had edited `config.toml` without a sync, so those relays could not start. The 32 above are from the run that followed. |
| A batch relay was excluded after a power loss | Its sender still had the old mount, and a crashed relay reports nothing until it has had a batch. |
| One confirmed report was excluded, and one disputed, without a copy | A second daemon started within a second of the round's end, and the relay withdrew the report. That is specified for an undated one; its kind was not recorded. |
| Four exclusions after corrupt sectors | The checker had ignored the downtime, and that a crash with corrupt `chains` is two faults. |
| Six totals in the first upgrade | Five were pipes of v0.3.0, checked with the tolerance of a dated stream. One had a batch that the checker expected to fail. |

One observation has no proven explanation. Once in each test, a relay under SIGSTOP logged a clean stop up to 0.6 s before the harness resumed it.
That needs a SIGCONT and a SIGTERM or SIGHUP. No total was wrong. [The likely sender](promise-check.md#a-clean-stop-under-sigstop) is the kernel, for an orphaned process group.

Neither test stepped a clock, suspended a machine, reverted a process's memory, or sent a batch of over 192 MiB.
