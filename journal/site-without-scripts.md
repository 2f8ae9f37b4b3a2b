# Charts without scripts or inline styles

**Problem.** The site's readers browse with scripts off, often on a phone, and its security policy forbids inline styles.

- **Scaling.** An SVG with one view box scales its text with the page. Labels, markers and hover areas therefore use percentage
  coordinates in an SVG without a view box, and only line and band are in a nested one that stretches. Tooltips are `<title>`
  elements. Rendering two sizes of each chart would have doubled the page.
- **Axes do not start at zero.** The noise of exit bytes is 0.03% of the total, and the synthetic weekly cycle 3%. On an axis
  from zero neither is visible. Bars do start at zero.
- **The interval sets the digits.** The first version printed "426 million ± 24,119", and the second "19.7 GB ± 0.042%" for 19.661 GB, whose
  interval missed the published value in 45 of 52 cases. Both ends are now printed and rounded outward, which widens them by at most 10%.
- **Lost in the noise means below 3 sigma.** Most of the 1,906 port bins can be empty. At 1.96 sigma, 2.5% of empty bins (48) would
  look like traffic each day; at 3 sigma, 0.13% (under 3).
- **Charts show the [network estimate](network-estimate.md).** v0.1.0 drew the published total, in which an outage looks like a fall in traffic.
- **Shares use the most precise total of the same events.** The sum of 953 bins has 31 times the noise of one, and six shares added up to 104.6%.
  Dividing by at least the sum of the bins above 3 sigma moved 62.4% to 61.8%, through a few empty bins; only those above 5 sigma count now.
- **An open round reloads in a frame.** A reload of the page resets the keyboard focus, and a script would not run for most readers.
- **A relay's history reads whole results,** 58 ms for 30 rounds of 6,500 relays, so no index is kept.
- **At most 365 rounds per chart,** with links to earlier periods. A page parses one summary per round, about 100 ms for 365, so ten
  years would take a second for each request. `kalcount results` exports any range.

`go test ./internal/web -run BrowserLayout -screenshots DIR` writes every page at desktop and phone width. `results-site.png` from that
run, with fewer colors, is the image in docs/. Looking at the screenshots found two defects that the assertions had passed: dates broken
inside a word on a phone, and port classes in alphabetical order instead of by size.
