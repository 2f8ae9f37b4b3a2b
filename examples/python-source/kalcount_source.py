"""A producer of kalcount's event protocol 2, for a daemon in Python. See docs/event-protocol.md.

    with Source("relay/events.sock") as source:
        source.send_event({"type": "exit_circuit"})

With log_path, it appends its stream to that file, for `kalcount send --follow`, and never connects to the relay.
A job needs no library: run it as `kalcount send --socket relay/events.sock -- python3 job.py`.

Unlike the Go client, it sends even a large frame only once it is closed, and cannot zero the events that it releases.
"""

import collections
import contextlib
import fcntl
import json
import logging
import os
import re
import secrets
import socket
import stat
import threading
import time
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

RECONNECT_SECONDS = 0.25
RETENTION_SECONDS = 900
BUFFER_BYTES = 192 << 20
MAX_LOGGED_COUNT = 32
MAX_ADDRESS_BYTES = 107
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

logger = logging.getLogger("kalcount_source")
logged_messages: set[str] = set()
encoder = json.JSONEncoder(separators=(",", ":"), allow_nan=False)
encode_parts: Callable[[object, bool], Iterable[str]] = encoder.iterencode
# JSONEncoder builds CPython's encoder again for each value, which takes a third of an event's time.
if make_encoder := getattr(json.encoder, "c_make_encoder", None):
    encode_string = getattr(json.encoder, "encode_basestring_ascii")
    encode_parts = make_encoder(None, encoder.default, encode_string, None, ":", ",", False, False, False)


def log_once(message: str) -> None:
    """Logs each message once, because an entry per event would be a count."""
    if message not in logged_messages and len(logged_messages) < MAX_LOGGED_COUNT:
        logged_messages.add(message)
        logger.warning("kalcount: %s", message)


def encode_event(event: Mapping[str, object]) -> bytes:
    try:
        return "".join(encode_parts(event, False)).encode()
    except (TypeError, ValueError):
        # JSON has no NaN or infinity, so they become null.
        return encoder.encode(json.loads(json.dumps(dict(event)), parse_constant=lambda _: None)).encode()


def connect_socket(connection: socket.socket, path: str) -> None:
    """Reaches a path that is too long for a socket address through a descriptor of its directory."""
    with contextlib.ExitStack() as stack:
        if len(os.fsencode(path)) > MAX_ADDRESS_BYTES:
            directory = os.open(os.path.dirname(path), os.O_PATH)
            stack.callback(os.close, directory)
            path = f"/proc/self/fd/{directory}/{os.path.basename(path)}"
        connection.connect(path)


class RunFile:
    """The file SOCKET.sources/NAME, through which each run names its predecessor."""

    def __init__(self, socket_path: str, name: str | None) -> None:
        self._directory = Path(os.path.realpath(socket_path) + ".sources")
        self._requested_name = name
        self._path: Path | None = None
        self._descriptor: int | None = None

    def record_run(self, run: str) -> tuple[str, str]:
        """Returns the previous run and the source. Raises OSError or ValueError."""
        paths = [self._directory / self._requested_name] if self._requested_name else self._list_paths()
        # A second daemon proceeds without the lock, so that it breaks the chain.
        if not any(self._open_file(path) for path in paths):
            self._open_file(paths[0])
        assert self._descriptor is not None
        previous, source = os.pread(self._descriptor, 128, 0).decode().split()
        os.pwrite(self._descriptor, run.encode(), 0)
        os.fsync(self._descriptor)
        return previous, source

    def has_run(self, run: str) -> bool:
        if self._path is None or self._descriptor is None:
            return False
        try:
            is_same_file = os.path.samestat(self._path.stat(), os.fstat(self._descriptor))
            return is_same_file and os.pread(self._descriptor, len(run), 0) == run.encode()
        except OSError:
            return False

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _list_paths(self) -> list[Path]:
        paths = [path for path in self._directory.iterdir() if re.fullmatch("[a-z0-9-]+", path.name)]
        if not paths:
            raise ValueError(f"{self._directory} has no run file: declare the source in the relay's configuration")
        return sorted(paths, key=lambda path: (path != self._path, path))

    def _open_file(self, path: Path) -> bool:
        """Returns whether it has locked the file too."""
        self.close()
        self._path = path
        self._descriptor = os.open(path, os.O_RDWR)
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            return False
        return True


class LogOutput:
    """Appends a stream to a log, or writes it to a pipe."""

    def __init__(self, path: str) -> None:
        self.must_reopen = True
        self._path = path
        self._descriptor: int | None = None
        self._expected_size = 0
        self._has_failed = False

    def is_intact(self) -> bool:
        """Returns False once after a failed write, a truncation, or a write by another program."""
        # A rotated file may be shredded by now.
        if self.must_reopen or self._is_replaced():
            self._reopen_file()
        status = None if self._descriptor is None else os.fstat(self._descriptor)
        if status and not stat.S_ISREG(status.st_mode):
            return True
        size = status.st_size if status else 0
        is_intact = size == self._expected_size
        self._expected_size = size
        return is_intact

    def write_block(self, block: bytes) -> None:
        if self.must_reopen or self._is_replaced():
            self._reopen_file()
        try:
            if self._descriptor is None:
                raise OSError("it is not open")
            # A signal can interrupt a write to a pipe.
            unwritten = memoryview(block)
            while unwritten:
                unwritten = unwritten[os.write(self._descriptor, unwritten):]
        except OSError as error:
            self._has_failed = True
            log_once(f"cannot write the log: {error}")
        self._expected_size += len(block)

    def finish_stream(self, last_heartbeat: Mapping[str, Any], timeout_seconds: float) -> bool:
        self.close_descriptor()
        return not self._has_failed

    def close_descriptor(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _is_replaced(self) -> bool:
        """Returns whether a rotation has created a new log. It may shred the old one before reopen_log is called."""
        try:
            status = None if self._descriptor is None else os.fstat(self._descriptor)
            return bool(status and stat.S_ISREG(status.st_mode) and not os.path.samestat(status, os.stat(self._path)))
        except OSError:
            return False

    def _reopen_file(self) -> None:
        """After a failure it goes on in the rotated file, which the follower reads until the new one has data."""
        self.must_reopen = False
        try:
            descriptor = os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o640)
        except OSError as error:
            self.must_reopen = True
            log_once(f"cannot open the log: {error}")
            return
        # The same file may have been truncated, which is_intact must notice.
        if self._descriptor is None or not os.path.sameopenfile(self._descriptor, descriptor):
            self._expected_size = os.fstat(descriptor).st_size
        self.close_descriptor()
        self._descriptor = descriptor


class SocketOutput:
    """Sends a stream to the relay from two threads, and resends what the relay has not received."""

    def __init__(self, socket_path: str) -> None:
        self._socket_path = socket_path
        self._connection: socket.socket | None = None
        # The condition guards the following attributes. A block has its monotonic time and its bytes.
        self._changed = threading.Condition()
        self._unsent: collections.deque[tuple[float, bytes]] = collections.deque()
        self._unreceived: collections.deque[tuple[float, bytes]] = collections.deque()
        self._is_connected = False
        self._is_ended = False
        self._is_stopped = False
        self._has_discarded = False
        self._ack: dict[str, Any] = {"run": "", "sequence": 0, "counted": False}
        self._reported_problem = ""
        threading.Thread(target=self._run_connections, daemon=True).start()

    def is_intact(self) -> bool:
        return True

    def write_block(self, block: bytes) -> None:
        with self._changed:
            now = time.monotonic()
            # Empty frames expire like others, or only idle relays would survive a long outage.
            size = len(block) + sum(len(data) for _, data in self._unsent)
            while self._unsent and (size > BUFFER_BYTES or now - self._unsent[0][0] > RETENTION_SECONDS):
                size -= len(self._unsent.popleft()[1])
                self._has_discarded = True
            self._unsent.append((now, block))
            self._changed.notify_all()

    def finish_stream(self, last_heartbeat: Mapping[str, Any], timeout_seconds: float) -> bool:
        """Returns whether the relay has received every frame, and has counted the last one."""
        def is_acknowledged() -> bool:
            return all(self._ack[key] == last_heartbeat[key] for key in ("run", "sequence"))

        with self._changed:
            self._is_ended = True
            self._changed.notify_all()
            self._changed.wait_for(lambda: is_acknowledged() or self._is_stopped, timeout_seconds)
            self._is_stopped = True
        self._shut_down_connection()
        return is_acknowledged() and bool(self._ack["counted"]) and not self._has_discarded

    def close_descriptor(self) -> None:
        if self._connection and self._connection.fileno() >= 0:
            os.close(self._connection.detach())

    def _shut_down_connection(self) -> None:
        with self._changed, contextlib.suppress(OSError):
            self._is_connected = False
            self._changed.notify_all()
            if self._connection:
                self._connection.shutdown(socket.SHUT_RDWR)

    def _run_connections(self) -> None:
        while not self._is_stopped:
            try:
                with socket.socket(socket.AF_UNIX) as self._connection:
                    connect_socket(self._connection, self._socket_path)
                    self._serve_connection(self._connection)
            except (OSError, ValueError) as error:
                if self._is_stopped:
                    return
                self._report_problem(f"cannot connect to the relay: {error}")
            with self._changed:
                self._unsent.extendleft(reversed(self._unreceived))
                self._unreceived.clear()
            time.sleep(RECONNECT_SECONDS)

    def _serve_connection(self, connection: socket.socket) -> None:
        self._is_connected = True
        writer = threading.Thread(target=self._write_blocks, args=(connection,), daemon=True)
        writer.start()
        try:
            incomplete_line = b""
            while data := connection.recv(1 << 16):
                *lines, incomplete_line = (incomplete_line + data).split(b"\n")
                for line in lines:
                    self._handle_reply(*json.loads(line))
        finally:
            self._shut_down_connection()
            writer.join()

    def _write_blocks(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError):  # The other thread notices a broken connection.
            connection.sendall(b'["hello",{"version":2,"warnings":true,"stop_timeout_ms":1000}]\n')
            while block := self._take_block():
                connection.sendall(block)
            connection.shutdown(socket.SHUT_WR)

    def _take_block(self) -> bytes:
        """Returns no bytes at the end of the stream or of the connection."""
        with self._changed:
            self._changed.wait_for(lambda: self._unsent or self._is_ended or not self._is_connected)
            if not self._unsent or not self._is_connected:
                return b""
            self._unreceived.append(self._unsent.popleft())
            return self._unreceived[-1][1]

    def _handle_reply(self, name: str, argument: Any) -> None:
        if name == "received":
            self._drop_received(argument)
        elif name == "ack":
            if argument["counted"] and argument.get("revoked") and not self._ack.get("revoked"):
                self._report_problem(f"the relay has lost an earlier round: {argument['reason']}")
            problem = "" if argument["counted"] else f"the relay does not count events: {argument['reason']}"
            self._report_problem(problem)
            with self._changed:
                self._ack = argument
                self._changed.notify_all()
        elif name == "error":
            # The offset of a syntax error depends on the lengths of the event's values.
            log_once(f"the relay rejected an event: {argument['cause'].partition(' at byte ')[0]}")
        elif name == "warning":
            log_once(f"an event does not match the measurement: {argument['cause']}")
        elif name == "refused":
            self._report_problem(f"cannot connect to the relay: {argument['cause']}")
            with self._changed:
                self._is_stopped = self._is_stopped or not argument["retry"]
                self._changed.notify_all()
            raise ConnectionRefusedError(argument["cause"])

    def _drop_received(self, byte_count: int) -> None:
        with self._changed:
            while byte_count > 0:
                created_at, block = self._unreceived.popleft()
                if byte_count < len(block):
                    self._unreceived.appendleft((created_at, block[byte_count:]))
                byte_count -= len(block)

    def _report_problem(self, problem: str) -> None:
        if problem != self._reported_problem:
            self._reported_problem = problem
            logger.log(logging.WARNING if problem else logging.INFO, "kalcount: %s", problem or "events count")


class Source:
    """One run of a daemon, which must pass on every event from here to close. Any thread may call the methods.

    It belongs to one process. A daemon that forks into the background creates it afterwards, or forks within
    hand_over. In any other child, an event raises RuntimeError and costs the current round.
    """

    def __init__(
        self,
        socket_path: str,
        source: str | None = None,
        event_types: Sequence[str] | None = None,
        log_path: str | None = None,
    ) -> None:
        self._socket_path = str(Path(socket_path).absolute())
        self._log_path = log_path and os.path.abspath(log_path)
        self._event_types = event_types
        self._run_file = RunFile(socket_path, source)
        self._closed = threading.Event()
        # The lock guards the following attributes.
        self._lock = threading.RLock()
        self._output: LogOutput | SocketOutput | None = None
        self._heartbeat: dict[str, Any] = {}
        self._lines: list[bytes] = []
        self._is_frame_lost = False
        self._is_writing = False
        self._has_loss = False
        self._revoked_second: int | None = None
        # The Unix second of the open frame. It is None if there is none, as after close or in a forked child.
        self._second: int | None = None
        with self._lock:
            self._start_process()
        open_sources.add(self)

    def __enter__(self) -> "Source":
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        """Takes any exception but SystemExit and KeyboardInterrupt for a crash."""
        if isinstance(error, Exception):
            self.abort()
        else:
            self.close()

    def send_event(self, event: Mapping[str, object]) -> int:
        """Returns the Unix second that decides the event's round."""
        try:
            line = encode_event(event)
        except BaseException:
            self.report_loss()
            raise
        return self._append_line(line)

    def send_line(self, line: bytes) -> int:
        """Sends an event that is already JSON. Whatever line holds, it is one event line in the stream."""
        return self._append_line(line.replace(b"\n", b"\t"))

    def report_loss(self) -> None:
        """Declares that the daemon has just lost an event, which costs the current round."""
        with self._lock:
            if not self._closed.is_set():
                self._write_due_heartbeat()
                self._is_frame_lost = True

    def reopen_log(self) -> None:
        """Continues in the file that now has log_path. A signal handler may call it."""
        if isinstance(self._output, LogOutput):
            self._output.must_reopen = True

    def close(self, timeout_seconds: float = 60) -> bool:
        """Ends the run. Returns True if no event was lost, and the log has the last frame or the relay counts it.

        In a signal handler that has interrupted another method, it returns False, and the run ends after that method.
        """
        if getattr(self._lock, "_is_owned")():
            threading.Thread(target=self.close, args=(timeout_seconds,), daemon=False).start()
            return False
        with self._lock:
            if self._output and not self._write_heartbeat(is_last=True):
                self._write_heartbeat(is_last=True)
            output = self._stop_run()
        return output is not None and output.finish_stream(self._heartbeat, timeout_seconds) and not self._has_loss

    def abort(self) -> None:
        """Ends the run like a crash, which costs the current round."""
        with self._lock:
            output = self._stop_run()
        if output:
            output.finish_stream(self._heartbeat, 0)

    @contextlib.contextmanager
    def hand_over(self, timeout_seconds: float = 60) -> Iterator[None]:
        """Encloses a daemonizing fork, without events. The one process that reaches the block's end continues."""
        self.close(timeout_seconds)
        yield
        with self._lock:
            self._closed = threading.Event()
            self._start_process()

    def _append_line(self, line: bytes) -> int:
        with self._lock:
            if int(time.time()) != self._second:
                self._write_due_heartbeat()
            self._lines.append(b" " + line if line[:1] == b"[" else line)
            return self._second or 0

    def _start_process(self) -> None:
        self._output = LogOutput(self._log_path) if self._log_path else SocketOutput(self._socket_path)
        self._start_run(is_after_loss=False)
        threading.Thread(target=self._run_timer, args=(self._closed,), daemon=True).start()

    def _leave_parent_run(self) -> None:
        """Runs in a forked child, whose frames would otherwise pass for repeats of its parent's."""
        self._lock = threading.RLock()
        self._is_writing = False
        self._closed = threading.Event()
        if output := self._stop_run():
            output.close_descriptor()

    def _stop_run(self) -> LogOutput | SocketOutput | None:
        output = self._output
        self._output = None
        self._second = None
        self._lines = []
        self._closed.set()
        self._run_file.close()
        return output

    def _run_timer(self, closed: threading.Event) -> None:
        while not closed.wait(1 - time.time() % 1):
            with self._lock:
                if not closed.is_set():
                    self._write_due_heartbeat()

    def _write_due_heartbeat(self) -> None:
        second = int(time.time())
        if self._closed.is_set():
            # No run counts this event. An unknown run in the run file breaks the source's chain.
            if second != self._revoked_second:
                self._revoked_second = second
                with contextlib.suppress(OSError, ValueError), contextlib.closing(self._run_file):
                    self._run_file.record_run(secrets.token_hex(8))
            raise RuntimeError("the source is closed, or belongs to the parent process: fork within hand_over")
        # A signal handler or a finalizer can send an event during a heartbeat.
        if second != self._second and not self._is_writing:
            try:
                self._is_writing = True
                self._write_heartbeat(is_last=False)
            finally:
                self._is_writing = False

    def _start_run(self, is_after_loss: bool) -> None:
        run = secrets.token_hex(8)
        self._heartbeat = {"source": "", "run": run, "previous": "", "sequence": 0, "boot": ""}
        try:
            previous, source = self._run_file.record_run(run)
            boot = BOOT_ID_PATH.read_text().strip()
            self._heartbeat.update(source=source, previous="" if is_after_loss else previous, boot=boot)
        except (OSError, ValueError) as error:
            # The daemon carries traffic regardless, and the empty source tells the relay so.
            log_once(f"the relay cannot count this source until it can start a run: {error}")
        if self._event_types is not None:
            self._heartbeat["event_types"] = list(self._event_types)
        self._lines = []
        self._is_frame_lost = False
        self._read_clocks()
        self._write_frame(separator=b"\n")

    def _write_heartbeat(self, is_last: bool) -> bool:
        """Returns False if it has started a new run instead."""
        assert self._output
        self._read_clocks()
        if not self._heartbeat["source"] or not self._run_file.has_run(self._heartbeat["run"]):
            self._has_loss = self._has_loss or bool(self._lines)
            self._start_run(is_after_loss=True)
            return False
        is_frame_lost = not self._output.is_intact() or self._is_frame_lost
        self._has_loss = self._has_loss or is_frame_lost
        self._heartbeat["sequence"] += 2 if is_frame_lost else 1
        self._is_frame_lost = False
        self._heartbeat["last"] = is_last
        self._write_frame(separator=b"")
        return True

    def _read_clocks(self) -> None:
        self._heartbeat["time_ms"] = int(time.time() * 1000)
        self._heartbeat["uptime_ms"] = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) // 1_000_000

    def _write_frame(self, separator: bytes) -> None:
        assert self._output
        # In this order, a KeyboardInterrupt can lose the frame, which the relay notices, but cannot repeat its events.
        lines, self._lines = self._lines, []
        frame = b"\n".join([*lines, b'["heartbeat",%s,' % encode_event(self._heartbeat)])
        self._output.write_block(b"%s%s%d]\n" % (separator, frame, zlib.crc32(frame)))
        self._second = self._heartbeat["time_ms"] // 1000


open_sources: weakref.WeakSet[Source] = weakref.WeakSet()


def leave_parent_runs() -> None:
    for source in open_sources:
        source._leave_parent_run()


os.register_at_fork(after_in_child=leave_parent_runs)
