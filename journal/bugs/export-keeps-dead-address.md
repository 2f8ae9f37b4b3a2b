# `network export` kept a dead address while a successor was pending

Found by an independent model, testing the operator's tools.

**How it showed.** The generation in force had only a destroyed node.

**Cause.** Only the latest generation was updated.

**Fix.** The generation in force and the later ones are.

**Cost.** None.

**Test.** `TestExportUpdatesTheGenerationInForce`.
