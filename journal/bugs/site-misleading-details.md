# Four misleading details of the site

**Found by** an independent model, using the site in a browser.

**Symptom.** "Rounds go on" stood below a collector's outage. `rounds=8` showed 30, and "Later" took steps as short as the first window. An old round was the "Latest value". A distinct count that lacked guards had no tag.

**Cause.** Each text or link was computed from a part of the state.

**Fix.** The banner promises nothing during an outage, a window has any length up to 365 and steps by it, and a distinct count is tagged whenever its coverage is below 1.

**Cost.** None.

**Test.** `TestBrowserShowsNoOutdatedOutcomeOrPromise`, `TestBrowserKeepsTheRequestedWindowLength`, `TestBrowserTagsADistinctCountThatLacksGuards`.
