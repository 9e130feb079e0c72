"""A node's addresses and files. network.py runs its processes."""

import contextlib
import os
import random
import socket
import struct

from record import NEVER

from .api import Api

API_PORT, PEER_PORT, TAP_PORT = 19000, 19001, 19002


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


class Node:
    def __init__(self, net, number, role, index):
        self.number, self.role, self.name = number, role, f"{role}{index}"
        self.host, self.disk = f"{net.subnet}.{number + 1}", net.folder / self.name
        self.key, self.genesis, self.log, self.backup = (self.disk.with_suffix(s) for s in (".key", ".genesis", ".log", ".backup"))
        self.shell = self.disk.with_suffix(".shell")  # where a wipe puts the folders that the backup came from
        self.api, self.process, self.life, self.flags, self.launcher, self.orders = Api(self.host, API_PORT), None, None, [], [], None
        self.disk_state, self.good_until, self.backed_up = "kept", NEVER, None
        self.lives, self.gone = [], False  # from the roster
        self.clock, self.next_key, self.next_entry = (self.disk.with_suffix(s) for s in (".clock", ".next.key", ".next.json"))
        self.clock.write_bytes(bytes(8))

    def peak_memory(self):
        """In bytes, or 0 if the process has ended."""
        with contextlib.suppress(OSError), open(f"/proc/{self.process.pid}/status") as status:
            return sum(1024 * int(line.split()[1]) for line in status if line.startswith("VmHWM"))
        return 0

    def disk_space(self):
        """The bytes of all but its pieces of batches, and of those."""
        sizes = [0, 0]
        for folder, _, names in os.walk(self.disk):
            for name in names:
                with contextlib.suppress(OSError):
                    sizes[folder.startswith(str(self.disk / "pieces"))] += os.path.getsize(os.path.join(folder, name))
        return sizes

    def pin(self, cores):
        for thread in os.listdir(f"/proc/{self.process.pid}/task"):
            os.sched_setaffinity(int(thread), cores)

    def confine_to_one_core(self):
        self.pin({max(os.sched_getaffinity(0))})

    def take_next_key(self, helpdesk):
        """Its entry is then the same for all, and so has the tap's address."""
        self.key, self.flags = self.next_key, ["--listen", f"{self.host}:{PEER_PORT}", "--join", helpdesk]

    def set_clock(self, error_s):
        """Only the binary of clocks.py heeds this."""
        with self.clock.open("r+b") as file:
            file.write(struct.pack("q", error_s))
