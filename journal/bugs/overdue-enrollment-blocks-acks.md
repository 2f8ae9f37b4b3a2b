# An unanswered enrollment blocked a daemon's exit in the next round

**Found by** an independent model, testing the sources.

**Symptom.** A relay resumed a round after the first keeper's vote. The daemon's restart hung until the outcome, which cost the next round.

**Cause.** Acknowledgments are cumulative and in order, and nobody answers such an enrollment.

**Fix.** If a producer is exiting, the round is past its deadline, and the keepers have held a later enrollment for a few seconds, the round's frames are acknowledged as not counted.

**Failed attempts and wrong guesses.** Sending the later acknowledgment first would have let existing producers take the skipped frames for counted.

**Cost.** If that round includes the relay after all, the exit status has been too pessimistic.

**Tests.** `TestOverdueEnrollmentDoesNotBlockADaemonsExit`.
