# A roster with CR line ends or a `sep=` line is refused

**Found by** an independent model, replaying other projects' bug reports.

**Symptom.** Both forms got an error that named them, although neither is ambiguous.

**Cause.** The header's parser recognized them only to refuse them.

**Fix.** `cutComments`, which every reader of rosters and listings calls, skips the `sep=` line, and takes each CR after the last LF for a line end.

**Not chosen.** Converting every CR: one within a cell was white space, so the digests of accepted files could change. A file that mixes both line ends keeps its error.

**Cost.** None.

**Test.** `TestEquivalentFilesGiveEqualRosters`.
