# Anomalous results

**Problem.** In a user trial, a total of ten times the truth was published without a flag. At 201 times it was flagged as
implausible, but `status` exited 0 and no alert fired. In Tor, one bridge once raised the count of bridge users sevenfold.

**Rule.** A value is anomalous if its interval is over three times, or under a third of, the median of its comparable values in the
previous 7 published rounds. Seven span a week's cycle, and three are the fewest of which one outlier is not the median.

**Empty bins.** Most of a measurement's 8,000 bins hold only noise, and so does their median.

| Rule, on noise alone | False anomalies |
|---|---|
| The interval against the median | 15.3% of 100,000 empty bins |
| With negative values taken as 0 | 1.5%: over 100 a round |
| Also with 1.96 sigma of margin on the median (chosen) | 0 of 500,000 bins with true totals of 0 to 9 sigma |

The margin is the median's noise, not its network interval. With 30% of the weight missing, that interval runs from 0.7 to 2.2
times the estimate, so using it on both sides would miss a ninefold total.

**Which anomalies are problems.** Real traffic in a rare port or a small country can triple on any day, so a problem for every bin
would teach operators to ignore it. A rule for totals alone would miss a sevenfold rise in a country with a tenth of the users.
So the site marks every bin, and `status` reports totals, and bins that have moved by a tenth of the total. That tenth is a judgement:
no real traffic was available to tune it.

**Where it is computed.** Nothing is signed or stored, because the flag follows from summaries that every collector has. A collector
checks each new result once, beside the request for its status, which waits at most a second. Otherwise a stalled disk would hide
the problem `storage_failing` behind a status that does not respond.
