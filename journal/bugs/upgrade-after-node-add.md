# Upgraded keeper nodes waited for keys that they never had

Found by an independent model, testing the operator's tools.

**How it showed.** A keeper of v0.2.0 got two more nodes and was then upgraded. Both new nodes waited because "the previous release had a key", and the keeper's rounds were lost. So did a node that had missed the latest key while a sibling was dead.

**Cause.** [The wait for a key volume](key-move-leaves-keys.md) took any part log without a ballot as proof of a key. v0.2.0 also opens one to poll its siblings, and copies their parts into it.

**Fix.** A log counts only at a holder of its round's key. Before `first-split-round` that is node 0 alone. From then on it is a node whose log has the completeness marker, which v0.2.0 writes before it stores a new key's share, and as it joins through both siblings.
The added nodes keep the stored announcement, so they create no second key for a round that node 0 runs alone.

**Limit.** [A node that was stopped within such a join](upgrade-during-join.md) is misjudged.

**Cost.** The first start reads the logs of split rounds that are later than its latest key.

**Test.** `TestReleasedPartLogShowsAKeyOnlyAtItsHolder`.
