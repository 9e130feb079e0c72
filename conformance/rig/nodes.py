"""Makes a network with the commands of docs/operations.md, and runs its nodes."""

import asyncio
import json
import os
import random
import signal
import socket
import struct
import subprocess
import sys

from record import NEVER, Life, now
from scenarios import BUILDERS, SEED

from . import power
from .api import Api

API_PORT, PEER_PORT, TAP_PORT = 19000, 19001, 19002
POLL_S = 0.05
STOP_PATIENCE_S = 10


def claim_subnet():
    """Returns a loopback /24 for this run alone, and the socket that keeps other runs out of it.

    Each node has its own address there, and ports below the ephemeral range, which stay free while it is down.
    """
    for _ in range(100):
        subnet, claim = f"127.{random.randrange(1, 255)}.{random.randrange(256)}", socket.socket()
        try:
            claim.bind((f"{subnet}.254", API_PORT))
            return subnet, claim
        except OSError:
            claim.close()
    raise OSError(f"port {API_PORT} is not free on any loopback address")


def make_network(binary, folder, subnet, scenario):
    """Returns the genesis and the nodes, not yet started."""
    shape = scenario.shape
    seats = [("relay", index) for index in range(shape.relays)] + [("builder", index) for index in range(BUILDERS)]
    nodes = [Node(binary, folder, subnet, number, *seat) for number, seat in enumerate(seats)]
    spare = scenario.struck_by("join")  # the last relays' seats
    for number in scenario.struck_by("join", "rekey", "replace"):
        nodes[number].keygen(nodes[number].next_key, nodes[number].next_entry, TAP_PORT)
    for number in scenario.struck_by("power-cut", "syncs-fail", "syncs-hang"):
        nodes[number].watch_syncs()
    entries = [node.keygen(node.key_file, node.disk.with_suffix(".json"), PEER_PORT) for node in nodes if node.number not in spare]
    subprocess.run([binary, "genesis", "--dir", folder, "--prover", "rated", "--rating", str(shape.rating),
                    "--block-interval", scenario.block_interval, "--spare-relays", str(len(spare)), *entries],
                   check=True, capture_output=True)
    genesis = json.loads((folder / "genesis.json").read_text()) | {"seed": str(SEED)} | shape.settings
    (folder / "genesis.json").write_text(json.dumps(genesis))
    for node in nodes:
        for member, other in zip(genesis["relays"] + genesis["builders"], nodes):
            if other.number not in spare:
                member["address"] = f"{other.host}:{PEER_PORT if other is node else TAP_PORT}"
        node.genesis_file.write_text(json.dumps(genesis))
    return genesis, nodes


class Node:
    def __init__(self, binary, folder, subnet, number, role, index):
        self.binary, self.number, self.role, self.seat = binary, number, role, f"{role}{index}"
        self.host = f"{subnet}.{number + 1}"
        self.disk = folder / f"node{number}"
        self.key_file, self.next_key, self.next_entry, self.genesis_file, self.log_file, self.backup, self.clock_file = (
            self.disk.with_suffix(suffix) for suffix in (".key", ".next.key", ".next.json", ".genesis", ".log", ".backup", ".clock"))
        self.api = Api(self.host, API_PORT)
        self.process, self.lives, self.backed_up = None, [], NEVER
        self.gone = False  # from the roster
        self._launcher, self._disk_orders, self._flags = [], None, []
        self.clock_file.write_bytes(bytes(8))

    def keygen(self, key, entry, port):
        entry.write_bytes(subprocess.run([self.binary, "keygen", self.role, "--address", f"{self.host}:{port}", "--key", key],
                                         check=True, capture_output=True).stdout)
        return entry

    def take_next_key(self, helpdesk):
        """Its entry is then the same for all, and so has the tap's address."""
        self.key_file, self._flags = self.next_key, ["--listen", f"{self.host}:{PEER_PORT}", "--join", helpdesk]

    def set_clock(self, error_s):
        """Only the binary of clocks.py heeds this."""
        with self.clock_file.open("r+b") as file:
            file.write(struct.pack("q", error_s))

    def watch_syncs(self):
        self.disk.mkdir()
        self._disk_orders, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            subprocess.Popen([sys.executable, "-I", power.__file__, "disk", str(theirs.fileno()), self.disk], pass_fds=[theirs.fileno()])
        self._launcher = [sys.executable, "-I", power.__file__, "launch", str(self._disk_orders.fileno())]

    async def order_disk(self, order):
        self._disk_orders.send(order)
        if await asyncio.to_thread(self._disk_orders.recv, 16) != b"done":
            raise EOFError(f"the disk of node {self.number} has ended")

    def start(self, lost_from=NEVER):
        self.api.hang_up()
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                [*self._launcher, self.binary, self.role, "--genesis", self.genesis_file, "--key", self.key_file, "--dir", self.disk,
                 "--api", f"{self.host}:{API_PORT}", *self._flags], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env=os.environ | {"CLOCK_ERROR": str(self.clock_file)}, pass_fds=[self._disk_orders.fileno()] if self._launcher else [])
        self.lives.append(Life(self.number, now(), NEVER, NEVER, False, lost_from))

    async def await_ready(self):
        """Returns whether the present process became ready before it ended."""
        process = self.process
        while process.poll() is None:
            if (await self.api.call("/readyz")).status == 200 and process is self.process:
                self._note(ready=now())
                return True
            await asyncio.sleep(POLL_S)
        return False

    async def end(self, how=signal.SIGKILL):
        if self.lives[-1].end < NEVER:
            return
        self._note(end=now(), crashed=self.process.poll() is not None)
        self.process.send_signal(how)
        try:
            await asyncio.to_thread(self.process.wait, STOP_PATIENCE_S if how == signal.SIGTERM else None)
        except subprocess.TimeoutExpired:
            self._note(crashed=True)
            self.process.kill()
            await asyncio.to_thread(self.process.wait)

    def _note(self, **facts):
        self.lives[-1] = self.lives[-1]._replace(**facts)
