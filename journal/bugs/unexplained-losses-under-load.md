# Not reproduced: lost rounds and late reports on an overloaded machine

**Found by** models, in earlier runs whose logs were not kept.

**Symptoms.** A network of 600 relays lost two rounds in a minute in which two unrelated networks on the machine stalled. A test of erasure timed out in such a minute, in which calls between running nodes failed for about 40 s. On overloaded cores a relay did not report in the 11 s after a restart of the tally, and nodes served results over 10 s late.

**Experiments.** Each is one run of 100 relays and replicated collectors, with rounds of 20 s, and a restart of the tally in the third.

| All processes but the supervisor are stopped | Outcome |
|---|---|
| Once, for 40 s | The two rounds in that time were aborted, and one was never described. The next was published with every relay. |
| For 90% of each second, for a minute | Every round was published with every relay. The last report took up to 5 s, and the result up to 4.3 s. |

**Verdict.** A stall of the whole machine gives the lost rounds, as the protocol requires: the sources had no frames. Lack of CPU time alone did not. That fits the first two symptoms, and does not prove their cause.
The late results fit [a fetch from a source that has stopped answering](result-fetched-from-every-peer.md), which took 9.3 s in a simulation, and is fixed. The relay's 11 s have no known cause.

**Whether that cause can go.** It cannot, but it needs a schedule that is about as short as the stall. We paused only the collectors, for 40 s from 5 s before a round's end, with 60 relays, rounds of 20 s and a grace period of 10 s. Each row is one run.

| `publish_timeout` | The paused round | The next | The one after it |
|---|---|---|---|
| 20 s | Aborted at its expiry | Published with every relay | Never described |
| 120 s | Published with every relay | Published with every relay | Never described |

A keeper must erase a key at its expiry, and a relay cannot count a round whose keys did not exist at its start. As shipped, those take stalls of 20 hours and of a day.
A relay whose own machine stalls for over 5 s is [excluded](memory-snapshot-with-advancing-clocks.md), because it may have been reverted.

The test of erasure passed in each run with nine busy loops on its three cores. Two others [failed there](erasure-controls-race-with-expiry.md), for causes in the tests.
