# Through some links to the socket, sources computed a wrong run directory

**Found by** an independent model, testing the clients.

**How it showed.** `--socket` named a relative link in a linked directory, such as `/var/run`, or a chain of two links. The socket worked, but a failed `send` left no record, and a batch relay was included with 5 of 35 events.

**Cause.** `FindDirectory` read one link, and `filepath.Join` removed `..` across the linked directory. Run files and the follower's marks had the same path.

**Fix.** It follows every link, and no path in the run directory is cleaned, so the kernel resolves it as it does the socket's. `filepath.EvalSymlinks` would fail while the socket is missing.

**Cost.** None.

**Test.** `TestFindDirectoryResolvesLinksAsTheKernelDoes`.
