# `--output` replaced the maintainers' key

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** `roster sign --key K --output K` exited 0 and destroyed the key. `import` did the same to its listing.

**Cause.** Nothing compared the output with the inputs.

**Fix.** A roster command replaces only an empty file or a valid roster, and never an input whose content it would lose.

**Not chosen, or failed.** Comparing paths alone would still let a slip destroy another key.

**Cost.** An invalid roster must be deleted before it is overwritten.

**Test.** `TestRosterOutputReplacesOnlyAnotherRoster`.
