# What a relay's inclusion and timing show of its load

## Problem

The tally sees which relays report, and when each request arrives. Neither should depend on events. The default measurement's expected totals give the
mean relay 7 events per second, so 700 is a very large relay.

All figures are from single runs of real relay processes on one shared 32-core machine, over loopback. Each relay had a Go client with default options
that sent 73-byte events at exponential intervals. The scripts are not in the repository.

## Inclusion after an outage

One round of 20 minutes had 29 relays. The tally was paused for 300 s of it.

| Outage of the relay | Reported, events per second | Excluded itself |
|---|---|---|
| None | 0, 100,000 | |
| Stopped for 60 s | 0, 7, 700, 30,000 | 100,000 |
| Paused for 60 s | 0, 700 | 100,000 |
| Stopped for 840 s | 0, 7, 700, 3,000 | 4,000 |
| Paused for 840 s | 0, 7, 700 | |
| Stopped for 960 s, earlier client | 0 | 0.1, 7, 700 |
| Stopped for 960 s, empty ticks expire | | 0, 0.1, 7, 700 |
| Paused for 1,020 s, empty ticks expire | 0 | 7, 700 |

The known channel, overflow, needs 192 MiB within `Retention`: over 3,000 events per second. The one that mattered at realistic rates was `Retention`
itself. Only ticks with events expired, so inclusion after 15 minutes showed that there had been no event at all.

| Option | Outcome |
|---|---|
| Expire empty ticks too | Chosen. An idle relay now loses a round that a busy one loses. |
| Report despite a gap | Rejected: the total would be wrong. |
| Block the daemon when the buffer is full | Rejected: its traffic would stall, which is as visible. |
| A `Retention` of one minute | Rejected: it only moves the threshold to 46,000 events per second (derived), and a reboot would cost the round. |

The last row of the first table remains. A paused relay's socket holds 278 writes of an idle source, 167 at 7 events per second and 5 at 700, and those ticks
survive their expiry. The outcome of a pause of 900 to 1,180 s therefore depends on the volume.

## Response times

While the relays counted, a mock replaced the tally for 585 s. It held every other poll for 30 to 40 ms, and timed the next request: the *response*. It answered
the others at once, so that the relay's timer of 20 ms set the next request: the *interval*. That gave about 9,900 samples of each per relay. An honest tally gets
a few per round. The table has means in ms, with ranges over up to three relays.

| Events per second | Run 1, earlier client: response | Interval | Run 2, earlier client: interval | Run 2, one write a second: interval |
|---|---|---|---|---|
| 0 | 0.79 | 22.78 to 22.82 | 22.62 to 22.66 | 22.65 to 22.66 |
| 7 | 0.79 | 22.79 | 22.65 | 22.66 |
| 70 | 0.79 | 22.72 | 22.59 to 22.61 | 22.66 |
| 700 | 0.79 | 22.74 | 22.57 to 22.59 | 22.65 to 22.66 |
| 10,000 | 0.81 | 22.72 | 22.58 | 22.63 |
| 100,000 | 0.80 | 22.46 | | |
| 1,000,000 | 1.30 | 21.53 | | |

CPU load was the wrong guess: it shows only near a million events per second. But busy relays polled *earlier*. The client wrote 50 ms after an event, and each
write woke the relay, which then ran a timer that its [slack of 4 ms](relay-cpu.md) would have delayed.

| Option | Outcome |
|---|---|
| A random 0 to 20 ms before each poll | Rejected. The interval still fell from 33.43 ms when idle to 33.05 ms at 100,000 events per second. |
| Two threads, and so no slack | Rejected. It still fell from 21.00 to 20.80 ms, and the response at a million rose from 0.86 to 1.21 ms. |
| Pad every tick to a fixed size | Not built. Every relay would do the work of the largest, and the time to count a line would still depend on its content. |
| Write a tick when it closes, or in parts of 64 KiB ([now 256](event-producers.md#speed)) | Chosen. Up to about 900 events per second, a source writes as often as an idle one. Rejections arrive up to a second later. |

## Limits

- Counting still takes time, now at the start of each second. In a third run the mock answered only then, 585 times per relay. The mean response was 2.03 to 2.09 ms at
  six idle relays, and 2.15 to 2.33 ms at twelve with 7 to 10,000 events per second, alike with both clients. The groups do not overlap, so a dishonest tally
  with an idle reference on equal hardware can tell idle from busy. The rates hardly differed from each other. The cause of the step at 7 events was not traced.
- Holding all traffic to the tally at the start of each second would hide that sample. It was not built: the tally could instead send a large response whose decoding spans the pause.
- The load average was 20 to 250 in run 1, and about 30 at the end of the others. A quiet machine or a whole day of samples resolves more; a wide-area path, less.
