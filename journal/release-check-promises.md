# The promise check before the release

A second model, which wrote none of the product, compared the manual with `tests/promises` and added what was missing: series against
results, `verify` on an altered result, 503 during catch-up, a relay's `status`, corrupt state files, 50 concurrent resubmissions,
coverage and the distinct count.

## The probe's reused bin

The diagnosis in [several-machines.md](several-machines.md) holds. In each of the five networks, the record has two successful runs of
`kalcount send` with one bin, around the backward clock step. The probe now takes its bins in sequence and continues the sequence from
its record after a restart, which could reuse a bin too. The checker's rules for batches are unchanged. Readers' times now follow the
monotonic clock, so that a clock step on a keeper cannot reorder a key scan and a download.

## Runs

Loopback, on a shared machine.

| Commit | Run | Rounds | Published | Faults | Wrong totals | Verdict |
|---|---|---|---|---|---|---|
| 202e103 | Seeds 5000 to 5013, 16 rounds, before the additions | 224 | 210 | 1,443 | 0 | passed |
| c5349d9 | Seeds 5100 to 5107, 10 rounds, `-corrupt-files` | 80 | 73 | 571 | 0 | passed |
| c5349d9 | Default set on 2 cores beside 4 busy loops and other load (147 s) | 64 | 59 | 205 | 0 | 2 scenarios failed |
| 1d5fdd3 | The same (150 s) | 70 | 63 | 214 | 0 | 8 scenarios failed |
| 4311d9a | `relay_enrolls_again_after_start` alone | 1 | 1 | 8 | 0 | failed |

## Findings

1. **`status` predicts inclusion for a late replacement vector.** The tally accepts the enrollment and refuses only the report. For the
   whole round the relay says "will count", and `kalcount send` exits 0. The total is exact. Two scenarios of the fourth run met this by
   accident, and `relay_enrolls_again_after_start` reproduces it without load.
2. **An old disk costs the next round if the relay reaches the tally less than 5 s before its start.** That is the protocol's clock
   tolerance, but the checker allows only the settle time for both it and the reconnection. In the third run, the 50 copies of
   `concurrent_resubmissions` ran at that moment; they now run later.
3. **The default set can saturate 2 shared cores.** In the fourth run even the test process stalled for up to 7 s, and a vote took up to
   17 s, which exceeds the settle time. Two rounds were lost because a scripted fault then arrived before the vote had ended.
