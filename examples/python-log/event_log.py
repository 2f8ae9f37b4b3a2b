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


class EventLog:
    """The only writer of a log. Its methods are safe for concurrent use, but not in a signal handler."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._descriptor = self._open_file()
        self._sequence = self._event_count = self._heartbeat_second = 0
        self._closing = threading.Event()
        self._write_heartbeat()
        self._thread = threading.Thread(target=self._run_heartbeats, daemon=True)
        self._thread.start()

    def write_event(self, event: Mapping[str, object]) -> None:
        """Append event. If that fails, the next heartbeat shows the loss."""
        with self._lock:
            self._write_due_heartbeat()
            self._event_count += 1
            self._write_line(event)

    def reopen_file(self) -> None:
        """Continue in the file that has the log's path after a rotation."""
        with self._lock:
            previous, self._descriptor = self._descriptor, self._open_file()
            os.close(previous)

    def close(self) -> None:
        """End the run. Without this call, the relay does not report the round."""
        self._closing.set()
        self._thread.join()
        with self._lock:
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
        with contextlib.suppress(OSError):  # A full disk must not stop the daemon.
            os.write(self._descriptor, json.dumps(dict(value)).encode() + b"\n")


if __name__ == "__main__":
    log = EventLog(sys.argv[1])
    log.write_event({"type": "exit_circuit"})
    log.close()
