# A Python source had no heartbeat thread after a daemonizing fork

**Fixed.** `with source.hand_over():` around the fork ends the run cleanly, and starts the next in the process that reaches the block's end, so no round is lost. In any other child an event raises an error that names the remedy, and breaks the chain. Test: `TestHeartbeatsContinueAfterADaemonizingFork`.

**Not chosen.** Continuing the parent's run in the child would race with the parent's timer. Starting a run at the child's first event, as before, made the inclusion depend on whether there was one.

The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** A program created its log, forked, and continued in the child. While it was idle it wrote no heartbeat, so its relay was excluded. No total was wrong.

**Cause.** A fork copies only the calling thread.

**Fix.** Open; the docstring says to create the log after the fork. Three rules were considered, and none was built. A thread in every child repeats the heartbeats of a parent that forks workers, which costs each round. A thread from the parent's exit on lets the orphaned worker of a crashed daemon cover time. A thread from the child's first event on makes the relay's inclusion show whether there was an event. An explicit call by which the child takes over remains to try.

**Cost.** None.
