# Adding nodes, and keeping their files alike

> Revision files are replaced by [the approvals' log](approval-compare-and-swap.md) and [a version vector](successor-commit-point.md), and a membership now names a generation.

> Approvals are now merged by version, and commands ask other nodes for the latest list of nodes: see [withdrawn-approval-is-used](bugs/withdrawn-approval-is-used.md) and [restored-collector-cannot-replace-nodes](bugs/restored-collector-cannot-replace-nodes.md). Only the network file still follows the highest revision.

**Problem.** A collector on three nodes has three copies of its list of addresses, its approvals and its network file. An operator must be able to change each with one
command, alone. A node that silently lacks an approval is worse than no node: the collector looks redundant, and cannot sign a descriptor once another node fails.

**Addresses.** A successor generation needs every other organization, and an edited network file needs every relay operator. So the collector signs a numbered list of its
addresses, which changes no party of any round. The list lies beside `config.toml`, outside `state/`: a wiped node must still know that it is not alone. A node copies a later
list from its siblings, except one that gives its own index to another address, because the installed list is how it knows its own.

The first version took the list from the ledger's polls. With the default schedule they are a minute apart: the test of a stopped node's return took 39 s, and a command
at that node would meanwhile have signed a stale list. With the list in the one-second poll for files, the same test takes 9 s.

The list's number was a counter. A mistyped `node replace` and its correction beside the other sibling, 0.1 s apart, then signed the same number, and the typo could win the tie. The promise check lost two
rounds that way when another node failed. The number is now the greater of the time and the previous one plus one, as for the approvals below.

A relay first took a tally's list only from that tally. If a successor's tally had grown from one node, and that node failed before the relays had reached it, they lost every round although two nodes ran.
The previous tally, which polls the successor anyway, now passes its list on.

**Approvals and the network file.**

| Option | Finding |
|---|---|
| Only report a difference | Three commands on three hosts for every roster, and one more for each node that was down. |
| Copy whatever differs | Nothing says which side is newer. An edit in place, or a file that several nodes read, races with the copy. |
| Copy by the approval's sequence number | The network file has none, and a withdrawn successor makes it shorter. Two nodes can give one number to different files. |
| Store them in the replicated register | A command would need a running majority, but set-up and restore run on stopped nodes. |
| A revision per kind of file, which only a command raises | Chosen. It also works on a stopped node, and an edit in place stays local and is reported as `nodes_differ`. |

None of the others was built. A plain counter would let a node that had missed two commands lose its operator's newest one to an older file, so the revision is the
greater of the time and the previous revision plus one. A wrong clock can only misorder two commands whose nodes had not heard of each other's. A node appends the approvals that it
lacks and deletes none, so it approves only what its operator has approved at some node. Backups and new nodes have no revisions, so they follow and never lead.

**Guards.** `node replace` refuses while the old node answers, and `node add` while any sibling does not: the new node is not running yet, so growing from two nodes to three
with one stopped would leave one of three. Both call the address, because the ledger's view of a node is up to a poll's timeout old, five minutes by default.

**Not built.** Removing a node would renumber the slots of open rounds. A collector shrinks by re-keying.
