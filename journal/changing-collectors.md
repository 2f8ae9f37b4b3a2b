# The operator's steps for changing collectors

> An endorsement no longer installs a successor: see [its commit point](successor-commit-point.md).

> The tally's endorsement and a keeper's withdrawal now ask each other's nodes: see [withdrawn-endorsement-still-counts](bugs/withdrawn-endorsement-still-counts.md).

**Problem.** A round belongs to the generation that the network file gives for its start. If collectors disagree on
that, the round is lost; if one changes its mind after a round was described, stored results stop verifying. The steps
had to make both hard without a warning that someone must read. These choices come from reasoning through the orders in
which operators can act, not from measurements.

| choice | alternative | why |
|---|---|---|
| Endorsing installs | sign first, install later | a collector could sign and forget to install, and relays would follow a generation that it does not run |
| One file passes from operator to operator | sign in parallel and merge | no merge command, and no version of the file to lose |
| The tally endorses last | any order | the tally hands the successor to relays, so before its step every keeper can still withdraw, and after it none may |
| Start at least three rounds ahead | any future time | rounds are described up to 1.5 rounds ahead; three leave a whole round to endorse |
| A new key needs a new address | reuse the address | the old process must finish its last round while the new one signs its first descriptor |

**A wrong first rule.** Refusing every installation less than two rounds before the start deadlocks. If all but one
collector have installed a successor and its start passes, they may not withdraw it and the last may not install it. The
real condition is that this collector holds no round from the start on. Close to the start, the command now asks the
running node for its latest round, and refuses only then or if the node cannot tell.

**A wrong lead time.** The command asked the node only within two rounds, but a keeper signs four ahead. In simulation seeds 7006298 and 7008072 a tally's clock was
1.6 rounds ahead, the collectors installed a successor over a described round, and they then refused to start. The command now asks within five rounds. That did not fix the two seeds: the simulation
installs a successor directly, as an operator can, and the command's check is not atomic with the installation.

**The node decides.** Three rules for a file that moves a described round to another generation, compared by reasoning:

| Rule | Outcome |
|---|---|
| Refuse the file | Collectors without the descriptor, such as new or wiped ones, accept it. The network splits, and a fully endorsed successor cannot be withdrawn. This was the planned fix. |
| The described round stays with its generation | Released readers cannot verify it, and a retired generation could sign rounds for ever. |
| Follow the file unless the round has a certificate (chosen) | A certificate needs the vote of every keeper, so it exists only if none of them had the file in time. Before it, nobody has released a sum. |

The first version deleted the round's record. A tally whose operator then withdrew the file could have signed a second proposal, and two masked sums differ by single reports.
The record therefore stays on disk and is only ignored. The ledger owns the chain in force, so the check and the change are one step under its locks.
A start-up also verifies the latest receipt: before, a file that moved a published round went unnoticed, and the collector served results that its own file rejects.

The two seeds pass. The simulation now installs every fourth successor as late as the middle of its first round. In 3,000 schedules from seed 9,000,000 with that forced,
161 rounds were taken over too late to be described again, 8,909 were published, and no rule was violated. Such a round is checked like one that was never described: it may
be missing only if a collector was disturbed, or lacked the file, in its enroll window.

**Tried.** On a loopback network with rounds of 6 s, a keeper was replaced three rounds ahead and the roster pruned in
the same minute. Every round published, and no relay was told about either change.
