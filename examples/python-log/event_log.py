"""An event log with numbered heartbeats, for `kalcount send --follow`. See docs/event-protocol.md.

As a program, it logs one event and exits:

    python3 event_log.py /run/kalvane/events.jsonl
"""

import contextlib
import json
import os
import sys
import threading
import time
from collections.abc import Mapping


def append_line(descriptor: int, value: Mapping[str, object]) -> None:
    """Write value as one line of JSON, in which a non-finite float is null, or raise OSError."""
    try:
        text = json.dumps(dict(value), allow_nan=False)
    except ValueError:
        text = json.dumps(json.loads(json.dumps(dict(value)), parse_constant=lambda _: None))
    line = text.encode() + b"\n"
    if os.write(descriptor, line) < len(line):
        raise OSError("short write to the event log")


class EventLog:
    """The only writer of a log. Its methods are safe for concurrent use, but not in a signal handler.

    Create it after a daemonizing fork, which its heartbeat thread does not survive.
    """

    def __init__(self, path: str) -> None:
        """Start a run, or raise OSError if the log does not accept its first heartbeat."""
        self._path = path
        self._lock = threading.Lock()
        self._descriptor = self._open_file()
        self._sequence = self._event_count = self._heartbeat_second = 0
        self._closing = threading.Event()
        try:
            self._write_heartbeat()
        except OSError:
            os.close(self._descriptor)
            raise
        self._thread = threading.Thread(target=self._run_heartbeats, daemon=True)
        self._thread.start()

    def write_event(self, event: Mapping[str, object]) -> None:
        """Append event. If that fails, the next heartbeat shows the loss. After close, raise RuntimeError."""
        with self._lock:
            if self._descriptor < 0:
                # An event outside a run shows the follower the loss.
                with contextlib.suppress(OSError), open(self._open_file(), "ab") as file:
                    append_line(file.fileno(), event)
                raise RuntimeError("the event log is closed")
            self._write_due_heartbeat()
            self._event_count += 1
            self._write_line(event)

    def reopen_file(self) -> None:
        """Continue in the file that has the log's path after a rotation."""
        with self._lock:
            if self._descriptor < 0:
                raise RuntimeError("the event log is closed")
            previous, self._descriptor = self._descriptor, self._open_file()
            os.close(previous)

    def close(self) -> None:
        """End the run. Without this call, the relay does not report the round."""
        self._closing.set()
        self._thread.join()
        with self._lock:
            if self._descriptor < 0:
                return
            self._write_heartbeat(is_last=True)
            os.close(self._descriptor)
            self._descriptor = -1

    def _open_file(self) -> int:
        return os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o640)

    def _run_heartbeats(self) -> None:
        while not self._closing.wait(1 - time.time() % 1):
            with self._lock:
                self._write_due_heartbeat()

    def _write_due_heartbeat(self) -> None:
        if int(time.time()) != self._heartbeat_second:
            self._write_heartbeat()

    def _write_heartbeat(self, is_last: bool = False) -> None:
        now = time.time()
        numbers = {"sequence": self._sequence, "event_count": self._event_count, "time_ms": int(now * 1000)}
        self._write_line({"type": "heartbeat", **numbers, "last": is_last})
        self._sequence, self._event_count, self._heartbeat_second = self._sequence + 1, 0, int(now)

    def _write_line(self, value: Mapping[str, object]) -> None:
        try:
            append_line(self._descriptor, value)
        except OSError:
            # A full disk must not stop a running daemon. After heartbeat 0, the follower detects any missing line.
            if self._sequence == 0:
                raise


if __name__ == "__main__":
    log = EventLog(sys.argv[1])
    log.write_event({"type": "exit_circuit"})
    log.close()
