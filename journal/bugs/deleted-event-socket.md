# A relay did not notice that its event socket was deleted

Found by an independent model, testing as a user.

**How it showed.** After the daemon's next restart every round was lost, and no status named the socket.

**Cause.** The path was bound once.

**Fix.** The listener compares the path with its socket every second, and binds it again. While it cannot, `status` says so. `Close` removes only its own socket. The status socket has the same listener.

**Cost.** One `lstat` per socket and second.

**Test.** `TestListenerCreatesARemovedSocketAgain`, `TestCloseLeavesAnotherFileAtThePath`.
