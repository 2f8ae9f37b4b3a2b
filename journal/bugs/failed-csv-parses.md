# Python takes a failed download for complete

**Found by** an independent model, testing the assumptions about other programs.

**Symptom.** Over HTTP/1.0, `csv.DictReader` read one of three rounds without an error.

**Cause.** The mark of a failure was an unclosed quote, which that parser accepts at the end of its input.

**Fix.** The mark ends with the byte 0x81, which is invalid in UTF-8 and in Windows-1252.

**Cost.** None. A reader that ignores the aborted connection, the quote and the encoding still gets only a malformed last row. R and spreadsheets were not tried.

**Test.** `TestHistoryThatFailsMidwayDoesNotLookComplete`.

**The same in R**, found by an independent model, testing the readers. `read.csv` only warns of an unclosed quote, does not validate UTF-8, and fills a short row, so the manual's example printed 1 of 3 rounds and exited with 0. The example now turns warnings into errors. `TestManualsRExampleRefusesAFailedDownload` runs it from the manual, so CI installs R.
