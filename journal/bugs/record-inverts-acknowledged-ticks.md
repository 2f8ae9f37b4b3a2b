# The promise check's record can invert an acknowledgment's range of ticks

**Found by** the whole promise check, in one run of `clock_a_day_ahead_and_back`.

**Symptom.** The check said that a relay had not acknowledged a tick within 5 s. That tick began as the relay's clock returned from a day ahead. All totals were exact.

**Cause.** The record has the acknowledgment, 1 s after the tick's end. Its `first_tick` is a day ahead of its `last_tick`, so the range contains no tick. The mistake is the probe's, and the relay was in time.

**Not done.** The probe is unchanged, so that scenario can fail by chance. It runs only with `-extended`.
