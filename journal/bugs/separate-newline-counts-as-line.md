# `send --continuous` reported line 11 as line 21

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** A daemon wrote each newline separately from its event, and a rejection had the wrong line number.

**Cause.** `FlushObject` [handles an object without its newline](pipe-holds-unterminated-event.md), and the newline then ended a further, blank line.

**Fix.** The splitter takes a blank rest of such a line for its end.

**Cost.** None.

**Test.** `TestSeparateNewlineIsNoFurtherLine`.
