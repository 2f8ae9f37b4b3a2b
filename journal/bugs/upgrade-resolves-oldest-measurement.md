# The upgrade from v0.2.0 takes an older file for the measurement in use

**Found by** an independent model, testing the fix for [revived measurements](upgrade-revives-retired-measurement.md).

**How it showed.** Under v0.2.0, rounds used epsilon 0.1 with a `[rejected_events]` bound, then 0.9, then the first file without that bound. The tally alone approved 0.9 again, and after the upgrade the keepers signed it.

**Cause.** The upgrade changed the default bound, and so the digest of the file in use. `resolveDigest` took the oldest file with otherwise equal declarations, and every approval after that stayed pending.

**Fix.** Only a file with the default bound matches by its declarations. Any other has the same digest in every release.

**Cost.** None.

**Test.** `TestUpgradeDoesNotResolveTheMeasurementInUseToOneWithAnotherExplicitBound`.
