# A shared link gets status 400

**Found by** an independent model, testing what users would report.

**Symptom.** Every page refused `fbclid` and `utm_source`, which other sites append.

**Cause.** Pages had the API's strict check of the query.

**Fix.** A page redirects to its address without the unknown parameters, which keeps the caches' keys bounded. The API stays strict.

**Cost.** A misspelled parameter of a page is dropped, which the address shows.

**Test.** `TestPageRedirectsToItsAddressWithoutUnknownParameters`.
