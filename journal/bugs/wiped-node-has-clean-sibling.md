# `status` was clean just after a sibling was wiped

**Found by** an independent model, following up on leads.

**Symptom.** A script waited for a clean `status` at node 0 after it had wiped node 2, and then destroyed node 1. The round was lost.

**Cause.** The report rested on the latest polls, which the wiped node's predecessor had answered.

**Fix.** The status socket first polls the siblings. What a sibling has said of a round counts only while the same process answers.

**Cost.** `kalcount status` takes a round trip, or 2 s and a problem if a sibling hangs. The metrics still use the periodic polls.

**Tests.** `TestPollOfSiblingsFollowsTheCall`, `TestHealthDoesNotCreditAWipedSiblingWithItsPredecessorsShare`.
