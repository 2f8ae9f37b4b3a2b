# Open: two images of a relay's memory differ by its exact counts

**Verdict: open**, by a model that checked the argument for a limit. This is a limit by cost, and has no proof.

**Rule that would fix it** (not built). Fresh masks between any two images, which is an encapsulation per keeper and second. That is not recommended: whoever reads a relay's memory repeatedly can read its daemon's too. The threat model should assume one seizure per round.

Found by an independent model, reviewing the cryptography.

**How it showed.** Two snapshots reveal the counts between them without any key. The same for [one and the report](memory-image-unmasks-report.md) is fixed.

**Cause.** The live vector keeps its masks for a whole run, so they cancel in a difference.

**Tried, on paper.** Only fresh masks between the images help, and the relay cannot know when an image is taken. A layer per tick needs an encapsulation for every keeper each second, where an enrollment has 32 layers. Deriving each tick's masks from a forward-secure seed fails, because the earlier image has the seed of all later ticks.

**Next step.** A layer per hour would limit the leak to images within one hour, for 24 times the keepers' work. Nothing was built.

**Cost.** None, since nothing was changed.

**Test.** `TestTwoImagesOfARelaysMemory`, expected to fail.
