# Which keeper the reason of an expired round names

**Problem.** A round without a result names the keeper that cost it, and a public page shows that name. The only evidence is the signed abort votes, each with a set of keepers.
The promise check compared reasons with the injected faults, and found that they named keepers without one.

| Rule | What went wrong |
|---|---|
| The union of the votes' sets, or else the keepers that had not voted | A keeper that was cut off named all others. A round with too few relays named every keeper. |
| Keepers that most other votes name | With two of three keepers cut off the votes are symmetric, and the healthy one was named too. |
| The same, and a keeper that reaches no collector names itself, which discounts its vote | Seed 9504524: a wiped keeper returned 0.7 s before the expiry, too late to say that it had lost its key, and nobody was named. The first rule named the two healthy keepers there. |
| The same, and a vote also names keepers that returned in the last grace period | A keeper that returned 0.4 s before that period was noticed after it, and named. At 0.6 s its own first contacts straddled the period's start, and it named two healthy keepers. |
| The same, with an allowance of one poll's timeout and interval for noticing a return (chosen) | A keeper that was away briefly near the expiry is named even if the round failed for another cause. |

The last grace period is the one for which the protocol needs every collector. A keeper that was itself away then sees all others return, so it names late keepers only if it
had contact with some collector throughout. The sets keep their format, and earlier releases show their union.

**Open.** At f0b8431 one scenario of 58 named nobody: of three keepers, keeper 1 returned 5 s before the expiry and keeper 2 seven seconds after it. It passed once at e8a8c12. By reading, the two returning keepers
can form the majority of abort votes before keeper 0, the only witness, adds its own. That is not confirmed.
