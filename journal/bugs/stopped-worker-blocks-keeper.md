# One stopped worker blocked a keeper for two minutes

Found by an independent model, testing keepers.

**How it showed.** After SIGSTOP of one key worker, 11 of 13 later rounds got no descriptor, and SIGTERM took 118 s.

**Cause.** A call held the keeper's decision lock until a timeout that had to allow for the longest computation.

**Fix.** A worker with a request is pinged, and replaced after 2 s without any response. The limit doubles for its successor, so a slow machine still makes progress.

**Tried or rejected.** Releasing the lock during the sum would leave the other worker calls under it.

**Cost.** The other rounds wait 2 s. A replaced worker recovers its seeds again.

**Test.** `TestStoppedWorkerIsReplacedAfterMissedPings`, `TestWorkerWithBlockedRequestAnswersPings`.
