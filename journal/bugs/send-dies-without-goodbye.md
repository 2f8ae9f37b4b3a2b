# SIGHUP, or a closed or blocked standard error, ended `send` without a goodbye

Found by two independent models, testing the clients and clocks.

**How it showed.** `kalcount send FILE 2>&1 | head`, a pager, or a closed terminal cost the round of the relay's healthy daemon.

**Cause.** `send` handled neither SIGHUP nor SIGPIPE, and printed rejections from the goroutine that reads acknowledgments.

**Fix.** It shares the nodes' list of signals. Its messages go through a queue of 16 MiB, which it drains after the goodbye.

**Not chosen.** The nodes' log writer drops entries after 100 ms, and a pager's user expects every rejection.

**Cost.** Messages beyond the queue are omitted, with a notice.

**Tests.** `TestSendSaysGoodbyeAfterHangupWithClosedStandardError`, `TestSendSaysGoodbyeWhileStandardErrorIsBlocked`.
