# Segments

## Problem

Every relay masked, noised and sent all counters and the sketch: 91 KB per round. With the default measurement an exit needs 15 KB of
the vector, a guard 66 KB, and the 36% with neither role 24 bytes.

## Decision

A relay's vector holds only the segments of its roles. The mean vector at 53% guards and 24% exits is 38.5 KB instead of 81.0 KB.

With enrollment, status requests and TLS, a relay sends 47.1 KB per round, down from 90.7 KB. That is the mean over the 4,550 relays that ran through
`examples/workloads/mass-outage.toml` (6 keepers, 2,000 counters; 52.9% guards and 23.8% exits). The target was 48 KB. What remains is mostly the sketch, 34.7 KB, and the
encapsulations, 6.8 KB.

Drawing a slice takes 306 us for an exit, 20 us for a guard and 1 us for a relay with neither role (`BenchmarkWriteSlice`).

## One checksum pair and one key stream, not one per segment

The starting design gave each segment its own key stream and checksums. That option was not built, because it buys nothing:

- The roles are in the layer's HPKE info, so two sets of roles never share a seed, and one stream over the relay's own vector is enough.
- With the checksum's coefficients restarting in each segment, a relay's residue is the same by itself and inside a sum. One checksum pair
  per vector therefore works across shapes, and one uniform word still hides it.

A tag stays 16 bytes instead of 48, and a vector of format 1 is a vector with only the common segment, so the same code verifies old results.
What is lost: a failed checksum does not name its segment. Nothing would act on that, since a report is taken or refused whole.

## Order

Segments are contiguous, so a sum's counters are not in the measurement's order; `Totals.Counters` is. Keeping the measurement's order in the sum
would need a list of up to 4,096 runs in every shape, which is compared and crosses the worker's pipe. Exits come first, which leaves the default
measurement in its order. That could hide an indexing error, so the test vectors and the tests of noise and events use other orders.

## The keeper

A tag is the change in the residue of a partial sum. With one partial sum of the full shape, a relay without a role would still cost a pass over
81 KB, so there is one partial sum per set of roles.

A part then costs 159 us without a role, 184 for a guard, 190 for an exit and 197 for both (`BenchmarkAddPartsByRole`, one shared core). Decapsulation dominates, so segments save a keeper only about a tenth.

## What it costs

- The collusion bound is now per role. Before, an exit statistic had the noise of all 6,500 relays and withstood any 1,625. Now it withstands any
  390 exits. The threat model already assumed a quarter of each role, for the thresholds.
- `role` now filters. An exit event at a relay that the roster does not list as an exit used to count, and is now rejected with a message. A roster
  whose roles lag behind the network thus lowers totals, visibly only if the rejected events exceed their noise.
- A role's own largest operator now sets its noise. One operator with 40% of the exits raises sigma from 1.21 to 1.37 of the required one.
