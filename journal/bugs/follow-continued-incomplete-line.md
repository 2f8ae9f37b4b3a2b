# An incomplete line that another short writer continues at once is no loss (open)

Found by an independent model, testing the fixes of `send --follow`.

**How it shows.** A short job dies within a line, and the next appends within 200 ms. The two events become one rejected line, and the relay is included without them. The tester found this by reading; the test shows it.

**Cause.** The follower checks a last line only once it has outlasted a poll, because it can see a write in progress. The joined line is like any invalid one, which must not cost the round.

**Next step.** Test whether an invalid line ends in a whole event, and declare that a loss.

**Test.** `TestIncompleteLineThatAnotherWriterContinuesIsALoss`, expected to fail.
