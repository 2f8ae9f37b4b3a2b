# Unsigned text in an error controls the terminal

**Found by** an independent model, testing the limits on input.

**Symptom.** A summary without receipts made `verify` clear the screen and show that the file was valid. `results` and `plan` printed such text too.

**Cause.** The descriptor was validated before any receipt, and errors quoted its text unescaped.

**Fix.** `VerifySummary` checks the receipts first. `commandline.PrintError` escapes each character that is not graphic, except for newlines and tabs, which joined errors need.

**Cost.** None.

**Tests.** `TestPrintedErrorCannotControlATerminal`, `TestSummaryWithoutReceiptsIsNotDecoded`.
