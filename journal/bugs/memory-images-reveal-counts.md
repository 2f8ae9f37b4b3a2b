# Open: two images of a relay's memory differ by its exact counts

**Verdict: open.** It is no limit: the last row below would end it.

Found by an independent model, reviewing the cryptography.

**How it showed.** Two snapshots reveal the counts between them without any key. The same for [one and the report](memory-image-unmasks-report.md) is fixed.

**Cause.** The live vector keeps its masks for a whole run, so they cancel in a difference. Only fresh masks between the images help, and the relay cannot know when an image is taken.

**Failed attempt.** [A layer per interval](../experiments/layer-per-interval.patch) was built. The relay adds one in each 24th of a round, and the keepers get them with the seal. Totals stayed exact. Images from different hours then differ by no count, and two from one hour still do.

| Per relay and round | 2 layers | 25 layers |
|---|---|---|
| A keeper's CPU time for the seal's part, in three alternating runs | 185, 194, 198 us | 1,911, 1,921, 2,027 us |
| Encapsulations in the seal, with 6 keepers (derived) | 14 KB | 170 KB |

The times are from the patch's `BenchmarkOneNode -layers N`, with the tests' small vector, on 3 shared Xeon cores. The patch also fails tests of a stalled disk and of the reserved space, which were not adapted.

It is not adopted. It multiplies the keepers' work by ten and a relay's upload by 3.5, all in the closing. It narrows the leak to the finest images, which tell most about single users.

| Not built | Why |
|---|---|
| A layer per second | 86,400 layers per relay |
| Each second's masks from a forward-secure seed | The earlier image has the seed of all later ones. |
| Noise between the images | A relay's share of the noise hides nothing. |
| Counters under the keepers' additively homomorphic key, randomized each second | The size would be constant, and no difference readable. But it replaces the masks by threshold decryption of lattice ciphertexts, which is a new protocol with unreviewed cryptography. |

Whoever reads a relay's memory twice can read its daemon's too.

**Test.** `TestTwoImagesOfARelaysMemory`, expected to fail.
