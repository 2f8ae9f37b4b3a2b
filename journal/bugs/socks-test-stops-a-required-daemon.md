# The SOCKS example's test lost its round on a slow machine

**Found by** a model, running the README's tests on two busy cores.

**How it showed.** `TestDownloadsThroughTheSOCKSExampleArePublished` failed with 3 of 4 relays reported.

**Cause.** The test ran the proxy beside the relay's daemon, and stopped it in mid-round. If the downloads took longer than `max_source_gap`, the relay had learned that it has two daemons, and rightly gave up the round.

**Fix.** The proxy runs until its rounds are published. The assertions are the same.

**Cost.** None.

**Test.** With a temporary delay of 4 s before the downloads, the earlier test failed in the same way and the present one passed.
