# A roster row that was commented out stayed a relay

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** `# relay-3` became a relay's name, and its counts were published.

**Cause.** The reader had no comments, and a name may start with `#`.

**Fix.** Lines that start with `# ` before the header are comments. After it, a row that starts with an unquoted `#` is refused with its line. The writer quotes such a name.

**Not chosen, or failed.** Treating such a row as a comment would silently drop a relay from a file that v0.2.0 wrote, because it did not quote those names.

**Cost.** A roster of v0.2.0 with a name that starts with `#` needs quotes around it.

**Test.** `TestCommentsPrecedeTheHeader`.
