# A relay's reaction to a broken stream depends on its events

**Found by** the simulation, in 2 of 1,500 schedules of the profile `relays`. It repeats some schedules with other events, and compares everything that the nodes log, store and send.

**How it showed.** After overlapping runs of a daemon (seed 1056) and after a corrupt frame (seed 1248), the relay logs "a round is not expected to count". With other events, that entry is absent at that point of the trace. The totals are exact.

**Cause.** Not traced. The likely one is that a fault which hits no event leaves a frame's checksum valid, so the outcome shows whether that second had events.

**Fix.** Open.

**Test.** Expected to fail: `TestBrokenStreamHasTheSameTraceWithOtherEvents`.
