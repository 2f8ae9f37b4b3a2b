# A quantile has a wrong unit, or unstated weights

**Found by** an independent model, testing the published figures.

**Symptom.** The median of 1,500 `kilobytes` was shown as 1.55 kB. With `sum`, the median by bytes was labelled as that of the events.

**Cause.** Any name that contained `bytes` gave that unit, and the label ignored `sum`.

**Fix.** Only the whole word gives the unit. A weighted quantile says so in the table, on the site and in `totals.json`.

**Not chosen.** Refusing `quantiles` with `sum`: stored descriptors that have both must stay valid, and the figure is useful.

**Cost.** A field such as `nbytes` needs `unit`. CSV has no column for the weights.

**Test.** `TestQuantileStatesItsUnitAndItsWeights`.
