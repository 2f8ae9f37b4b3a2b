# A writer that got the process ID of an exempt helper was exempt too

**Found by** a model, while fixing [the scan](process-scan-delays-heartbeats.md): one of 192 new processes in a test had the ID of one that the previous listing had shown.

**Symptom.** A job's helper without the output ended, and a background writer got its ID before the next scan. The writer was killed, and the job committed without its events.

**Cause.** The supervisor kept what it had seen by process ID alone, and dropped that only when a scan did not list the ID.

**Fix.** It also keeps the start time, and compares that with the dead child's before it reaps it.

**Cost.** One read per exempt orphan. A helper that gets such an ID counts as a writer.

**Test.** `TestWriterWithTheIDOfAnExemptHelperFailsAJob`.
