# The Python source took a complete invalid line for a torn one

**Found by** an independent model, testing the clients.

**How it showed.** A piped batch ended with `{"type":"sample",}` and no newline. The program declared a loss, which cost the daemon's round. `kalcount send` only has that line rejected.

**Cause.** `is_torn_line` took every invalid line that begins like an event for a torn one.

**Fix.** As in Go, a line that ends with a brace is torn only if the parser reaches its end.

**Cost.** None.

**Test.** `TestProgramDeclaresALossOnlyIfItsLastLineIsAPartOfAnEvent` in `examples/python-source`.
