# A line that was appended in two openings of a followed log cost the round

Found by an independent model, testing the fixes of `send --follow`.

**How it showed.** A script appended half a line, closed the log, and appended the rest over 100 ms later. The relay was excluded. v0.2.0 counted the line.

**Cause.** An incomplete line whose writer had closed the log was taken for a lost event.

**Fix.** [The follower holds the tick open](follow-continued-incomplete-line.md), and decides when the line ends or after `--max-lag`.

**Cost.** None.

**Test.** `TestLineThatIsAppendedInTwoOpeningsIsNoLoss`.
