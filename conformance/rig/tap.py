"""The network between the nodes, in a process of its own.

Each node's genesis file gives, for every other node, a port of the tap, and a dialler's knock says who it is. The tap has the nodes' keys, so it
ends TLS on both sides (in unwrap/), reads what passes, and hands it on unchanged after half a round trip. Across a cut
nothing passes, not even a close, until the cut heals. It also speaks for the hostile members, by their tricks.
"""

import asyncio
import gc
import itertools
import multiprocessing
import random
import re
import socket
import struct
import subprocess
from contextlib import closing, suppress

from record import Flow, Strike, now
from scenarios import ROUND_TRIP_MS, SEED
from spec.writing import frame

from .nodes import PEER_PORT, TAP_PORT
from .stalls import watch_stalls
from .tricks import TRICKS, Gang
from .wire import Framer

RECORD_HEADER = struct.Struct(">II")
BUFFER = 1 << 20
KNOCK = re.compile(rb"\x00\x34([0-9a-f]{4})[0-9a-f]{48}")  # a server name of 52 digits
BROKEN = (OSError, EOFError)


class Tap:
    """The handle by which a run controls the tap's process."""

    def __init__(self, record, nodes, unwrap, folder, decoder):
        self._pipe, theirs = multiprocessing.Pipe()
        arguments = [node.host for node in nodes], [unwrap, *folder.glob("*.key")], record.hostile and Gang(record.genesis), decoder
        multiprocessing.Process(target=_main, args=(theirs, *arguments), daemon=True).start()
        theirs.close()
        self._pipe.recv()

    def cut(self, pairs):
        """Parts these pairs of nodes, and no others."""
        self._pipe.send(("cut", pairs))

    def turn(self, node, trick):
        """Ends a node's connections. Its next ones have the trick."""
        self._pipe.send(("turn", node, trick))

    def finish(self):
        """Returns the flows, the tap's own stalls, the strikes, and the IDs of the stale items."""
        self._pipe.send(None)
        return self._pipe.recv()


def _main(pipe, *arguments):
    gc.disable()
    asyncio.new_event_loop().run_until_complete(_Switch(*arguments).serve(pipe))


class _Switch:
    def __init__(self, hosts, unwrap, gang, decoder):
        self.decoder = decoder
        self.hosts, self.gang, self.tricks, self.ends = hosts, gang, {}, {}
        self.orders, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            subprocess.Popen(unwrap, stdin=theirs)  # it ends when this process does
        self.open, self.delay, self.flows, self.tasks = {}, {}, [], set()
        draw = random.Random(SEED)
        for a, b in itertools.combinations(range(len(hosts)), 2):
            self.open[a, b] = self.open[b, a] = asyncio.Event()
            self.delay[a, b] = self.delay[b, a] = draw.uniform(*ROUND_TRIP_MS) / 2

    async def serve(self, pipe):
        stalls = []
        self.tasks.add(asyncio.create_task(watch_stalls(stalls)))
        for target, host in enumerate(self.hosts):
            self.tasks.add(asyncio.create_task(self._accept(target, socket.create_server((host, TAP_PORT)))))
        self._cut(set())
        pipe.send("listening")
        while order := await asyncio.to_thread(pipe.recv):
            {"cut": self._cut, "turn": self._turn}[order[0]](*order[1:])
        deeds = ([Strike(*strike) for strike in self.gang.strikes], self.gang.stale_ids()) if self.gang else ([], [])
        pipe.send(([flow() for flow in self.flows], stalls, *deeds))

    def _cut(self, parted):
        for pair, gate in self.open.items():
            if pair in parted:
                gate.clear()
            else:
                gate.set()

    def _turn(self, node, trick):
        self.tricks[node] = TRICKS[trick]
        for end in self.ends.pop(node, []):
            end.close()

    async def _accept(self, target, listener):
        listener.setblocking(False)
        while True:
            near, _ = await asyncio.get_running_loop().sock_accept(listener)
            self.tasks.add(asyncio.create_task(self._join(target, near)))

    async def _join(self, target, raw):
        with suppress(*BROKEN):
            with raw:
                dialler = await _knocker(raw)
                if (dialler, target) not in self.open:  # a node that calls its own address
                    return
                await self.open[dialler, target].wait()
                await asyncio.sleep(6 * self.delay[dialler, target] / 1000)  # TCP, TLS and the hellos
                sockets = await self._unwrap(dialler, target, raw)
            near, far = [_End(*await asyncio.open_connection(sock=plain, limit=BUFFER)) for plain in sockets]
            with closing(near), closing(far):
                (_, service), _ = await near.read(), await far.read()
                for node in (dialler, target):
                    self.ends.setdefault(node, []).extend((near, far))
                there, back = _Way(dialler, target, service.decode()), _Way(target, dialler, service.decode())
                for way in (there, back):
                    if way.sender in self.tricks and way.receiver not in self.tricks:
                        way.trick = self.tricks[way.sender](self.gang, way.sender, way.receiver)
                await asyncio.gather(self._carry(there, back, near, far), self._carry(back, there, far, near))

    async def _unwrap(self, dialler, target, near):
        """Calls the target, and returns a socket of plaintext for each of the two nodes."""
        with socket.socket() as far:
            far.setblocking(False)
            far.bind((self.hosts[dialler], 0))
            await asyncio.get_running_loop().sock_connect(far, (self.hosts[target], PEER_PORT))
            ours, theirs = zip(socket.socketpair(), socket.socketpair())
            with theirs[0], theirs[1]:
                socket.send_fds(self.orders, [b"join"], [s.fileno() for s in (near, far, *theirs)])
        return ours

    async def _carry(self, way, back, source, sink):
        """Reads at once, whatever the receiver does, so that the times recorded are those of sending."""
        seen, start, end = self.decoder(way.service, self.gang and self.gang.overhear), now(), None
        self.flows.append(lambda: Flow(way.sender, way.receiver, seen.protocol, start, end or now(), *seen.notes()))
        delivery = asyncio.create_task(self._deliver((way.sender, way.receiver), way.queue, sink))
        with suppress(*BROKEN):
            while True:
                size, data = await source.read()
                seen.reads.append([round(now()), size])
                seen.feed(data)
                way.take(data, back)
        end = now()
        way.queue.put_nowait((end, None))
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


async def _knocker(connection):
    """The number of the node whose ClientHello is coming, which is left unread."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection, readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(connection)
    knock = KNOCK.search(connection.recv(1 << 14, socket.MSG_PEEK))
    return knock and int(knock[1], 16)


class _Way:
    """One direction of a connection: what is on its way, and the trick of its sender, if that is hostile."""

    def __init__(self, sender, receiver, service):
        self.sender, self.receiver, self.service = sender, receiver, service
        self.queue, self.trick, self._framer = asyncio.Queue(), None, Framer()

    def take(self, data, back):
        if self.service != "link" or not (self.trick or back.trick):
            self.queue.put_nowait((now(), self.trick.chain(self.service, data) if self.trick else data))
            return
        for message in self._framer.feed(data):
            onwards, replies = (self.trick.says(message), []) if self.trick else back.trick.hears(message)
            for way, messages in ((self, onwards), (back, replies)):
                way.queue.put_nowait((now(), b"".join(map(frame, messages))))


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
