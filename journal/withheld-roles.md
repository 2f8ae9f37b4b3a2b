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

## Second reading

A model that had not written the mechanism checked it against the code.

| Claim | Verdict |
|---|---|
| The checksum words of a cleared sum say nothing of the withheld total | Holds for all three words. Each is the residue plus the checksum of what is published. An unmasked report and a top-up have residue zero, so a sum's residue is the sum of its tags. |
| A tag says nothing of its mask | Holds: the mask's checksum word is uniform and enters nothing else. The coefficients restart in each segment, so withholding discloses no second linear function. |
| The audit's segment need not be cleared | Holds. It is noise that depends on no count, and an audit requires at least the role's threshold, so no collector keeps sums of a withheld role. |
| A collector cannot give a withheld role a value | Holds: the honest one clears its own sum, and a verifier clears the total. |
| No published value depends on a withheld role's counts | Holds only for its own statistics. Its relays still count in their other roles, and in `rejected_events`, which equals their number of events if their daemon omits a field. |
| The thresholds keep one relay's count hidden | Failed if overlapping roles counted one type of event. The next section has the fix. |

## Overlapping roles on one event

Let one statistic count an event at all relays, and another at the guards. Their difference is the count of the included relays that are not guards, and no threshold applies to those. With 53% guards and a threshold of 63%, they
can be 10% of all relays, fewer than the 25% that may collude. A dishonest tally then includes one honest relay among them, and reads its count under the noise of both totals. A withheld role can be derived likewise.
Users keep their guarantee, because both totals are paid for. v0.3.0 has the same flaw, and neither the shipped measurement nor an example counts an event in two roles.

| Option | Outcome |
|---|---|
| A threshold for each combination of roles | Sound, but a small combination, such as the few relays without any role, would withhold totals from which it cannot be derived. |
| Refuse the approval | The roster decides it too, so a network that runs such a measurement could no longer update its roster. It must also assume the worst included set: all relays beside 53% guards would be refused, although that is safe with up to 37% missing at random. |
| `plan` and `approve` name the roles | Built first. It left the leak, did not check a followed roster, and the tally chooses the included set after the approval. |
| **Withhold a role, by the included set of each round** | Chosen. It reuses the clearing of a small role, so no message changes, and the honest collector alone enforces it. |

**The rule** is in [Privacy](../docs/privacy.md#thresholds). Order the totals as they are removed, and take the first with a nonzero coefficient in a combination, after merging those with the same relays. Its c + 3 relays that no later total has keep that coefficient, and at most c of them collude. The last total has its threshold.
A withheld role's total is such a combination or none, so it cannot be derived for too few relays either.

A second reading found this argument sound in the earlier warning, which used the thresholds in place of the included counts. A test now tries all coefficients from -2 to 2 on 2,000 random rosters and included sets.
The audit had relied on a withheld role being below its threshold. It now asks whether the role is withheld.

**A reading of this rule**, by a model that had not written it, found that it holds. A role's c bounds the colluding relays in every subset of the role. Adding a role rechecks each of its events with all earlier published roles, so the final set is separable.
The choice of the total to remove cannot matter, since a removal only enlarges the others' exclusive sets. The order of the map of role sets only permutes terms of sums, so all collectors withhold the same roles.

**Costs.** The rule is sufficient, not necessary: the least number of relays in a combination is the minimum distance of a code. With all relays beside two roles that partition them, it withholds a role whose total follows from the other two.
A measurement of v0.3.0 with nearly equal roles on one event stays approved, and loses the later role's statistics until that event gets one role. The simulation and three tests with real processes had such measurements.
A role that is withheld for its overlap does not extend the deadline. That would delay every round of such a measurement.

**What remains.** The rule knows events by their type. If a daemon reports one thing as two types, or omits a field so that `rejected_events` repeats a count, the totals can still be subtracted.

## When to give up on a role

Before, the tally waited until the expiry. That would now delay every other total by `publish_timeout` on each day of a blockade, and leave no time for a collector's failure. Not waiting would lose a role whose relays are a minute late.
The tally extends the deadline by one `report_grace`, unless the expiry is within two. If only `rejected_events` would remain, there is nothing to protect, and the round waits and aborts as before.

Missing relays of any role still count against the threshold of all relays, so only a role of under 37% of them can vanish.

A roster that lists too few relays of a measured role is still refused at its approval. That costs no round, and it catches a misspelled role.
