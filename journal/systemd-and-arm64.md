# The package under systemd, and the arm64 build

> These runs were made with v0.1.0, and only that on Debian 12 and amd64 has been [repeated](bugs/outdated-wide-checks.md), with protocol 3.

The units had only been read by `systemd-analyze`, and the arm64 build had only been compiled. Both have now run in QEMU 7.2 system
emulation (TCG, `-nic none`), with Debian's kernels. qemu-user was not used: it passes signals, `/proc/PID/mem` and seccomp to the
host's kernel, and those are what erasure and the sandbox depend on. The times below say nothing about real hardware.

## The package

`packaging/check-systemd.sh` follows the operators' pages with a tally, two keepers and five relays of four operators. Rounds last
40 s, and publish only with all five relays. Each event adds 1,000,000 to a counter whose sigma is 28, so a total gives the number of events.

| step | expected |
|---|---|
| Install the package of 221e38c, `init`, `approve`, `enable --now` | `kalcount status` exits 0 for every node; the filter, the open file limit, `memory.swap.max` of 0 and the relay's re-execution show in `/proc` and `/sys` |
| `systemctl restart` of a relay with a connected source, and SIGKILL of a keeper, during a round | The round verifies, with the events from before and after |
| Upgrade to the current package during a round | The same |
| Reboot during a round | The round verifies, with the events from before |
| `backup`, deletion and `restore` of a relay, a keeper and the tally | A later round verifies |
| `send` as a member of `kalcount-relay`, and as `nobody` | Counted, and refused |
| `apt-get remove`, `dpkg --purge` | No process and no enablement link remains; the keys do |

One keeper has its `round_key_directory` outside its directory. One relay sets `checkpoint_interval`, `event_socket_group` and `metrics_listen`.

| guest | result |
|---|---|
| Debian 12, amd64, systemd 252, Linux 6.1 | passed, in 530 s without `debootstrap` |
| Debian 13, amd64, systemd 257, Linux 6.12 | passed |
| Debian 12, arm64, systemd 252, Linux 6.1 | passed once, with the guest's half of the script, arm64's system call numbers and an image made by hand |

The filter returns EPERM and logs nothing, and the nodes ignore the errors of some calls. The script therefore traces `sys_exit` for EPERM, EACCES,
EROFS and EAFNOSUPPORT, which leaves the units unchanged. A denied `socket` is the positive control. No call was denied, so the sandbox is unchanged.
No node reached the stop timeout. The product locks no memory, so `LimitMEMLOCK` does not matter.

| finding | change |
|---|---|
| `systemctl start kalcount-relay@typo` exited 0, because an unmet `ConditionPathExists` only skips a unit | `AssertPathExists` |
| After removal systemd still had the eight units loaded, and no script removed their links | `postremove.sh` |
| With umask 077, `init` creates a directory that the relay daemon's user cannot enter | Documented |
| `kalcount send` retries "permission denied" for its whole `--timeout` | None: it prints the cause at once |

The script itself was wrong three times:

- It took `epoll_ctl` on regular files, and returns from signal handlers, for denials.
- It counted the exit status 1 of `kalcount send` after SIGTERM as a node's failure.
- It expected `kalcount status` to exit 0 a round after a relay's last source had left, when the relay rightly reports `no_source`. That passed or
  failed with the timing. It now connects a source first.

## arm64

| CPU | what ran | result |
|---|---|---|
| `neoverse-n1`, at 221e38c | `confine`, `worker`, `vector`, `mask`, `unixsocket`, `storage`, `transport`, `daemon`, `tests/vectors`, `tests/erasure` with `-parallel 1` | passed |
| The same | The demo | Both rounds published and exact |
| `max` (with SHA-3 and SHA-512 instructions), at 61205da | 38 packages: `internal/` without `simulation`, `testnet` and `web`; `client`, `cmd/kalcount`, `tests/vectors`, `tests/compatibility` | passed; one test skipped for lack of `promtool` |
| `max`, at 02635be | `tests/erasure` | passed |
| `neoverse-n1` with `GODEBUG=cpu.all=off`, as on a board without AES instructions, at 221e38c | `confine`, `worker`, `mask`, `tests/vectors`, `tests/erasure` | passed except `TestRelay`, below |

No product code changed. The guest had no Go toolchain, so a stand-in for `go build` gave the harness the cross-compiled binaries.

`TestRelay` must finish before its round expires, about two minutes after the start. With `cpu.all=off` it ran three times:

| guest | duration | result |
|---|---|---|
| 4 cores, loaded host | 262 s | The last case ran into the expiry. The first case also failed, because the busy and the idle relay's outputs differed. The differing line was cut from the log. The likely cause is [timing that two idle relays show too](erasure.md#a-busy-and-an-idle-relay-on-a-slow-machine). |
| 4 cores | 53 s | passed |
| 1 core, to reproduce the first | 299 s | The last case ran into the expiry. The outputs did not differ. |

No log that was kept reports a secret found in memory. On amd64 without emulation, `tests/erasure` passes with `cpu.all=off`. The very first run of
`tests/erasure` in a guest was ended after 7 minutes on a loaded host, with its output lost; the run at 02635be, with the same parallelism, took under 75 s.

## Not run

- Real arm64 hardware. Emulation on amd64 does not show faults of weak memory ordering. Pages of 16 or 64 KiB.
- `tests/paths`, `tests/promises`, `tests/finalize` and the simulation on arm64. FreeBSD.
- Under systemd: a network interface, DNS beyond `/etc/hosts`, NTP, swap, cgroup v1, a change of collectors, and more than five relays.
- Under systemd, a relay that uses a layer worker; only keepers' workers are known to have run.
