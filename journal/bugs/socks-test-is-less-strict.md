# No test checked the SOCKS example's goodbye at SIGTERM

**Found by** an independent model, testing a changed test with mutants.

**How it showed.** A mutant whose `main` exits with 0 at SIGTERM without `Close` passed every test of the example.

**Cause.** The end-to-end test had been changed to stop the proxy after its last checked round, so it checked only the exit code.

**Fix.** A new test runs the built program against a fake relay, and expects one goodbye after SIGTERM.

**Cost.** One more build in the tests.

**Test.** `TestProcessSaysGoodbyeAtSIGTERM`.
