# Tests of `send` that each failed once under load

**Found by** runs of the tests on busy cores. Neither failure's output was kept.

**`clean_restarts_and_replays_supervised`.** Six copies beside 30 busy loops on 3 cores showed two causes. No total was wrong.

| Failure | Before [the scan's fix](process-scan-delays-heartbeats.md) | After it | Cause |
|---|---|---|---|
| A relay's cut is over 0.5 s late | 3 of 3 | 0 of 3 | The heartbeat waited for the supervisor's scan of `/proc`. |
| relay-0 misses its first report | 2 of 3 | 3 of 3 | The scenario stops it at 20.05 s for 1 s, and at 26 s until after the deadline. A restarted relay waits 3 s for undeclared daemons before it seals. Under that load it was back at 22.6 s, and a batch was open until 25.6 s. |

The second is the scenario's margin of about 1.5 s, and the checker's own rules excuse that exclusion. With 6 copies on those cores and no busy loops, 18 of 18 runs passed.

**`TestSendKeepsNothingDerivedFromReceivedFrames/--continuous`.** The cause is not known. It passed 1,320 of 1,320 runs, beside 0, 8 and 30 busy loops on 3 cores.
A chance match is possible. A `send` that had read no event held about 150 of the 2^20 numbers around the stream's size as 64-bit words, and the test searches for two or three such sizes. That predicts one failure in about 2,500 runs, and does not exclude a rare leak.

The test now [repeats with another count](image-precedes-erasure-of-reply.md) if it finds only a word.

**`TestPipeOfAHelperMayLeadToTheOutputUnlessItIsStandardError`** failed once in six runs beside random stalls. Its job was a shell that ran `kill $!; exec sleep 1`. If the helper ends between the two commands, the shell reaps it, and the job rightly succeeds.
The job is now `cat`, and the test itself terminates the helper. Another model took every pipe, and then none, for the output, and the test failed for both.

**`TestBatchWaitsForTheRelayWithTheFileOfItsStart`** failed once in 16 runs beside random stalls of up to 1.2 s. It expected the relay's reason within a `--timeout` of 1 s. Each test that needs an answer before its timeout now has 5 s, with the same assertions. No fault was planted for that.
