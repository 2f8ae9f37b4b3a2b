"""A kalcount event source with reconnect and resend. See docs/event-protocol.md.

As a program, it sends the JSON objects on standard input, one a line:

    python3 kalcount_source.py relay-0/events.sock < events.jsonl

The program is a batch source, which covers no time. A daemon uses the class Source.

Unlike the Go client, it sends even a large tick only once it is closed, and cannot
zero the events that it releases.
"""

import argparse
import asyncio
import codecs
import contextlib
import fcntl
import json
import logging
import math
import mmap
import os
import re
import secrets
import signal
import socket
import stat
import sys
import threading
import time
from collections.abc import Mapping

RECONNECT_SECONDS = 0.25
SYNC_TIMEOUT_SECONDS = 2
RETENTION_SECONDS = 900
BUFFER_BYTES = 64 << 20
READ_BYTES = 256 << 10
MAX_LOGGED_COUNT = 32
MIN_STEP_SECONDS = 1
MAX_READ_SECONDS = 0.1
MAX_SIGNAL_DELAY_SECONDS = 0.2
# A brace that may begin an event: any that is not closed before a quote or the next one, unlike that of "{main}".
EVENT_START_PATTERN = re.compile(rb'\{[^{}"]*([{"]|$)')

logger = logging.getLogger("kalcount_source")


def encode_line(value: object) -> bytes:
    """Encode value as one line of JSON, in which a non-finite float is null."""
    try:
        text = json.dumps(value, separators=(",", ":"), ensure_ascii=False, allow_nan=False)
    except ValueError:
        return encode_line(json.loads(json.dumps(value), parse_constant=lambda _: None))
    return text.encode(errors="backslashreplace") + b"\n"


def find_run_directory(socket_path: str) -> str:
    """Return the directory beside the socket that socket_path leads to."""
    return os.path.realpath(socket_path) + ".sources"


def sync_directory(path: str) -> None:
    """Make the entries of the directory at path durable."""
    directory = os.open(path, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


def create_empty_file(path: str) -> threading.Thread | None:
    """Create a file of the run directory, if that is possible, and return the thread that makes it durable."""

    def sync_entry() -> None:
        with contextlib.suppress(OSError):
            sync_directory(os.path.dirname(path))

    try:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600))
        (thread := threading.Thread(target=sync_entry)).start()
    except OSError:
        return None
    except RuntimeError:  # The process cannot start a thread.
        sync_entry()
        return None
    return thread


class BatchRecord:
    """The file that keeps a relay in batch mode from reporting without a batch. It is locked until the exit."""

    def __init__(self, socket_path: str) -> None:
        self._directory = find_run_directory(socket_path)
        self._start_ms = int(time.time() * 1000)
        self._path = ""

    def save_state(self, end_ms: int, source_id: str) -> None:
        """Record when the batch has ended, or 0, and the source's ID, or "" if the batch has failed."""
        with contextlib.suppress(OSError):
            if not self._path:  # The relay does not test the lock under this name.
                path = f"{self._directory}/batch-{secrets.token_hex(16)}-{self._start_ms}"
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
                self._path = path
                os.fchmod(descriptor, 0o644)
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            path = f"{self._directory}/batch-run-{self._start_ms}-{end_ms}-{source_id or secrets.token_hex(16)}"
            if path != self._path:
                os.rename(self._path, path)
                self._path = path
                sync_directory(self._directory)

    def remove_file(self) -> None:
        """Durably remove the record."""
        with contextlib.suppress(OSError):
            os.remove(self._path)
            sync_directory(self._directory)


def is_torn_line(line: bytes) -> bool:
    """Return whether a last line without a newline is the start of an event."""
    text = line.removeprefix(codecs.BOM_UTF8).strip()
    try:
        json.loads(text)
    except (ValueError, RecursionError) as error:
        if isinstance(error, json.JSONDecodeError) and text.startswith(b"{") and text.endswith(b"}"):
            return error.pos >= len(error.doc) or error.msg.startswith("Unterminated string")
        return text.startswith(b"{") and bool(EVENT_START_PATTERN.search(text))
    return False


def read_clock_origin() -> float:
    """Return the wall clock minus the monotonic clock, which only a step changes."""
    while True:  # A stall between the two readings would look like a step.
        uptime, now = time.monotonic(), time.time()
        if time.monotonic() - uptime <= MAX_READ_SECONDS:
            return now - uptime


class Stream:
    """The ticks of one source ID, which ends at a clock step."""

    def __init__(self) -> None:
        self.source_id = secrets.token_hex(16)
        self.clock_origin = read_clock_origin()
        self.started_at = self.compute_time()
        self.start = int(self.started_at)
        self.open = self.start  # The tick of new events; earlier ticks are closed.
        self.released = self.start - 1  # The last acknowledged or discarded tick.
        self.ticks: dict[int, bytearray] = {}  # Ticks with events, ascending.
        self.is_finished = False  # A goodbye follows the open tick.
        self.step_seconds = 0.0  # The total size of the steps that have ended this stream and later ones.
        self.stepped_at = 0.0  # The latest time that the clock showed before or after one of them.
        self.closed_at = 0.0
        self.is_delivered = False  # The goodbye has been written to the current connection.
        self.undecided_reason = ""  # Of a batch's bye whose round can still count. Later connections ask again.
        self.connection: socket.socket | None = None  # It has sent the hello, and no task serves it yet.

    def compute_time(self) -> float:
        """Return the current time, had the clock not stepped since the stream began."""
        return self.clock_origin + time.monotonic()

    def get_step_fields(self) -> dict[str, int]:
        """Return the fields with which hello and goodbye report the clock steps."""
        return {"step_ms": int(self.step_seconds * 1000), "stepped_at_ms": int(self.stepped_at * 1000)}


class Source:
    """An event source. Create and use it in one running event loop.

    It covers the time until close, so it must get every event of that time, unless is_batch is set.
    """

    def __init__(self, socket_path: str, is_batch: bool = False) -> None:
        self._socket_path = socket_path
        self._is_batch = is_batch
        self._streams: list[Stream] = []  # Each has a connection of its own, and only the last records events.
        self._tasks: set[asyncio.Task[None]] = set()
        self._sync_thread: threading.Thread | None = None
        self._buffered_bytes = 0
        self._loop = asyncio.get_running_loop()
        self._process_id, self._thread_id = os.getpid(), threading.get_ident()
        self._refusal_flag = mmap.mmap(-1, 1)  # Set for a refused event. Forked processes share this byte.
        self._first_event_tick = math.inf
        self._all_counted = True
        self._is_in_outage = False
        self._logged: set[str] = set()
        self._closing = asyncio.Event()
        self.source_id = ""  # The ID that records new events.
        self.has_bye = False  # The relay has answered every goodbye.
        self._start_stream()

    def send_event(self, event: Mapping[str, object]) -> int:
        """Record event without waiting, and return the tick that it is filed under."""
        try:
            line = encode_line(dict(event))
        except Exception:
            self._refusal_flag[0] = 1
            raise
        return self.send_line(line)

    def send_line(self, text: bytes) -> int:
        """Record text like send_event, as exactly one event line. The relay validates it."""
        if self._closing.is_set() or not self._streams:
            raise RuntimeError("the source is closed or the relay has refused it")
        if not self._is_owner_thread():
            self._refusal_flag[0] = 1
            raise RuntimeError("the source belongs to another process or thread")
        line = text.removesuffix(b"\n").replace(b"\n", b"\t") + b"\n"
        if line.startswith(b"["):  # It would be a control line.
            line = b" " + line
        self._advance_clock()
        stream = self._streams[-1]
        self._first_event_tick = min(self._first_event_tick, stream.open)
        if stream.open > stream.released:  # Otherwise the open tick was discarded.
            stream.ticks.setdefault(stream.open, bytearray()).extend(line)
            self._buffered_bytes += len(line)
        return stream.open

    def discard_open_tick(self) -> None:
        """Declare a loss, so that the relay does not report the round, unless no event has been recorded."""
        self._advance_clock()
        if self._streams and self._first_event_tick < math.inf:
            self._discard_ticks(self._streams[-1], self._streams[-1].open)

    async def wait_for_space(self) -> None:
        """Wait until half of the buffer is free. A batch job calls it, because a full buffer discards a tick."""
        while self._streams and not self._closing.is_set() and self._buffered_bytes > BUFFER_BYTES // 2:
            await asyncio.sleep(RECONNECT_SECONDS)

    async def close(self, timeout_seconds: float = 60) -> bool:
        """Say goodbye, and return whether the relay counted every event."""
        if self._streams:
            self._advance_clock()
            self._streams[-1].is_finished = True
            self._streams[-1].closed_at = time.time()
        self._closing.set()
        try:
            await asyncio.wait_for(asyncio.gather(*self._tasks), timeout_seconds)
        except asyncio.TimeoutError:
            if reason := next((stream.undecided_reason for stream in self._streams if stream.undecided_reason), ""):
                self._all_counted = False
                self._log_once(logging.ERROR, f"events may still count after {timeout_seconds} seconds: {reason}")
            else:
                self._report_loss(f"no bye within {timeout_seconds} seconds")
        else:
            if self._streams:
                self._report_loss("the connection's task was cancelled or has failed before the bye")
        return self._all_counted

    def _is_owner_thread(self) -> bool:
        """Return whether this thread runs the event loop or, while that is stopped, has created the source."""
        if os.getpid() != self._process_id:
            return False
        with contextlib.suppress(RuntimeError):
            if asyncio.get_running_loop() is self._loop:
                return True
        return threading.get_ident() == self._thread_id and not self._loop.is_running()

    def _start_stream(self) -> None:
        self._streams.append(stream := Stream())
        self.source_id = stream.source_id
        # The task starts only at the caller's next await, and the relay must learn of a crash before that.
        if len(self._streams) == 1:
            with contextlib.suppress(OSError):  # The task tries again, and logs the cause.
                stream.connection = self._open_connection(stream)
        # The relay may never accept the connection. The file alone would stand for a disconnected source.
        self._save_run_file(stream)
        if self._sync_thread and len(self._streams) == 1:  # A later wait would delay a connection attempt.
            self._sync_thread.join(SYNC_TIMEOUT_SECONDS)
        task = asyncio.create_task(self._run_connections(stream))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _report_loss(self, cause: str) -> None:
        self._all_counted = False
        self._log_once(logging.ERROR, f"events were not counted: {cause}")

    def _report_outage(self, cause: str) -> None:
        if not self._is_in_outage:
            logger.warning("cannot connect to the relay: %s", cause)
        self._is_in_outage = True

    def _log_once(self, level: int, message: str) -> None:
        """Log each message once: an entry per event would be an unmasked count."""
        if message not in self._logged and len(self._logged) < MAX_LOGGED_COUNT:
            self._logged.add(message)
            logger.log(level, message)

    def _advance_clock(self) -> None:
        """Close the ticks that have passed, in a stall too. Time that a step skips becomes a gap."""
        if self._streams and not (stream := self._streams[-1]).is_finished:
            now = time.time()
            step_seconds = abs(read_clock_origin() - stream.clock_origin)
            if step_seconds < MIN_STEP_SECONDS:
                stream.open = max(stream.open, int(now))
            else:
                stream.closed_at = stream.compute_time()
                stream.open = max(stream.open, int(stream.closed_at))
                stream.is_finished = True
                for ended in self._streams:
                    ended.step_seconds += step_seconds
                    ended.stepped_at = max(ended.stepped_at, time.time(), stream.closed_at)
                self._start_stream()
        if self._refusal_flag[0]:  # The caller may ignore the exception. The event's tick has not been written yet.
            self._refusal_flag[0] = 0
            self._report_loss("an event could not be encoded, or came from another process or thread")
            for stream in self._streams:
                self._release_ticks(stream, stream.open)
        for stream in self._streams:
            # An empty tick expires too, or the relay's inclusion after a long outage would show that it had no event.
            self._discard_ticks(stream, min(int(stream.compute_time()) - RETENTION_SECONDS, stream.open))
            while self._buffered_bytes > BUFFER_BYTES and stream.ticks:
                self._discard_ticks(stream, next(iter(stream.ticks)))

    def _discard_ticks(self, stream: Stream, last: int) -> None:
        if last > stream.released:
            self._release_ticks(stream, last)
            self._report_loss("a tick was discarded from the buffer")

    def _release_ticks(self, stream: Stream, last: int) -> None:
        for tick in [tick for tick in stream.ticks if tick <= last]:
            self._buffered_bytes -= len(stream.ticks.pop(tick))
        stream.released = max(stream.released, last)

    async def _run_connections(self, stream: Stream) -> None:
        while stream in self._streams:
            self._advance_clock()
            try:
                # The relay may withhold an earlier stream's bye until this one has connected.
                if all(earlier.is_delivered for earlier in self._streams[: self._streams.index(stream)]):
                    if await self._run_connection(stream):
                        return
            except OSError as error:
                self._report_outage(str(error))
            self._save_run_file(stream)
            await asyncio.sleep(RECONNECT_SECONDS)

    def _format_run_path(self, stream: Stream) -> str:
        return f"{find_run_directory(self._socket_path)}/run-{int(stream.started_at * 1000)}-false-{stream.source_id}"

    def _save_run_file(self, stream: Stream) -> None:
        """Tell a relay that may not know stream to wait for it. Otherwise a crash would pass for downtime."""
        if not self._is_batch:
            # The file exists, unless a relay has read and removed it.
            self._sync_thread = create_empty_file(self._format_run_path(stream))

    async def _maintain_run_file(self, stream: Stream) -> None:
        """Save the run file until cancelled. A connection without a welcome may be in the listen backlog."""
        while True:
            await asyncio.sleep(RECONNECT_SECONDS)
            self._save_run_file(stream)

    def _open_connection(self, stream: Stream) -> socket.socket:
        """Connect and send the hello of stream without blocking."""
        hello = {
            "version": 1,
            "source": stream.source_id,
            "start": stream.start,
            "start_ms": int(stream.started_at * 1000),
            "now_ms": int(time.time() * 1000),
            "acknowledged": stream.released,
            "warnings": True,
            "batch": self._is_batch,
            **stream.get_step_fields(),
        }
        if stream.undecided_reason:
            hello.update(acknowledged=stream.open - 1, received=stream.open)
        connection = socket.socket(socket.AF_UNIX)
        try:
            connection.setblocking(False)
            connection.connect(self._socket_path)
            connection.sendall(encode_line(["hello", hello]))
        except OSError:
            connection.close()
            raise
        return connection

    async def _run_connection(self, stream: Stream) -> bool:
        """Serve one connection, and return whether stream has ended and was removed."""
        connection, stream.connection = stream.connection or self._open_connection(stream), None
        reader, writer = await asyncio.open_unix_connection(sock=connection)
        writing: asyncio.Task[None] | None = None
        is_last_tick_counted = False
        run_file_task = asyncio.create_task(self._maintain_run_file(stream))
        try:
            while (line := await reader.readline()).endswith(b"\n"):
                name, body = json.loads(line)
                if name == "welcome":
                    self._is_in_outage = False
                    run_file_task.cancel()
                    with contextlib.suppress(OSError):
                        os.remove(self._format_run_path(stream))
                    # The rest of a lost tick is lost too. In the next tick, it could count in the next round.
                    if not stream.is_finished and not stream.open == stream.released == body["next"] - 1:
                        stream.open = max(stream.open, body["next"])
                    writing = asyncio.create_task(self._write_ticks(stream, writer))
                elif name == "error":
                    cause = body["cause"].partition(" at byte ")[0]
                    self._report_loss(f"line rejected: {cause}")
                elif name == "warning":
                    self._log_once(logging.WARNING, body["cause"])
                elif name in ("ack", "bye"):
                    if name == "ack":
                        is_last_tick_counted = body["counted"] and stream.is_finished and body["tick"] >= stream.open
                    elif self._is_batch and is_last_tick_counted and not body["counted"] and not body.get("revoked"):
                        stream.undecided_reason = body["reason"] or "the round needs a daemon"
                        return False
                    if not body["counted"] and (name == "bye" or body["tick"] >= self._first_event_tick):
                        self._report_loss(body["reason"])
                    self._release_ticks(stream, body.get("tick", stream.open))
                    if name == "bye":
                        self._streams = [other for other in self._streams if other is not stream]
                        self.has_bye = not self._streams
                        return True
                elif name == "refused" and body["retry"]:
                    self._report_outage(body["cause"])
                elif name == "refused":
                    self._report_loss(f"source refused: {body['cause']}")
                    self._streams.clear()
                    return True
            return False
        except OSError:
            if not writing:
                raise
            return False  # The next connection attempt has the cause of an outage, if there is one.
        finally:
            run_file_task.cancel()
            stream.is_delivered = bool(stream.undecided_reason)
            if writing:
                writing.cancel()
            writer.transport.abort()

    async def _write_ticks(self, stream: Stream, writer: asyncio.StreamWriter) -> None:
        """Write each unacknowledged tick once it is closed, and finally a goodbye."""
        if stream.undecided_reason:
            writer.write(encode_line(["goodbye"]))
            return
        tick = 0
        while not writer.is_closing():
            self._advance_clock()
            tick = max(tick, stream.released + 1)  # The relay sees a discard as a gap.
            lines = encode_line(["tick", tick]) + stream.ticks.get(tick, b"")
            if tick < stream.open:
                following = next((t for t in stream.ticks if t > tick), stream.open)
                writer.write(lines + encode_line(["end", following - 1]))
                tick = following
                with contextlib.suppress(OSError):  # The reader reconnects.
                    await writer.drain()
            elif stream.is_finished:
                if tick > stream.open:  # The relay takes a tick that has not begun for a clock error.
                    await asyncio.sleep(min(tick - time.time(), 1) + 0.01)
                goodbye = {"at_ms": int(stream.closed_at * 1000), **stream.get_step_fields()}
                writer.write(lines + encode_line(["goodbye", goodbye]))
                with contextlib.suppress(OSError):
                    await writer.drain()
                    stream.is_delivered = True
                return
            else:
                with contextlib.suppress(asyncio.TimeoutError):
                    await asyncio.wait_for(self._closing.wait(), 1 - time.time() % 1)


async def send_standard_input(socket_path: str) -> bool:
    """Send every line of standard input, and return whether all were counted. A signal ends it with a goodbye."""
    initial, record = os.fstat(sys.stdin.fileno()), BatchRecord(socket_path)
    is_recorded, is_file = not stat.S_ISCHR(initial.st_mode), stat.S_ISREG(initial.st_mode)
    source, loop = Source(socket_path, is_batch=True), asyncio.get_running_loop()
    if is_recorded:  # A device, such as a terminal, holds no batch.
        record.save_state(0, source.source_id)
    input_result: asyncio.Future[str] = loop.create_future()  # The cause of a failure, or "".

    def end_input(cause: str) -> None:
        if not input_result.done():
            input_result.set_result(cause)

    async def send_lines(lines: list[bytes]) -> None:
        await source.wait_for_space()
        for line in lines:
            if (text := line.removeprefix(codecs.BOM_UTF8).strip()) and not input_result.done():
                source.send_line(text)

    def read_input() -> None:
        cause, rest = "", b""
        try:
            while data := os.read(sys.stdin.fileno(), READ_BYTES):
                *lines, rest = (rest + data).split(b"\n")
                rest = rest[:READ_BYTES]  # The relay rejects a line of that length.
                asyncio.run_coroutine_threadsafe(send_lines(lines), loop).result()
            asyncio.run_coroutine_threadsafe(send_lines([rest]), loop).result()
            final = os.fstat(sys.stdin.fileno())
            if is_file and (final.st_size, final.st_mtime_ns) != (initial.st_size, initial.st_mtime_ns):
                cause = "the file has changed since this program started"
            elif is_recorded and not is_file and is_torn_line(rest):
                cause = "the input ends within an event, so its writer may have crashed"
            elif is_recorded and not is_file:
                time.sleep(MAX_SIGNAL_DELAY_SECONDS)  # A signal to a whole pipeline ends its writer too.
        except Exception as error:
            cause = repr(error)
        with contextlib.suppress(RuntimeError):  # After a signal, the loop may have ended.
            loop.call_soon_threadsafe(end_input, cause)

    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) != signal.SIG_IGN:
            loop.add_signal_handler(number, end_input, f"stopped by {number.name}")
    threading.Thread(target=read_input, daemon=True).start()  # A read from a pipe cannot be interrupted.
    while is_recorded and not input_result.done():
        record.save_state(0, source.source_id)  # A clock step changes the ID.
        await asyncio.wait([input_result], timeout=1)
    if failure := await input_result:
        if is_recorded:  # A relay in continuous mode ignores the record.
            source.discard_open_tick()
        logger.error("stdin: %s", failure)
    source_id, input_ended_at = "" if failure else source.source_id, time.time()
    if is_recorded:
        record.save_state(0, source_id)
    is_counted = await source.close()
    if source.has_bye and not failure:
        record.remove_file()
    elif is_recorded:
        end_ms = int(time.time() if failure else input_ended_at) * 1000  # A pipe takes events until it is closed.
        await asyncio.sleep(1 - time.time() % 1)  # The exact duration would show the event count.
        record.save_state(end_ms, source_id)
    return is_counted and not failure


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Send JSON Lines events to a relay.")
    parser.add_argument("socket_path", help="path of the relay's event socket")
    arguments = parser.parse_args()
    sys.exit(0 if asyncio.run(send_standard_input(arguments.socket_path)) else 1)
