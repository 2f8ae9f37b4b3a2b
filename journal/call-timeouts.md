# What a call's timeout says about its connection

**Problem.** All calls to one node share a connection, and any timeout closed it. A poll that waited behind a 1 MiB transfer at 400 KB/s thus ended the transfer, at every
attempt. Closing has a purpose: a relay's status request waits for hours, and must not stay on a path that acknowledges bytes and delivers none.

| Option | Finding |
|---|---|
| Never close, and rely on TCP keepalive | A proxy or middlebox answers the probes of a dead path. |
| Count acknowledged bytes as progress | The same proxy acknowledges each poll. Socket buffers also absorb 1 MiB at once. |
| Give later calls a new connection | One handshake per timeout at a server that is already slow, and the waiting status request stays on the dead path. |
| Progress frames from the server | Rejected at first, because it read nothing while a request waited for the memory budget. They were [added later](upload-grants.md), count the bytes in the kernel, and restart a call's timeout. |
| Close only if nothing has arrived since the call began, and no earlier request of 32 KiB or more is still unanswered | Chosen. |

With a simulated clock, the transfer now completes in either direction on one connection, and the two polls that it delays fail alone. A dead path is noticed after one
poll's timeout as before, or after the timeout of a large request that is ahead of the poll. The first three options were not built.

**Name lookups.** The dial timeout is 3 to 10 s, because the kernel doubles the interval between SYN segments. One dead name server takes 5 s, so the timeout now begins after
the lookup, and calls that expire meanwhile leave the dial running. Resolving the name separately would have lost the standard library's race between IPv6 and IPv4. The standard dialer
divides only a fixed deadline among a host's addresses, and that would include the lookup again. So after a timeout the client dials the other addresses of the lookup in turn.
