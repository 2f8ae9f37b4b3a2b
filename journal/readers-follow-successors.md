# Readers follow endorsed successors

**Problem.** In a user trial, re-keying one keeper cost no round and no relay operator's time, but `results` and `verify` failed
for every reader until they had fetched the new network file, although every collector had endorsed the change.

**Options.**

| | `results` | `verify`, offline | Cost |
|---|---|---|---|
| A path that serves the successors | follows | needs a second file and a flag | one request |
| The successors in the result, unsigned | follows | follows | collectors with different files would encode different results |
| The successors in the descriptor | follows | follows | about 1.3 kB per generation of seven collectors, in each descriptor |

Only the last was built. The descriptor is part of both the result and the summary, and one node drafts it, so a round keeps one
encoding. A descriptor of the first generation is unchanged.

**Rule.** A reader appends a successor if it continues the reader's chain and has the endorsement of every collector before it, which
is a relay's rule. The list is a byte string of at most 1 MiB, because it is decoded before any signature is checked. Nodes ignore
it: a tally that leaves it out only sends readers back to the maintainers, as a successor without every endorsement does anyway.

A result now holds the successors' collector addresses, since endorsements cover them. Every relay operator has them already.
