# The operator's steps for changing collectors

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
1.6 rounds ahead, the collectors installed a successor over a described round, and they then refused to start. The command now asks within five rounds. The two seeds still fail, because
the simulation installs a successor directly and does not model the command's refusal.

**Tried.** On a loopback network with rounds of 6 s, a keeper was replaced three rounds ahead and the roster pruned in
the same minute. Every round published, and no relay was told about either change.
