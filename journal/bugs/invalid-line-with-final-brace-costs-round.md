# A text line between two braces cost the round

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** With numbered heartbeats, the line `{main}` or `{main} loaded {config}` excluded 4 of 4 relays.

**Cause.** `isEvent` expected every line that begins and ends with a brace in `event_count`.

**Fix.** A final brace suffices only for an empty object, or one that begins with a key. The key may have any quoting, so that a daemon's malformed event is still only rejected.

**Cost.** Text such as `{level: info}` looks like a malformed event, and costs the round unless `event_count` includes it.

**Test.** `TestFinalBraceDoesNotMakeTextAnEvent`.
