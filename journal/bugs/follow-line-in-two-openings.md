# A line that is appended in two openings of a followed log costs the round (open)

Found by an independent model, testing the fixes of `send --follow`.

**How it shows.** A script appends half a line, closes the log, and appends the rest over 100 ms later. The relay is excluded. v0.2.0 counted the line.

**Cause.** An [incomplete line whose writer has closed the log](follow-daemon-crash-uncharged.md) is taken for a lost event.

**Next step.** Keep the tick open, and decide when the line ends. Until then, append each line in one write.

**Test.** `TestLineThatIsAppendedInTwoOpeningsIsNoLoss`, expected to fail.
