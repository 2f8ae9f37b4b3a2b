# Filters, dimensions and intervals

## Problem

In a trial of v0.3.0, every breakdown beyond one exactly matched field needed a new daemon at 3,000 operators. Of PrivCount's 587 entry and exit counters, 533 have a qualifier such as "web" or "initial". `www.site0.example` counted in `other`. Hourly rounds raised the yearly epsilon from 87.4 to 1,044, whereas 6,001 bins of country and hour have the sigma of one daily counter.

## One type and one matcher

`measurement.Grouping` maps a field to bins. A statistic embeds its first one under the old keys, and every new key is omitted when empty, so earlier files keep their digests. A filter is a grouping with one class. That gave `where` suffix and address matching, validation and large tables without code of its own.

| Option | Why not |
|---|---|
| A list of dimensions in the encoding | It changes every digest, or needs two representations. |
| An expression language for filters | It has no canonical form, and an approver cannot read its cost. |
| A trie of labels for suffixes | Not built. One map lookup per label takes 200 to 390 ns per event with 10,000 suffixes. |

The general loop has a price. In one pair of runs on a loaded machine, a stream of the shipped measurement, which seven statistics read, went from 187 to 217 ns, and the mixed workload from 125 to 139 ns.

A distinct count that is grouped by its identifier gets the group from the hashed bytes. An address is therefore never matched as text: `::ffff:192.0.2.7%a.org` would match the suffix `org`, and set a second bit for the same identifier.

## `rejected_events`

A filtered statistic protects a user with any number of events that do not match. Assuming 30,000 of them, as for a type with only sums, would void that protection beyond the assumption. So a type that only filtered statistics read is treated like one that only distinct counts read: its defects reach the source, and no counter. The price is that readers do not see them.

## Dating a frame

| Date by | Fails when |
|---|---|
| The heartbeat's wall time | The clock steps forth and back within a round. Coverage checks only the two boundaries, so the round is reported with moved events. |
| The latest reading of the collectors' time, plus uptime | The tally's clock is ahead for one reading. All relays then move their events alike. This was my first plan. |
| The cut's wall time, plus uptime | The clock steps ahead just before the start. |
| The round's start, plus the uptime since the cut | Never by more than the round's allowance, but a reboot shifts the rest of the day by the time that the machine was off. |
| **The later of that and the earlier of both clocks** | Both clocks are ahead at once. |

The bound holds because the frames before and after a frame cover known uptimes, and coverage limits what is left of the round. The first four rows are reasoned, and `TestEventsStayInTheirTrueInterval` tests the last.

A second model checked the bound, and found that it holds. The date is at least the covered uptime, which is short by at most the uncovered time. Its first term is ahead by at most the cut's error, and its second only if both clocks are.
Coverage limits the sum of those errors to `max_source_gap`.

Readings give a lower bound, so a heartbeat at 13:00:00.000 is known only to follow 12:59:59.998. Dating a frame's start would put each hour's first second into the previous hour. The relay dates the middle of the frame's second.

A frame of `send --continuous` has no bound of one second: after a stall it holds the whole backlog. A model found by reading that such a frame put up to `max_source_gap`, 14 minutes of a day, into the earlier hour, with the relay included. The rule of the round's boundaries now holds at the end of each interval that the relay counts. Spreading the backlog over the stall would guess, and failing only a frame with events would publish whether it had one. `TestPlainPipeMustBeReadAtAnIntervalsEnd` runs each case with and without events.

## Batches

Dating a batch at its commit would put a day's log into one hour. Dropping only its events would publish low totals at full coverage. Excluding every relay that gets any batch would make the inclusion independent of events, but would end all jobs of other types as soon as one statistic has an interval. So the batch is refused by the type of its events, without a retry, which would cost the next round too. The exclusion reveals that this misconfigured relay had one such event; the threat model says so. A relay without sources that declares `event_types` has said that its batches report the type, so that alone excludes it.

## Planning

`plan` judged a histogram by its total. For 250 countries it suggested a weight that raised the sigma from 127 to 1,397 users. My first guess was to use the mean bin instead. By calculation that is worse: the shipped 953 port bins then take nearly all of the weight. No default can know which bins matter, so a histogram gets a suggestion only with `smallest_bin`, and otherwise keeps its share.
