# Approving and reloading files

> The order and the retirement of approvals are replaced by [a compare-and-swap](approval-compare-and-swap.md).

> The list of the last 8 approvals is now a versioned log with withdrawals and a stored file in use: see [withdrawn-approval-is-used](bugs/withdrawn-approval-is-used.md).

**Problem.** A roster or measurement must change with no restart and no lost day, while collectors approve it at
different times. A collector therefore needs an ordered list of approved files, and must never load half of one.

**Order.** The options were modification times, a list in `config.toml`, and numbered copies in a directory. A restore
or a plain `cp` changes modification times, and a program that rewrites `config.toml` loses its comments. Numbered
copies need neither, and are a history for free. The cost: an edit of the first file is not the newest approval.

**Bound.** Rosters may change daily, so a collector loads only the latest eight approvals of each kind. The first idea,
deleting old copies, is wrong: the first file would stay in the list, and once the file in use had been deleted, it
would count as newer than that file. With a window over the whole order, everything in the window is newer than
anything that has left it. A file approved twice counts at its later position, so that approving it again reverts a change.

**Reloading.** A signal needs the operator's action, and inotify and kqueue need two implementations and miss network
file systems. Polling `stat` needs neither. The first rows of a roster are a valid roster, so parsing proves nothing
about completeness: a file is loaded only if it is the same at two polls and after reading. A writer that stalls for
longer than a poll still gets through, but only approves a file that the other collectors have not.

## A change to longer rounds

Rounds start at multiples of their duration, and the newest approved schedule took the next round. A change from 2 s to 48 s, the ratio of an hour to a day,
therefore lost 22 rounds without any problem in `status`. The schedule in use now keeps every round that ends before the first long one. Printing the first
start in `approve` was rejected, because it depends on the last collector's approval. Only the schedule in use fills the wait: an older approval that no round
has used would spend privacy budget on rounds that nobody expects.
