# GeoIP files: a nested unknown range counts in its country, and common layouts are refused

**Found by** an independent model, replaying other projects' bug reports.

**Symptom.** 5,000 events from a range of `??` within a country counted in that country. `ZZ` became a country, and a row that began with `#DIV/0!` was dropped as a comment. Headings, further columns, `-` and IPv6 integers were refused.

**Cause.** Unknown ranges were dropped before the nesting was resolved, and the line splitter dropped empty cells.

**Fix.** The nesting is resolved over all rows, and the output lists the resulting disjoint ranges. The reader takes the first three cells, and four spellings of unknown. It refuses a fourth cell that also looks like a code, because one common database has the continent third.

**Not chosen.** encoding/csv: it needs one delimiter, and files with spaces or trailing comments were accepted before.

**Cost.** Adjoining ranges of a country are merged in the output; the digest is the same. An unknown range that overlaps a country's in part is now an error.

**Tests.** `TestUnknownRangeWithinACountryCountsInOther`, `TestGeoIPLayoutsReadAlike`, `TestGeoIPErrorsNameTheirCause`.
