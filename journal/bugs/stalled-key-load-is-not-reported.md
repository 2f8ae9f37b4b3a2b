# A keeper did not notice a stalled load of a round key

**Found by** an independent model, by reading. It was not reproduced on a hung volume.

**Symptom.** A node whose key volume hung while a worker restarted went on answering its polls, and its status named no stall, until it next wrote to that volume.

**Cause.** A worker syncs its key file at its start. Any use of a key can start one, but the stall monitor measured only the methods that write.

**Fix.** The key store reports each start of a worker to the monitor.

**Not chosen.** Measuring every method would count a long sum as a stall.

**Cost.** None.

**Tests.** `TestMonitorMeasuresTheStartOfAWorker`, `TestKeeperWithStalledKeyLoadFailsItsPolls`.
