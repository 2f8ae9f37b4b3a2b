# The last-resort join can leave out a confirmed report

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. The running nodes have the same bytes in both executions, and a majority with its disks must publish. No action could save the report, since its only copy is on the node that is down. A later deadline would leave the same case. The relay is named as `not_enrolled` if the running nodes lack its enrollment too.

Found by a model, while fixing [the join through one peer](reverted-tally-node-joins-one-peer.md).

**How it shows.** Nodes 0 and 1 confirm a report while node 2 is away. The relay dies, node 1 restarts on an older disk, and node 0 stays down until one grace period before the expiry. Nodes 1 and 2 then publish an exact total that names the relay as `no_report`.

**Cause.** In the last grace period a node joins its registers through one peer, and cannot tell that its own disk is old.

**Two executions.** In the other, the relay has died before it reported, and node 1 has restarted on its current disk. Nodes 1 and 2 hold the same bytes and receive the same messages, and so do the keepers and the other relays. That round must be published, since a majority runs with its disks.

**Cost of the remedy.** The report exists only on node 0 and the dead relay. The alternative is to publish neither round, which loses every confirmed report of both.

**Test.** `TestRevertedNodeExcludesAConfirmedReportWhosePeerStaysDown`.
