"""A kalcount event source with reconnect and resend. See docs/event-protocol.md.

As a program, it sends the JSON objects on standard input, one a line:

    python3 kalcount_source.py relay-0/events.sock < events.jsonl

Unlike the Go client, it sends even a large tick only once it is closed, waits out a
backward clock step of any size, and cannot zero the events that it releases.
"""

import argparse
import asyncio
import contextlib
import json
import logging
import secrets
import sys
import time
from collections.abc import Mapping

RECONNECT_SECONDS = 0.25
RETENTION_SECONDS = 900
BUFFER_BYTES = 64 << 20
MAX_LOGGED_COUNT = 32

logger = logging.getLogger("kalcount_source")


def encode_line(value: object) -> bytes:
    """Encode value as one line of JSON."""
    return json.dumps(value, separators=(",", ":")).encode() + b"\n"


class Source:
    """An event source. Create and use it in one running event loop."""

    def __init__(self, socket_path: str) -> None:
        self._socket_path = socket_path
        self._source_id = secrets.token_hex(16)
        self._start = int(time.time())
        self._open = self._start  # The tick of new events; earlier ticks are closed.
        self._released = self._start - 1  # The last acknowledged or discarded tick.
        self._ticks: dict[int, bytearray] = {}  # Ticks with events, ascending.
        self._acknowledged_at = time.monotonic()  # Keeps a forward clock step from expiring ticks.
        self._buffered_bytes = 0
        self._all_counted = True
        self._is_in_outage = False
        self._logged: set[str] = set()
        self._closing = asyncio.Event()
        self._task = asyncio.create_task(self._run_connections())

    def send_event(self, event: Mapping[str, object]) -> int:
        """Record event without waiting, and return the tick that it is filed under."""
        if self._closing.is_set() or self._task.done():
            raise RuntimeError("the source is closed or the relay has refused it")
        line = encode_line(dict(event))
        self._advance_clock()
        if self._open > self._released:  # Otherwise the open tick was discarded.
            self._ticks.setdefault(self._open, bytearray()).extend(line)
            self._buffered_bytes += len(line)
        return self._open

    async def close(self, timeout_seconds: float = 60) -> bool:
        """Say goodbye, and return whether the relay counted every event."""
        self._closing.set()
        try:
            await asyncio.wait_for(self._task, timeout_seconds)
        except asyncio.TimeoutError:
            self._report_loss(f"no bye within {timeout_seconds} seconds")
        return self._all_counted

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
        if not self._closing.is_set():
            self._open = max(self._open, int(time.time()))
        # An empty tick expires too, or the relay's inclusion after a long outage would show that it had no event.
        if time.monotonic() - self._acknowledged_at >= RETENTION_SECONDS:
            self._discard_ticks(min(int(time.time()) - RETENTION_SECONDS, self._open))
        while self._buffered_bytes > BUFFER_BYTES:
            self._discard_ticks(next(iter(self._ticks)))

    def _discard_ticks(self, last: int) -> None:
        if last > self._released:
            self._release_ticks(last)
            self._report_loss("a tick was discarded from the buffer")

    def _release_ticks(self, last: int) -> None:
        for tick in [tick for tick in self._ticks if tick <= last]:
            self._buffered_bytes -= len(self._ticks.pop(tick))
        self._released = max(self._released, last)

    async def _run_connections(self) -> None:
        while True:
            self._advance_clock()
            try:
                if await self._run_connection():
                    return
            except OSError as error:
                self._report_outage(str(error))
            await asyncio.sleep(RECONNECT_SECONDS)

    async def _run_connection(self) -> bool:
        """Serve one connection, and return whether the source has finished."""
        reader, writer = await asyncio.open_unix_connection(self._socket_path)
        hello = {
            "version": 1,
            "source": self._source_id,
            "start": self._start,
            "acknowledged": self._released,
            "warnings": True,
        }
        writer.write(encode_line(["hello", hello]))
        writing: asyncio.Task[None] | None = None
        try:
            while (line := await reader.readline()).endswith(b"\n"):
                name, body = json.loads(line)
                if name == "welcome":
                    self._is_in_outage = False
                    if not self._closing.is_set():
                        self._open = max(self._open, body["next"])
                    writing = asyncio.create_task(self._write_ticks(writer))
                elif name == "error":
                    cause = body["cause"].partition(" at byte ")[0]
                    self._report_loss(f"line rejected: {cause}")
                elif name == "warning":
                    self._log_once(logging.WARNING, body["cause"])
                elif name in ("ack", "bye"):
                    if not body["counted"]:
                        self._report_loss(body["reason"])
                    self._acknowledged_at = time.monotonic()
                    self._release_ticks(body.get("tick", self._open))
                    if name == "bye":
                        return True
                elif name == "refused" and body["retry"]:
                    self._report_outage(body["cause"])
                elif name == "refused":
                    self._report_loss(f"source refused: {body['cause']}")
                    return True
            return False
        except OSError:
            if not writing:
                raise
            return False  # The next connection attempt has the cause of an outage, if there is one.
        finally:
            if writing:
                writing.cancel()
            writer.transport.abort()

    async def _write_ticks(self, writer: asyncio.StreamWriter) -> None:
        """Write each unacknowledged tick once it is closed, and finally a goodbye."""
        tick = 0
        while not writer.is_closing():
            self._advance_clock()
            tick = max(tick, self._released + 1)  # The relay sees a discard as a gap.
            lines = encode_line(["tick", tick]) + self._ticks.get(tick, b"")
            if tick < self._open:
                following = next((t for t in self._ticks if t > tick), self._open)
                writer.write(lines + encode_line(["end", following - 1]))
                tick = following
                with contextlib.suppress(OSError):  # The reader reconnects.
                    await writer.drain()
            elif self._closing.is_set():
                writer.write(lines + encode_line(["goodbye"]))
                return
            else:
                with contextlib.suppress(asyncio.TimeoutError):
                    await asyncio.wait_for(self._closing.wait(), 1 - time.time() % 1)


async def send_standard_input(socket_path: str) -> bool:
    """Send every line of standard input, and return whether all were counted."""
    source = Source(socket_path)
    all_valid = True
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        try:
            if text := line.decode("utf-8-sig").strip():
                event = json.loads(text)
                if not isinstance(event, dict):
                    raise TypeError("not a JSON object")
                source.send_event(event)
        except (TypeError, ValueError) as error:
            # A line number, or an entry for each invalid line, would put a live event count in the log.
            if all_valid:
                logger.error("stdin: first invalid line: %s", error)
            all_valid = False
    return await source.close() and all_valid


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Send JSON Lines events to a relay.")
    parser.add_argument("socket_path", help="path of the relay's event socket")
    arguments = parser.parse_args()
    sys.exit(0 if asyncio.run(send_standard_input(arguments.socket_path)) else 1)
