# A running node that was cut off kept an expired share in escrow

Found by an independent model, testing [the expiry of escrow keys](escrow-key-outlives-expiry.md) on real processes.

**How it showed.** A running node lost every connection and missed a key. A sibling died with its share, and the round expired. The two disks gave the round key for as long as the partition lasted. A node that restarted in the partition erased its key.

**Cause.** A node assumed an unknown round only while its clock was unconfirmed. A clock stays confirmed when the connections fail.

**Fix.** A node assumes the schedule's first round after the time at which its ledger was last known to lack none. That is the condition under which it serves the list of rounds, so it also covers a node that reaches only others that are cut off with it.

**Cost.** The one recorded for that fix now applies: a node that is cut off from a round's start to its expiry needs both siblings for the rounds that it has missed.

**Test.** `TestUnopenedShareExpiresAtANodeThatLosesEveryConnection`, `TestShortPartitionAfterALongTimeWithoutRoundsCostsNoEscrowKey`.
