# A running relay refused the file with which the collectors had undone a successor

**Found by** an independent model, testing the operator's tools.

**Symptom.** Once an installed successor had a descriptor, the collectors returned to the previous file, and every relay refused it until that round expired. The rounds until then were lost.

**Cause.** A relay refused to drop a generation of which it held any round, and a collector only one with a certificate.

**Fix.** A running relay follows the rule of a stopped one: it refuses only to drop a committed successor, or a generation with a result.

**Cost.** An operator who installs an old file in a successor's first round loses that round for the relay.

**Tests.** `TestRelayDropsAStartedSuccessorWithoutAResult`.
