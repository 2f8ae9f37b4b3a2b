# The promise check charged a round with time before its start

**Found by** a model, running the random promise check. An independent model checked the change.

**How it showed.** Gaps of 3.2 and 3.4 s were reported as violations of a limit of 4 s.

**Cause.** The check added the whole interval before each missing event, also if that began in the previous round.

**Fix.** The part before the start counts only as far as the gap lasts beyond the source's last event.

**First attempt.** It took the relay's next source for the end of the gap. The restart of another daemon then hid a gap of 4.2 s, and the last source within `max_source_gap` hid one of 7.5 s. It now takes the relay's last source.

**Cost.** If the relay has further sources later, the check still overstates a gap by up to one interval.

**Test.** The cases of unseen daemons in `TestVerifyRecordFindsEachBrokenPromise`.
