# Withheld roles

## Problem

A round had no result if any role missed its threshold. With independent absences of 15%, a role of 4 relays, which needs all 4, misses it on 48% of days, and one of 10, which needs 6, on 1.0%. Sixteen roles of 10 would lose 15% of all rounds.
A censor who blocks the bridges would also remove the exits' statistics.

## Options

| Option | Outcome |
|---|---|
| Abort, as before | Safe, but maintainers could not afford to measure a small role. |
| Publish the role with its top-up | Rejected. That protects a user, but the total can be one relay's count with noise alone. |
| One round, and one included set, per role | Rejected. It multiplies the votes and consents, and a relay with several roles would be in several sets. |
| Withhold, with checksums and tags per segment | Works, for up to 24 more bytes per segment in each report and tag, and a second layout of vectors beside that of stored results. |
| **Withhold, and preserve the residue** | Chosen. Reports, tags and consents are unchanged. |

The design assumed that checksums must be per segment. A shared checksum word does disclose a segment that is only set to zero: the total's word, less the checksum of the published segments, is the checksum of the withheld total, and for one counter that is the total times an odd constant.
But each collector can also subtract the checksum of the words that it clears. The operation is linear, so the masks still cancel.

## Why it is private

The withheld roles are a function of the proposal's inclusions, which each collector evaluates with its own roster.

- A cleared sum is a function of the sum's other segments and its residue. The residue is the sum of tags that are already disclosed, and a tag is independent of the other words of its mask. So an honest keeper's masks stay uniform on the withheld segment, and an honest tally shows nothing of it.
- A relay with several roles has independent masks and noise in each segment. Each published segment meets its own threshold, and has its own top-up.
- The common segment is never withheld. Its threshold and the consents leave one included set per round, so no second set can publish the role.

A keeper clears the segment inside its worker, so the words are erased with the round key and reach no disk. It adds the segment's top-up first, so a mistake in the clearing would still protect users.

No total is partial: a statistic has the exact sum over the included relays of its role, or no value.

## When to give up on a role

Before, the tally waited until the expiry. That would now delay every other total by `publish_timeout` on each day of a blockade, and leave no time for a collector's failure. Not waiting would lose a role whose relays are a minute late.
The tally extends the deadline by one `report_grace`, unless the expiry is within two. If only `rejected_events` would remain, there is nothing to protect, and the round waits and aborts as before.

Missing relays of any role still count against the threshold of all relays, so only a role of under 37% of them can vanish.

A roster that lists too few relays of a measured role is still refused at its approval. That costs no round, and it catches a misspelled role.
