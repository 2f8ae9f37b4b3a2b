# Scripts of other origins cannot read the API's errors

**Found by** an independent model, testing the published figures.

**Symptom.** No error had `Access-Control-Allow-Origin`. A malformed `until` got 404, and so did `/statistic.csv` without `name`.

**Cause.** Only a successful answer set the headers, and `until` went through the parser for paths.

**Fix.** The headers are set before routing, and expose `Retry-After`. A round ID is a kind of query parameter, which the one check of the query refuses with 400.

**Cost.** None. An empty `bin` still selects all bins in `/statistic.csv`, because programs may rely on that; the manual now says so.

**Test.** `TestEveryAnswerOfTheAPIAllowsOtherOrigins`.
