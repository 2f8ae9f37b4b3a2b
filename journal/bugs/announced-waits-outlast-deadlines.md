# A relay's longer waits outlasted a start and an expiry

**Found by** an independent model, testing [the fix of the collapse](planned-rate-carries-no-report.md), which had caused it. No release has it.

**Symptom.** With 90 relays, a hung node's 28 missed a revision. With a quarter of the relays down, a node that hung before the deadline withheld the commitment, and the round expired with every report.

**Cause.** The announced delay lengthened every probe's timeout. But the probe before a start leaves only seconds to turn to another node, and a late outage leaves half a grace period for the consents. I had added the delay to the report deadline alone.

**Fix.** The announced waits yield to the next time by which the relay needs a node. Each is at most a twelfth of the time until a round's expiry. The probe before a start waits for at most half of the remaining time, and is sent even while a request is waiting.

**Not chosen.** Without the delay for idle relays, those that have reported would leave a full link's node after a second, and their handshakes would delay the others.

**Cost.** If a link is full at one of those times, its relays dial a second node.

**Tests.** `TestAnnouncedWaitsEndBeforeAStart`, `TestAnnouncedWaitsEndBeforeAnExpiry`.
