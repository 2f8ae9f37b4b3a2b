# Open: the runtime's counters show a relay's number of batches and of rejected lines

**Found by** an independent model, testing the clients.

**Symptom.** One image of a relay's memory gave its exact number of batches since its start (76 of 76), and its rejected lines to within 2. With a job per event, that is a count, which the decoys among the batch IDs should hide. Valid events leave no such total.

**Cause.** The Go runtime counts allocations by size, and numbers its goroutines. Each connection starts a goroutine and allocates a fixed set of objects, and each rejected line allocates its error.

**Attempts.** None. A connection would have to allocate nothing, which the standard library's `Accept` does not allow. Decoy connections of a random number could blur the batches as the decoy IDs do, and errors could be preallocated.

**Test.** `TestAllocationsAtTwoNumbersOfRejectedLines`, expected to fail.
