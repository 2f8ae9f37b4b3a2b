# Behind the shipped nginx file, simultaneous readers get an old round

**Found by** an independent model, testing the assumptions about other programs.

**Symptom.** 12 of 16 concurrent requests for `latest` got a round of four rounds earlier. The file also had a wrong port, and failed `nginx -t` on Debian.

**Cause.** `proxy_cache_use_stale updating` serves an expired entry of any age during its refresh. nginx creates only the last directory of its cache. No test ran the file.

**Fix.** The directive is gone, the port is the default one, and the cache is directly in `/var/cache`.

**Cost.** Readers who arrive during the refresh of an expired entry each reach the collector, which has its own cache.

**Test.** `TestShippedNginxFileServesNoExpiredLatestRound`.
