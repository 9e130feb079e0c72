"""Makes a network with the commands of docs/operations.md, and runs its nodes."""

import asyncio
import json
import random
import signal
import socket
import subprocess

from record import NEVER, Life, now
from scenarios import BUILDERS, SEED

from .api import Api

API_PORT, PEER_PORT, FIRST_TAP_PORT = 19000, 19001, 19002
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
    nodes = [Node(binary, folder, subnet, number, role)
             for number, role in enumerate(["relay"] * shape.relays + ["builder"] * BUILDERS)]
    subprocess.run([binary, "genesis", "--dir", folder, "--prover", "rated", "--rating", str(shape.rating),
                    "--block-interval", scenario.block_interval, *(node.keygen() for node in nodes)],
                   check=True, capture_output=True)
    genesis = json.loads((folder / "genesis.json").read_text()) | {"seed": str(SEED)} | shape.settings
    (folder / "genesis.json").write_text(json.dumps(genesis))
    for node in nodes:
        for member, other in zip(genesis["relays"] + genesis["builders"], nodes):
            member["address"] = f"{other.host}:{node.peer_port if other is node else node.tap_port}"
        node.genesis_file.write_text(json.dumps(genesis))
    return genesis, nodes


class Node:
    def __init__(self, binary, folder, subnet, number, role):
        self.binary, self.number, self.role = binary, number, role
        self.host, self.peer_port = f"{subnet}.{number + 1}", PEER_PORT
        self.tap_port = FIRST_TAP_PORT + number  # where this node finds each of the others
        self.disk = folder / f"node{number}"
        self.key_file, self.genesis_file, self.log_file, self.backup = (
            self.disk.with_suffix(suffix) for suffix in (".key", ".genesis", ".log", ".backup"))
        self.api = Api(self.host, API_PORT)
        self.process, self.lives, self.backed_up = None, [], NEVER

    def keygen(self):
        public = self.disk.with_suffix(".json")
        public.write_bytes(subprocess.run(
            [self.binary, "keygen", self.role, "--address", f"{self.host}:{self.peer_port}", "--key", self.key_file],
            check=True, capture_output=True).stdout)
        return public

    def start(self, lost_from=NEVER):
        self.api.hang_up()
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                [self.binary, self.role, "--genesis", self.genesis_file, "--key", self.key_file, "--dir", self.disk,
                 "--api", f"{self.host}:{API_PORT}"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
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
