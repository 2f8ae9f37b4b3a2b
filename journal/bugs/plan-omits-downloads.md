# The planned link rate omits descriptors and address tables

**Found by** an independent model, testing large measurements.

**Symptom.** With a list of 40,000 hosts, 20 relays published no round at twice the planned 0.31 Mbit/s.

**Cause.** The rate covered enrollments, vectors and polls only.

**Fix.** `plan` encodes the descriptor and the roster. Every relay's descriptor and tables must fit half a round, and drafts and results count with their whole size. That case now needs 30 Mbit/s.

**Cost.** The rate is that of a round whose tables are new, which most rounds do not need.

**Test.** `TestLinksCarryEveryRelaysDescriptorAndTables`.
