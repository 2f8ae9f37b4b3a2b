# Charts without scripts or inline styles

**Problem.** The site's readers browse with scripts off, often on a phone, and its security policy forbids inline styles.

- **Scaling.** An SVG with one view box scales its text with the page. Labels, markers and hover areas therefore use percentage
  coordinates in an SVG without a view box, and only line and band are in a nested one that stretches. Tooltips are `<title>`
  elements. Rendering two sizes of each chart would have doubled the page.
- **Axes do not start at zero.** The 95% interval of exit bytes is 0.03% of the total, and the synthetic weekly cycle 3%. On an axis
  from zero neither is visible. Bars do start at zero.
- **Margins are relative.** The first version printed "426 million ± 24,119", where rounding is 20 times the margin. A value that is
  lost in the noise keeps its absolute margin.
- **Lost in the noise means below 3 sigma.** Most of the 1,906 port bins can be empty. At 1.96 sigma, 2.5% of empty bins (48) would
  look like traffic each day; at 3 sigma, 0.13% (under 3).
- **Charts show the exact total, not the scaled estimate,** which rests on roster weights that may be stale. The estimate has its own
  column in the table below each trend.
- **At most 365 rounds per chart,** with links to earlier periods. A page parses one summary per round, about 100 ms for 365, so ten
  years would take a second for each request. `kalcount results` exports any range.

`go test ./internal/web -run BrowserLayout -screenshots DIR` writes every page at desktop and phone width. `results-site.png` from that
run, reduced to 64 colors, is the image in docs/. Looking at the screenshots found two defects that the assertions had passed: dates broken
inside a word on a phone, and port classes in alphabetical order instead of by size.
