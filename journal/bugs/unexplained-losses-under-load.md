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
