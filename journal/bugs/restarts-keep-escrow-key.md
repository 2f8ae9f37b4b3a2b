# Periodic restarts kept an expired share in escrow

Found by an independent model, testing [the expiry of escrow keys](escrow-key-outlives-expiry.md) on real processes.

**How it showed.** A node without connections was restarted every three poll intervals. Its escrow key opened an expired round's share for as long as that went on.

**Cause.** A run cleared the marks of its start after two poll intervals. Without other collectors, a keeper trusts its clock only then, and erases after two more.

**Fix.** A run clears the marks only while its keeper reports that it has checked its escrow keys and has none to erase. The daemon's own timer is gone.

**Cost.** None.

**Test.** `TestEscrowKeysCountAsCheckedOnlyAfterTheirErasure`, `TestRunThatLastsClearsTheMarks`.
