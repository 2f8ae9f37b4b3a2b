# What the kernel keeps of a daemon's terminal

**Question.** `send --continuous` erases each event that it has read. Does the pseudo-terminal?

**Answer**, from Linux's source (`n_tty.c`, `tty_io.c`), and not measured, because that needs the kernel's memory. Two buffers keep raw events until later output replaces them, or the terminal is closed:

| Buffer | Keeps | Why |
|---|---|---|
| The reading side's ring | The last 4 KiB | It is zeroed after a read only in canonical mode without echo |
| The writing side's copy of a `write` | Up to 2 KiB: the last write, and the ends of longer earlier ones | It is never zeroed |

So an idle daemon's last events stay for any time, as the threat model says.

**Not built.**

| Option | Why not |
|---|---|
| `send` writes filler to the terminal each second | It takes the terminal's write lock, at which a daemon with `O_NONBLOCK` gets `EAGAIN`, and may drop an event. That trades a leak for a wrong total. |
| Canonical mode for the reading side | It cuts lines at 4 KiB, and leaves the second buffer. |

A daemon that [produces its own stream](../docs/event-protocol.md#writing-a-producer) has no terminal.
