# The Python program took a last line of text for a torn event

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** A pipe ended with `{main} done` and no newline. That cost the round, where `send` only has the line rejected.

**Cause.** `is_torn_line` took every invalid line that begins with a brace for the start of an event.

**Fix.** It also requires the pattern of Go's `eventStartPattern`.

**Cost.** None.

**Test.** `TestProgramDeclaresALossOnlyIfItsLastLineIsAPartOfAnEvent` in `examples/python-source`.
