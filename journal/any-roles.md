# Any roles

## Problem

A role was a bit: guard or exit. A trial as the network's metrics lead could not express bridge users or onion services, and 4,293 of PrivCount's 5,325 counter names belong to directories, introduction points or rendezvous points.
A statistic without a role is no substitute, because its coverage is that of all relays. With one of two bridges down, the trial got 99.9% coverage and 202,357 (199,092 to 213,265) for a true 400,000.

## Options

| Option | Outcome |
|---|---|
| A wider bit set, with a table of names in the roster | Rejected. A measurement is approved by itself, so it needs names anyway, and a bit's meaning would change with each roster. |
| Names in every encoding | Rejected. Every stored roster and measurement would get another digest. |
| **Names, with the numbers 0 to 3 kept for the sets of guard and exit** | Chosen. CBOR encodes those numbers as the one byte that a layer's context already had, and `exit` sorts before `guard` as their segments did. |

A set is one canonical string, so it is comparable and a map key. A roster has at most 64 roles, since each costs a pass over its relays.

Only the rows tell whether a heading such as `consensus_weight` names a role. A file with such a heading and further roles is therefore parsed twice; any other file once, as before.
`roster import` still ignores unknown flags unless `--roles` names them, or `Fast` and `Running` would become roles and change the digest of the same listing.
A misspelled role in a roster is now valid, so `approve` counts the relays of every role. One in a measurement is refused, because no relay has it.

A keeper's partial sum had one vector per set of roles, of which there were four. With 16 roles there can be one set per relay, so it keeps 16 vectors and then folds them into one.

## What failed

The compiler found neither of two breakages, and existing tests found both. A list of one-byte roles had been stored as a CBOR byte string, so a relay's old state no longer opened; the list is now a byte string of concatenated encodings.
And the tally used a vector's shape, which now holds a slice, as the key of a `sync.Map`.
