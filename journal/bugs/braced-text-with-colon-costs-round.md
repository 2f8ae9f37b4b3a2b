# Braced text with a colon cost the round

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** With numbered heartbeats, the line `{net::io} loaded {config}` or `{12:00:01} started {main}` excluded 4 of 4 relays.

**Cause.** `objectPattern` took any colon before the first closing brace for a key's, so `isEvent` expected the line in `event_count`.

**Fix.** A line whose first brace closes before a quote and before the line's end is no event.

**Cost.** None. A whole line such as `{level: info}` [still looks like a malformed event](invalid-line-with-final-brace-costs-round.md).

**Test.** `TestFinalBraceDoesNotMakeTextAnEvent`.
