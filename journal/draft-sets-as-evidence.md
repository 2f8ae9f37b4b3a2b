# Draft sets and conflict notices are evidence

## Problem

Everything else about a round survives the tally's disks, because keepers or relays have it. Two facts did not. A conflict notice was stored only at the tally, so a restored one [published a copied relay without its flag](bugs/restored-tally-forgets-dispute.md).
The set to which relays consent was in the keepers' memory, so [their restart could cost the round](bugs/restored-tally-drafts-another-set.md). A notice [after the signature](bugs/copy-reaches-tally-after-closing.md) reached only a log.

## Options

| Option | Outcome |
|---|---|
| The sender repeats its notice until the signature | The previous rule. It needs a sender that keeps running, and that run acknowledges nothing meanwhile. |
| A signature per notice | Sets merge by union, but each notice takes about 70 bytes of a record that is rewritten whole, instead of 3. |
| One signed set, of which the longest list of conflicts wins | The design. Two nodes of the tally that get notices at once sign different lists of one length, and a keeper would drop one that it has acknowledged. |
| Every signed set that no other covers | Chosen. A node signs the union of what it knows, so a record normally has one. |

## Decisions

- Half of the keepers suffice, since a restored tally reads a majority. The design asked for a majority. With one of two keepers down, the other then kept its round key instead of voting, as two tests of the erasure showed.
- A replicated keeper counts once two of its nodes have the set. A restored tally reads only two, and could miss a single one.
- Only a notice about an included relay waits for the keepers. The others are most of them, since each crash causes one, and are written at most five times per poll interval.
- Whether a dispute is late follows from the result, and each ledger derives it. A node of the tally cannot tell, because a sibling may be signing at that moment.
- The [cache of published records](start-up-reads.md) assumed that they never change. A marker file per round with a late dispute overrides it. Deleting the cache instead would race with its writer.
- `totals.json` and `totals.csv` stay unchanged, like the result, so that readers can compare and cache them.

## Cost

Before the consent, a round takes one more write at the tally, and a round trip with a write to half of the keepers. The tally now needs those keepers before it asks for consent, and not only keeper 0.
