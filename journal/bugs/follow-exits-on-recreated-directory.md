# `send --follow` exited when the log's directory was created again

Found by an independent model, testing the clients.

**How it showed.** A daemon's restart under `RuntimeDirectory=` ended the follower without a goodbye. Nor could the follower start before the directory existed.

**Cause.** The directory was opened once, and listing a removed one is an error.

**Fix.** Each poll resolves the path, and moves the lock and the watch. A missing directory is like a missing log. A new directory has had no watch, so any other new file in it that starts with an event is taken for a skipped log.

**Cost.** A mistyped directory is no longer an error at the start. It shows as a gap, as a mistyped file name does.

**Test.** `TestFollowerOutlastsItsDirectory`.
