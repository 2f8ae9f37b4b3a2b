# The site divided by a histogram that omits events

**Found by** an independent model, testing the clients and readers.

**How it showed.** A bin with a quarter of the events showed "50% ± 3", since half of the events had `null` for the field of a histogram.

**Cause.** Any statistic with the same event, role and `sum` counted as a total of the same events. The guard against differing totals allows the noise of 1,024 bins.

**Fix.** A histogram shares a total only with another of the same field.

**Cost.** A histogram's shares have the margin of its own sum.

**Test.** `TestHistogramIsNoShareBaseOfOtherStatistics`.
