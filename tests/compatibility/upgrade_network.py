#!/usr/bin/env python3
"""Upgrades a running loopback network of an earlier release by the steps of CHANGELOG.md, and restores its backups.

Every published result must keep its bytes at every node, and the rounds after each stage must include every relay with
its exact total. The exit status is 0 only then. A run takes about 3 minutes.
"""

import argparse
import calendar
import itertools
import json
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

CURRENT_MINOR_VERSION = 5
ROUND_SECONDS = 10
TIMEOUT_SECONDS = 90
EVENT_UNIT = 10**9
COLLECTORS = ["tally", "keeper-a", "keeper-b"]
# The number of daemons of each relay. One without daemons gets batches.
DAEMON_COUNTS = {"relay-0": 1, "relay-1": 1, "relay-2": 1, "relay-3": 2, "relay-4": 0, "relay-5": 0}
MEASUREMENT = f"""
[schedule]
round_duration = "{ROUND_SECONDS}s"
report_grace = "4s"
publish_timeout = "20s"

[privacy]
epsilon = 0.3
delta = 1e-11
min_included_fraction = 0.6

[[statistic]]
name = "bytes"
event = "transfer"
role = "exit"
sum = ["size"]
user_bound = 10
group_by = "relay"
values = {json.dumps(list(DAEMON_COUNTS))}

[[distinct]]
name = "clients"
event = "guard_connection"
role = "guard"
field = "client"
epsilon = 0.5
expected_total = 1000
bits = 65536
"""


def log_step(text: str) -> None:
    print(time.strftime("%H:%M:%S", time.gmtime()), text, flush=True)


def require(condition: object, message: str) -> None:
    if not condition:
        raise RuntimeError(message)


def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        require(time.monotonic() < deadline, f"timeout of {TIMEOUT_SECONDS} s while waiting for {description}")
        time.sleep(0.2)


def format_round_id(start: int) -> str:
    return time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(start))


def compute_next_start() -> int:
    return (int(time.time()) // ROUND_SECONDS + 1) * ROUND_SECONDS


def compute_event_size(start: int) -> int:
    return EVENT_UNIT * (1 + start // ROUND_SECONDS % 97)


class Network:
    """Runs the operators' commands in directory. A node's name is that of its subdirectory."""

    def __init__(self, directory: Path, binary: str, minor_version: int, base_port: int) -> None:
        self.directory = directory
        self.binary = binary
        self.minor_version = minor_version
        self.base_port = base_port
        suffixes = ["", "-1", "-2"] if minor_version > 1 else [""]
        self.nodes = {collector: [collector + suffix for suffix in suffixes] for collector in COLLECTORS}
        self.collector_nodes = [node for nodes in self.nodes.values() for node in nodes]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.daemons: dict[str, list[subprocess.Popen[bytes]]] = {}
        self.results: dict[int, bytes] = {}

    def get_address(self, node: str, port_offset: int = 0) -> str:
        return f"127.0.0.1:{self.base_port + 2 * self.collector_nodes.index(node) + port_offset}"

    def list_address_flags(self, node: str) -> list[str]:
        return ["--dir", node, "--address", self.get_address(node), "--http-listen", self.get_address(node, 1)]

    def try_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *arguments], cwd=self.directory, input="", text=True,
                              capture_output=True, timeout=TIMEOUT_SECONDS)

    def run_command(self, *arguments: str) -> None:
        completed = self.try_command(*arguments)
        require(completed.returncode == 0, f"{arguments} exited with {completed.returncode}: {completed.stderr}")

    def run_at_node(self, node: str, command: str, *arguments: str) -> None:
        self.run_command(*command.split(), "--config", f"{node}/config.toml", *arguments)

    def append_config(self, node: str, line: str) -> None:
        with open(self.directory / node / "config.toml", "a") as config:
            print(line, file=config)

    def start_process(self, log_name: str, *arguments: str) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{log_name}.log", "ab") as log:
            return subprocess.Popen([self.binary, *arguments], cwd=self.directory, bufsize=0,
                                    stdin=subprocess.PIPE, stdout=log, stderr=log)

    def start_node(self, node: str) -> None:
        self.processes[node] = self.start_process(node, node.split("-")[0], "--config", f"{node}/config.toml")
        wait_until(lambda: self.read_status(node).get("version"), f"the start of {node}")

    def stop_node(self, node: str) -> None:
        self.processes[node].terminate()
        exit_status = self.processes[node].wait(TIMEOUT_SECONDS)
        require(exit_status == 0, f"{node} exited with {exit_status} after SIGTERM")

    def destroy_node(self, node: str) -> None:
        self.processes[node].kill()
        self.processes[node].wait()
        shutil.rmtree(self.directory / node)

    def start_daemon(self, relay: str) -> subprocess.Popen[bytes]:
        flags = ["--continuous"] if self.minor_version > 1 else []
        if self.minor_version == CURRENT_MINOR_VERSION:
            flags += ["--", "cat"]
        return self.start_process(f"{relay}-send", "send", "--socket", f"{relay}/events.sock", *flags)

    def start_daemons(self, relay: str) -> None:
        self.daemons[relay] = [self.start_daemon(relay) for _ in range(DAEMON_COUNTS[relay])]

    def stop_daemons(self, relay: str) -> None:
        for daemon in self.daemons.pop(relay):
            daemon.kill()
            daemon.wait()

    def send_events(self, relay: str, start: int) -> None:
        line = json.dumps({"type": "transfer", "relay": relay, "size": compute_event_size(start)}) + "\n"
        if DAEMON_COUNTS[relay] == 0:
            path = self.directory / f"{relay}-{start}.jsonl"
            path.write_text(line)
            self.try_command("send", "--socket", f"{relay}/events.sock", "--timeout", "5s", path.name)
        for daemon in self.daemons.get(relay, []):
            if daemon.stdin and daemon.poll() is None:
                daemon.stdin.write(line.encode())

    def feed_relays(self, first_start: int) -> None:
        for start in itertools.count(first_start, ROUND_SECONDS):
            time.sleep(max(start + 2 - time.time(), 0))
            for relay in DAEMON_COUNTS:
                threading.Thread(target=self.send_events, args=(relay, start), daemon=True).start()

    def read_status(self, node: str) -> Any:
        return json.loads(self.try_command("status", "--config", f"{node}/config.toml", "--format", "json").stdout
                          or "{}")

    def fetch_page(self, node: str, path: str) -> bytes:
        """Returns no bytes unless the HTTP status is 200."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.get_address(node, 1)}/v1/rounds{path}", timeout=5) as response:
                return bytes(response.read())
        except OSError:
            return b""

    def fetch_result(self, node: str, start: int) -> bytes:
        return self.fetch_page(node, f"/{format_round_id(start)}/result")

    def list_round_starts(self) -> list[int]:
        rounds = json.loads(self.fetch_page("tally", "") or "[]")
        return [calendar.timegm(time.strptime(entry["id"], "%Y%m%dT%H%M%SZ")) for entry in rounds]

    def find_described_start(self) -> int:
        """Returns the start of the first described round that has not begun, or 0."""
        return min((start for start in self.list_round_starts() if start >= compute_next_start()), default=0)

    def check_next_rounds(self) -> None:
        """Checks two consecutive rounds, from the first one whose enroll window has not begun."""
        time.sleep(ROUND_SECONDS / 2)
        wait_until(self.find_described_start, "a described round")
        first_start = self.find_described_start()
        for start in first_start, first_start + ROUND_SECONDS:
            round_id = format_round_id(start)
            wait_until(lambda: self.fetch_result("tally", start), f"the result of {round_id}")
            self.results[start] = self.fetch_result("tally", start)
            totals = json.loads(self.fetch_page("tally", f"/{round_id}/totals.json"))
            require(not totals["excluded"], f"{round_id} excludes {totals['excluded']}")
            counters = {counter["bin"]: counter for counter in totals["counters"] if counter["statistic"] == "bytes"}
            for relay, daemon_count in DAEMON_COUNTS.items():
                expected = compute_event_size(start) * max(daemon_count, 1)
                is_exact = abs(counters[relay]["value"] - expected) < 12 * counters[relay]["sigma"]
                require(is_exact, f"{round_id} has {counters[relay]}, expected {expected}")
            log_step(f"  {round_id} has the exact total of every relay")

    def check_results(self, nodes: list[str]) -> None:
        for start, result in self.results.items():
            for node in nodes:
                wait_until(lambda: self.fetch_result(node, start), f"{format_round_id(start)} at {node}")
                require(self.fetch_result(node, start) == result, f"{format_round_id(start)} differs at {node}")
            (self.directory / "round.result").write_bytes(result)
            self.run_command("verify", "--network", "network.toml", "round.result")
        log_step(f"  {len(self.results)} results verify, and have the same bytes at {len(nodes)} nodes")

    def check_network(self) -> None:
        self.check_next_rounds()
        self.check_results(self.collector_nodes)
        for node in self.processes:
            wait_until(lambda: not self.read_status(node)["problems"], f"a status of {node} without problems")

    def kill_processes(self) -> None:
        for process in [*self.processes.values(), *(daemon for group in self.daemons.values() for daemon in group)]:
            process.kill()
            process.wait()


def set_up_network(network: Network) -> None:
    for collector in COLLECTORS:
        network.run_command("init", collector.split("-")[0], *network.list_address_flags(collector))
    network.run_command("network", "create", "--name", "test", "--output", "network.toml",
                        *(f"{collector}/entry.toml" for collector in COLLECTORS))
    for relay, daemon_count in DAEMON_COUNTS.items():
        network.run_command("init", "relay", "--dir", relay, "--network", "network.toml", "--operator", relay,
                            "--roles", "guard exit")
        network.run_command("roster", "add", "--roster", "roster.csv", f"{relay}/roster-line.csv")
        if daemon_count == 0 and network.minor_version > 1:
            network.append_config(relay, 'source_mode = "batch"')
        if daemon_count > 1 and network.minor_version > 3:
            network.append_config(relay, f"source_count = {daemon_count}")
    (network.directory / "measurement.toml").write_text(MEASUREMENT)
    for collector in COLLECTORS:
        network.run_at_node(collector, "network install", "network.toml")
        network.run_at_node(collector, "approve", "measurement.toml")
        network.run_at_node(collector, "approve", "roster.csv")
        network.start_node(collector)
    for relay in DAEMON_COUNTS:
        network.start_node(relay)
        network.start_daemons(relay)
    if network.minor_version <= 3:
        # relay-2 learns of a second daemon, which gets no events and is retired at the upgrade.
        network.daemons["retired"] = [network.start_daemon("relay-2")]
    wait_until(network.find_described_start, "a described round")
    threading.Thread(target=network.feed_relays, args=(network.find_described_start(),), daemon=True).start()
    network.run_at_node("keeper-b", "backup", "--output", "keeper-b-one-node.tar.gz")
    for collector, nodes in network.nodes.items():
        for node in nodes[1:]:
            network.run_at_node(collector, "node add", *network.list_address_flags(node))
            network.start_node(node)
            wait_until(lambda: len(network.fetch_page(node, "")) > 4, f"the rounds at {node}")


def upgrade_network(network: Network, binary: str) -> None:
    for node in *COLLECTORS, "relay-0":
        network.run_at_node(node, "backup", "--output", f"{node}.tar.gz")
    is_first_release = network.minor_version == 1
    learns_sources = network.minor_version <= 3
    last_described_start = max(network.list_round_starts())
    network.binary = binary
    network.minor_version = CURRENT_MINOR_VERSION
    network.run_command("plan", "--measurement", "measurement.toml", "--roster", "roster.csv")
    for node in network.collector_nodes:
        network.stop_node(node)
        network.start_node(node)
    for relay, daemon_count in DAEMON_COUNTS.items():
        if daemon_count > 1 and learns_sources:
            network.append_config(relay, f"source_count = {daemon_count}")
        if daemon_count == 0 and is_first_release:
            network.append_config(relay, 'source_mode = "batch"')
        network.stop_node(relay)
        network.start_node(relay)
        if relay == "relay-2" and learns_sources:
            network.stop_daemons("retired")
            network.run_at_node(relay, "reset-sources")
        network.stop_daemons(relay)
        network.start_daemons(relay)
    for collector in COLLECTORS:
        network.run_at_node(collector, "backup", "--output", f"{collector}-upgraded.tar.gz")
    if is_first_release:
        # The rounds that v0.1.0 has described have no result.
        time.sleep(max(last_described_start - time.time(), 0))


def restore_collector(network: Network, collector: str, *restore_arguments: str) -> None:
    network.run_command("restore", "--dir", collector, *restore_arguments)
    network.start_node(collector)
    for index, node in enumerate(network.nodes[collector][1:], 1):
        network.run_at_node(collector, "node replace", "--index", str(index), *network.list_address_flags(node))
        network.start_node(node)


def check_upgrade(network: Network, binary: str) -> None:
    log_step("running the earlier release")
    set_up_network(network)
    network.check_network()
    released_results = dict(network.results)

    log_step("upgrading every node")
    upgrade_network(network, binary)
    network.check_network()

    log_step("restoring keeper-b from a backup that precedes its other nodes, and the tally from its new backup")
    for node in network.nodes["keeper-b"] + network.nodes["tally"]:
        network.destroy_node(node)
    sibling_flags = [f"--sibling={network.get_address(node)}" for node in network.nodes["keeper-b"][1:]]
    restore_collector(network, "keeper-b", *sibling_flags, "keeper-b-one-node.tar.gz")
    restore_collector(network, "tally", "tally-upgraded.tar.gz")
    network.check_network()

    log_step("restoring every collector and one relay from the earlier release's backups")
    network.stop_daemons("relay-0")
    for node in *network.collector_nodes, "relay-0":
        network.destroy_node(node)
    network.results = released_results
    for collector in COLLECTORS:
        restore_collector(network, collector, f"{collector}.tar.gz")
    network.run_command("restore", "--dir", "relay-0", "relay-0.tar.gz")
    network.start_node("relay-0")
    network.start_daemons("relay-0")
    network.check_network()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("minor_version", type=int, choices=[1, 2, 3, 4], help="N of the earlier release v0.N.0")
    parser.add_argument("released_binary", type=Path, help="kalcount of that release")
    parser.add_argument("binary", type=Path, help="kalcount of this checkout")
    parser.add_argument("--base-port", type=int, default=18000, help="first of 18 ports")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="kalcount-"))
    log_step(f"a failure leaves the nodes' files and logs in {directory}")
    network = Network(directory, str(options.released_binary.resolve()), options.minor_version, options.base_port)
    try:
        check_upgrade(network, str(options.binary.resolve()))
    finally:
        network.kill_processes()
    shutil.rmtree(directory)
    log_step("passed")


if __name__ == "__main__":
    main()
