# Masks from encapsulated seeds, released only unanimously

A keeper's own nodes [do share its key](keeper-replication.md) by a threshold; keepers never do.
The figures here are those of the starting design and of the peers' measurements, not new ones.

## Problem

6,500 relays x 6 keepers x 2,000 counters are 78 million share values per round. A departed relay's masks must leave every
keeper's sum, and no group short of all collectors may unmask a relay.

## Options

| Option | Outcome |
|---|---|
| Send the share vectors, as PrivCount does | 755 KB per relay. PrivCount could not start a round of 1,700 relays. Rejected. |
| Shamir sharing with a threshold k below the number of keepers, as in Tor proposal 288 | Survives lost keepers, but k keepers can unmask a relay. Rejected: the promise is about all collectors. |
| Send reports to the keepers as well | Would remove the tally as a single point, but the keepers together could then unmask a relay without it. Rejected. |
| Let keepers hold rosters that differ slightly | Fewer approvals, but each keeper would judge the set and the noise by other numbers. Rejected: the descriptor names one roster by digest. |
| Raft among the collectors | A leader or majority could outvote the honest keeper. Rejected. |
| One HPKE encapsulation per keeper, expanded by AES-CTR (chosen) | 1,136 bytes per keeper and relay. A keeper stores encapsulations and can form the sum of any set. |

## The keeper's running sum

The keeper must expand every mask once anyway, to compute its tag. It adds the mask to a running total at that moment, and at the
vote subtracts only the excluded enrollments, from seeds kept in its worker. With 3% dropouts the vote expands about 195 masks
instead of 6,305. After a restart the worker is empty, and the vote decapsulates everything again from the log.

## One round key per round, not per revision

The starting design gave each revision of a descriptor fresh keys and erased the superseded ones. Then a revision that fails half
way, or that a second tally begins, destroys a descriptor that was complete. Layers are bound to the descriptor's digest, and a
keeper votes once per round and then erases, so one key can safely serve all revisions. That also removed the need to remember
which drafts a keeper has signed: the key file, named by start, end and expiry, is the record against overlapping rounds.
