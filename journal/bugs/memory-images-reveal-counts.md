# Open: two images of a relay's memory differ by its exact counts

**Verdict: open**, by a model that checked the argument for a limit. This is a limit by cost, and has no proof.

**Rule that would fix it** (not built). Fresh masks between any two images, which is an encapsulation per keeper and second. That is not recommended: whoever reads a relay's memory repeatedly can read its daemon's too. The threat model should assume one seizure per round.

Found by an independent model, reviewing the cryptography.

**How it showed.** Two snapshots, or one and the report, reveal the counts between them without any key.

**Cause.** The live vector keeps its masks for a whole run, so they cancel in a difference.

**Tried, on paper.** Only fresh masks between the images help, and the relay cannot know when an image is taken. A layer per tick needs an encapsulation for every keeper each second, where an enrollment has 32 layers. Deriving each tick's masks from a forward-secure seed fails, because the earlier image has the seed of all later ticks.

**Next step.** A layer per hour would limit the leak to images within one hour, for 24 times the keepers' work. Nothing was built.

**Cost.** None, since nothing was changed.

**Attempt for one image and the report.** [A fresh layer at the seal](../experiments/seal-layer.patch) was built, in 15 lines. The relay enrolls again, and then reports. 60 simulated schedules and those of overload and outages had no violation. It is not adopted, for these costs:

- Each keeper opens three layers per relay and round instead of one, two of them in the closing, and every relay makes two uploads there. The link rates of `plan` and the pacing assume one.
- A report then needs every keeper at the round's end, where it needs only the tally today.
- Eleven tests of the relay failed, most of them on failover and pacing, which assume one upload. They were not diagnosed.

Two images would still differ by a count.

**Test.** `TestTwoImagesOfARelaysMemory`, expected to fail.
