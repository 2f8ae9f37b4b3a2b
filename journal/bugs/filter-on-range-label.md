# A filter on a label such as "18-24" counts zero

**Found by** an independent model, testing the published figures.

**Symptom.** A bin `18-24` had 5,996 events, and a statistic with `where.age = "18-24"` had none, without a warning.

**Cause.** A class stores that text as the integers 18 to 24, and a string never matched an integer. Another statistic's strings made the field accept the label, so nothing rejected it.

**Fix.** A string that spells a range matches a class that holds all of its integers. Adjoining ranges are merged in the digest, so the listed text itself is no longer known.

The first version missed a range of one integer, such as "1-1"; an independent model found that.

**Not chosen.** Refusing a measurement that reads one text in both ways would invalidate approved files, and leave no way to filter on the label.

**Cost.** One more scan of an unlisted string.

**Test.** `TestMatchersSelectBinsWithoutAllocating`.
