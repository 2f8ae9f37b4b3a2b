# Two large gains that stay out of the product

A profile of v0.3.0 ranked eleven changes, and built six. Two of them work and were left out. Both patches apply to v0.3.0 with `git apply`.
The figures are design-stage results, from 12 or 13 shared virtual Xeon cores with AVX-512, on which an Ed25519 verification takes 102 us and equal runs differ by about 10%. Every published total was exact.

## Closing a round before its deadline

**Problem.** Unless every relay reports, a result waits for the deadline. With a grace period of 600 s, all running relays had reported after 1.2 s, and the result came after 600.4 s.

[The patch](experiments/early-closing.patch) closes once no segment needs a top-up, no report has come for 2 s, nothing is disputed, and no outage has moved the deadline. It also caps the seal's slot at 1 s.
With 60 real relays of which 2 were killed, on 1 and 3 nodes, six rounds were published **3.9 to 4.9 s** after their end instead of 30 minutes.

Exactness, the one set and the noise do not depend on the deadline. These do:

| Cost | Why it matters |
|---|---|
| A conflict notice has seconds instead of 30 minutes. | A second run of a relay that is cut off at that moment goes unflagged. That widens a known way to an incomplete total. |
| A relay that reboots at midnight, or whose source is late, is excluded by name. | That can be up to 7% of the relays, so the rule would belong in the signed measurement. |
| A node that fails in the burst looks like silence. | Every node would have to answer after the last report, which the patch does not require. |
| A slot of 1 s instead of 18 s | It hides less of a source's timing. |

19 tests of the tally and 2 simulations fail with the patch. Many assume the scheduled deadline, but some show lost dispute flags.

**Decision.** A reader of daily statistics does not notice 30 minutes, and would notice an incomplete total.

| Variant | Why not |
|---|---|
| Wait only for the relays that seem alive | With 195 failures a day, about 2.4 fall in the last 18 minutes, so 91% of the rounds would still wait (derived). |
| A preliminary result, and then a final one | Two sums show single relays' counts. |

## A keeper's X25519 in AVX-512

**Problem.** Keepers bound the enrollment, and do not scale out. X25519 took 63 of a keeper's 252 us per relay.

All of a round's decapsulations use one scalar, so [the patch](experiments/keeper-avx512.patch) runs eight ladders at once with IFMA. It also expands masks with VAES, and vectorizes the checksum.

| Microseconds | Before | With the patch |
|---|---|---|
| X25519 alone | 56 | 13 |
| A keeper per relay, 2,000 counters | 225 to 255 | 170 to 190 |
| 131,072 counters | 484 | 264 |
| A sketch of 16,777,216 bits | 831 | 414 |

Its tests compare it with CIRCL and `crypto/aes`. `tests/erasure` was not run with it.

**Decision.** The round key would enter 2,356 lines of generated assembly that no library maintains, and whose registers and stack the erasure would have to cover. The gain is 0.06 ms per relay, which is 0.4 s of one core per day at 6,500 relays, and only on processors with IFMA.
[ML-KEM in AVX2](keeper-cpu.md) was rejected for the same reason. Either becomes worth having once CIRCL or the standard library ships it.
