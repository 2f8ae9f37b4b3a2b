# GeoIP files: a nested unknown range counts in its country, and common layouts are refused

**Found by** an independent model, replaying other projects' bug reports.

**Symptom.** 5,000 events from a range of `??` within a country counted in that country. `ZZ` became a country, and a row that began with `#DIV/0!` was dropped as a comment. Headings, further columns, `-` and IPv6 integers were refused.

**Cause.** Unknown ranges were dropped before the nesting was resolved, and the line splitter dropped empty cells.

**Fix.** The nesting is resolved over all rows, and the output lists the resulting disjoint ranges. The reader takes the first three cells, and four spellings of unknown. It refuses a continent's code that another code follows, because one common database has the continent third. A tester of the first version found that this refused `EL SALVADOR` after any code, and that an empty cell between tabs was skipped; adjacent tabs are now an error.

**Not chosen.** encoding/csv: it needs one delimiter, and files with spaces or trailing comments were accepted before.

**Cost.** Adjoining ranges of a country are merged in the output; the digest is the same. An unknown range that overlaps a country's in part is now an error.

**Tests.** `TestUnknownRangeWithinACountryCountsInOther`, `TestGeoIPLayoutsReadAlike`, `TestGeoIPErrorsNameTheirCause`.
