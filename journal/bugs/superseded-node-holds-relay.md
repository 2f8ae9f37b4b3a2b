# A replaced tally node kept a relay waiting until the round had closed

**Found by** the simulation's profile `minority`, in one seed of a sweep.

**Symptom.** A node was replaced while it ran, and took one more report before it learned so. That healthy relay was listed as `no_report`.

**Cause.** A superseded node stops its registers, so the commit never ended. Its status still said that the report was pending, which keeps a relay from leaving a node.

**Fix.** A superseded node shows no report as pending. Failing the commit would be faster, but needs a register that can stop and resume.

**Cost.** The relay leaves only after its stall timeout, a third of a grace period and at least 3 s.

**Test.** `TestSupersededNodeShowsNoPendingReport`.
