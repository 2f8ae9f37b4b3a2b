# Scripts of other origins cannot read the errors of the shipped nginx file

**Found by** an independent model, testing the readers.

**Symptom.** Behind `packaging/nginx/kalcount.conf`, a browser reported a rate limit or a stopped collector as a network error without a status. The manual says that scripts of any origin may read the API's errors.

**Cause.** Only the collector sent `Access-Control-Allow-Origin`. nginx creates statuses 429, 502 and 504 itself.

**Fix.** The file adds the header to those three statuses, which the collector never sends. Adding it to every response would repeat the collector's, and browsers refuse a repeated one.

**Cost.** None.

**Test.** `TestShippedNginxFileLetsOtherOriginsReadItsOwnErrors`, with the real nginx.
