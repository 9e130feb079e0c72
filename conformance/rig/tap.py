"""The network between the nodes, in a process of its own.

Each node's genesis file gives, for every other node, a port of the tap. The tap has the nodes' keys, so it
ends TLS on both sides (in unwrap/), reads what passes, and hands it on unchanged after half a round trip. Across a cut
nothing passes, not even a close, until the cut heals.
"""

import asyncio
import gc
import itertools
import multiprocessing
import random
import socket
import struct
import subprocess
from contextlib import closing, suppress

from record import Flow, now
from scenarios import ROUND_TRIP_MS, SEED

from .stalls import watch_stalls
from .wire import Decoder

RECORD_HEADER = struct.Struct(">II")
BUFFER = 1 << 20
BROKEN = (OSError, EOFError)


class Tap:
    """The handle by which a run controls the tap's process."""

    def __init__(self, nodes, unwrap):
        self.nodes = nodes
        self._pipe, theirs = multiprocessing.Pipe()
        ends = [(node.host, node.peer_port, node.tap_port, node.key_file) for node in nodes]
        multiprocessing.Process(target=_main, args=(ends, unwrap, theirs), daemon=True).start()
        theirs.close()
        self._pipe.recv()

    def cut(self, side, others):
        """Parts some nodes from some others, in place of the last cut. An empty side heals it."""
        self._pipe.send({pair for a in side for b in others for pair in ((a, b), (b, a))})

    def finish(self):
        """Returns the flows, and the tap's own stalls."""
        self._pipe.send(None)
        return self._pipe.recv()


def _main(ends, unwrap, pipe):
    gc.disable()
    asyncio.new_event_loop().run_until_complete(_Switch(ends, unwrap).serve(pipe))


class _Switch:
    def __init__(self, ends, unwrap):
        self.hosts, self.peer_ports, self.tap_ports, key_files = zip(*ends)
        self.orders, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            subprocess.Popen([unwrap, *key_files], stdin=theirs)  # it ends when this process does
        self.open, self.delay, self.flows, self.tasks = {}, {}, [], set()
        draw = random.Random(SEED)
        for a, b in itertools.combinations(range(len(ends)), 2):
            self.open[a, b] = self.open[b, a] = asyncio.Event()
            self.delay[a, b] = self.delay[b, a] = draw.uniform(*ROUND_TRIP_MS) / 2

    async def serve(self, pipe):
        stalls = []
        self.tasks.add(asyncio.create_task(watch_stalls(stalls)))
        for dialler, target in self.open:
            listener = socket.create_server((self.hosts[target], self.tap_ports[dialler]))
            self.tasks.add(asyncio.create_task(self._accept(dialler, target, listener)))
        pipe.send("listening")
        parted = set()
        while parted is not None:
            for pair, gate in self.open.items():
                if pair in parted:
                    gate.clear()
                else:
                    gate.set()
            parted = await asyncio.to_thread(pipe.recv)
        pipe.send(([flow() for flow in self.flows], stalls))

    async def _accept(self, dialler, target, listener):
        listener.setblocking(False)
        while True:
            near, _ = await asyncio.get_running_loop().sock_accept(listener)
            self.tasks.add(asyncio.create_task(self._join(dialler, target, near)))

    async def _join(self, dialler, target, raw):
        with suppress(*BROKEN):
            with raw:
                await self.open[dialler, target].wait()
                await asyncio.sleep(6 * self.delay[dialler, target] / 1000)  # TCP, TLS and the hellos
                sockets = await self._unwrap(dialler, target, raw)
            near, far = [_End(*await asyncio.open_connection(sock=plain, limit=BUFFER)) for plain in sockets]
            with closing(near), closing(far):
                (_, service), _ = await near.read(), await far.read()
                await asyncio.gather(self._carry(dialler, target, service.decode(), near, far),
                                     self._carry(target, dialler, service.decode(), far, near))

    async def _unwrap(self, dialler, target, near):
        """Calls the target, and returns a socket of plaintext for each of the two nodes."""
        with socket.socket() as far:
            far.setblocking(False)
            await asyncio.get_running_loop().sock_connect(far, (self.hosts[target], self.peer_ports[target]))
            ours, theirs = zip(socket.socketpair(), socket.socketpair())
            with theirs[0], theirs[1]:
                socket.send_fds(self.orders, [struct.pack(">HH", dialler, target)], [s.fileno() for s in (near, far, *theirs)])
        return ours

    async def _carry(self, sender, receiver, service, source, sink):
        """Reads at once, whatever the receiver does, so that the times recorded are those of sending."""
        seen, queue, start, end = Decoder(service), asyncio.Queue(), now(), None
        self.flows.append(lambda: Flow(sender, receiver, seen.protocol, start, end or now(), *seen.notes()))
        delivery = asyncio.create_task(self._deliver((sender, receiver), queue, sink))
        with suppress(*BROKEN):
            while True:
                size, data = await source.read()
                seen.reads.append([round(now()), size])
                seen.feed(data)
                queue.put_nowait((now(), data))
        end = now()
        queue.put_nowait((end, None))
        await delivery

    async def _deliver(self, pair, queue, sink):
        with suppress(*BROKEN), closing(sink):
            while True:
                sent, data = await queue.get()
                await asyncio.sleep((sent + self.delay[pair] - now()) / 1000)
                await self.open[pair].wait()
                if data is None:
                    return
                sink.send(data)


class _End:
    """The plaintext of a connection with one node."""

    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def read(self):
        """Returns a count of bytes at the node's socket, and what they held. The first is the service's name."""
        size, length = RECORD_HEADER.unpack(await self.reader.readexactly(RECORD_HEADER.size))
        return size, await self.reader.readexactly(length)

    def send(self, data):
        if self.writer.is_closing():
            raise EOFError
        self.writer.write(data)

    def close(self):
        self.writer.close()
