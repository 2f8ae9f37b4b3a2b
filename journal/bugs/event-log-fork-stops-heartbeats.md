# An `EventLog` has no heartbeat thread after a daemonizing fork

**Verdict: open**, by a model that checked the argument for a limit. The child's inputs differ as soon as a successor takes the run file. Without a successor there is no traffic, and a successor that cannot record its run is a further fault. Starting at the first event also makes inclusion depend on whether there was one.

**Rule that would fix it** (not built). A daemonized child takes over the source by an explicit call, and an event of any other child costs the round.

**Narrowed** by [event streams](../event-streams.md). The Python `Source` has replaced `EventLog`. A forked child's first event starts a new run with its own timer, which costs only that round. Until then a daemonized child cannot be told from a helper process, which must write nothing. `TestHeartbeatsContinueAfterADaemonizingFork` is expected to fail for that time. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** A program created its log, forked, and continued in the child. While it was idle it wrote no heartbeat, so its relay was excluded. No total was wrong.

**Cause.** A fork copies only the calling thread.

**Fix.** Open; the docstring says to create the log after the fork. Three rules were considered, and none was built. A thread in every child repeats the heartbeats of a parent that forks workers, which costs each round. A thread from the parent's exit on lets the orphaned worker of a crashed daemon cover time. A thread from the child's first event on makes the relay's inclusion show whether there was an event. An explicit call by which the child takes over remains to try.

**Cost.** None.

**Test.** `TestHeartbeatsContinueAfterADaemonizingFork` in `examples/python-log`, expected to fail.
