"""Plays one timetable, and returns its record."""

import asyncio
import gc
from types import SimpleNamespace

from record import NEVER, Certificate, Fault, Life, Record, now
from scenarios import BUILDERS, SEED

from . import faults
from .bundles import Bundlers
from .clients import Clients, Prover
from .network import LAYOUT
from .nodes import API_PORT
from .observers import Observers
from .roster import until_able_to_hand_on
from .stalls import watch_stalls
from .tricks import TRICKS
from .wire import Decoder

PROVERS = 8
BUNDLE_ITEMS = 100  # at most: the clients pay 5 ms of CPU for each
EARLY_LOOKUPS, LOOKUPS = 2, 60  # of a restarted node: again and again until it is ready, and then once
START_PATIENCE_S = 30
SETTLE_S = 5           # longer than the six ticks of the last item
FINAL_PATIENCE_S = 45  # longer than any item lives; the documents give finality no deadline
HEAD_BYTES = 8192      # more than any head here has


def layout(scenario):
    shape = scenario.shape
    return SimpleNamespace(**LAYOUT | dict(
        name=scenario.name, relays=shape.relays, builders=BUILDERS, prover="rated", rating=shape.rating, settings=shape.settings,
        interval=scenario.block_interval, hostile=scenario.struck_by(*TRICKS), tap=True, decoder=Decoder, environment={}, piped_logs=False,
        vacant=scenario.struck_by("join"), newcomers=scenario.struck_by("join", "rekey", "replace"),
        power=scenario.struck_by("power-cut", "syncs-fail", "syncs-hang"),
        clocks=bool(scenario.struck_by("jump-ahead", "jump-back", "wake-ahead", "wake-behind"))))


def play(scenario, net):
    gc.disable()  # a collection would stall the clients
    run = _Run(net)
    asyncio.run(run.play(scenario))
    return run.record


class _Run:
    def __init__(self, net):
        self.net, self.nodes, self.record = net, net.nodes, Record(net.play.name, net.record.genesis, net.play.hostile)
        self.helpdesk = f"{net.builders[0].host}:{API_PORT}"  # where operators' commands ask
        self.observers = Observers(self.record, self.nodes)
        self.background = self.clients = None

    async def ask(self, *command):
        """Runs an operator's command, which must succeed. Returns its output."""
        code, said, complaint = await self.net.command(*command, "--api", self.helpdesk)
        if code:
            raise RuntimeError(f"tidewater {' '.join(map(str, command))}: {complaint}")
        return said

    async def play(self, scenario):
        provers = [await Prover.start(self.net.binary, self.net.folder / "genesis.json") for _ in range(PROVERS)]
        self.clients = Clients(self.record, self.net.relays, provers)
        founders = [node for node in self.nodes if node.number not in self.net.play.vacant]
        self.net.launch()
        self.net.start(founders)
        try:
            async with asyncio.TaskGroup() as self.background:
                watchers = [self.background.create_task(job)
                            for job in (watch_stalls(self.record.stalls), *self.observers.for_ever())]
                await asyncio.wait_for(self.net.ready(founders, NEVER), START_PATIENCE_S)
                await asyncio.wait_for(self.net.launched(founders), START_PATIENCE_S)
                await until_able_to_hand_on(self.nodes[number] for number in scenario.struck_by("rekey", "leave"))
                self.record.start = now()
                await asyncio.gather(self.clients.play(scenario), self._send_bundles(scenario), *map(self._apply, scenario.steps))
                await self._settle()
                for watcher in watchers:
                    watcher.cancel()
                self.record.end = now()
                trust = await self._trust() if self.record.chained else []
                await self.net.kill(self.nodes)
        finally:
            await asyncio.gather(*(prover.close() for prover in provers))
        if self.net.record.notes:
            raise RuntimeError(self.net.record.notes)
        self.record.lives = [Life(l.node, l.start, l.ready, l.end, l.crashed, l.good_until) for node in self.nodes for l in node.lives]
        self.record.flows, self.record.tap_stalls, self.record.strikes, self.record.stale = self.net.tap.finish()
        for height, (builder, file) in sorted(self.observers.finals.items()):
            code, said, complaint = await self.net.command("verify", *trust, "-", data=file)
            self.record.certificates.append(Certificate(builder, height, file[:HEAD_BYTES].hex(), code, said + complaint))

    async def _send_bundles(self, scenario):
        bundlers = Bundlers(self.net, self.record, self.clients.note_bundled, scenario.lifetime, BUNDLE_ITEMS)
        await bundlers.play(SEED, scenario.bundles, lambda: now() < self.record.start + 1000 * scenario.loads[-1].until)

    async def _trust(self):
        """The flags with which a wallet would check batches now."""
        _, history, complaint = await self.net.command("roster", "history", "--api", self.helpdesk)
        if not history:  # its status also says whether a new block came in time, which is a deadline
            raise RuntimeError(f"tidewater roster history: {complaint}")
        (self.net.folder / "roster.json").write_text(history)
        return ["--roster", "roster.json", "--checkpoint", (await self.ask("checkpoint")).strip(), "--signed-only"]  # the files have no attestations

    async def _apply(self, step):
        await self._until(step.at)
        nodes = [self.nodes[number] for number in step.nodes]
        processes, start = [node.process for node in nodes], now()
        async with faults.KINDS[step.kind](self, nodes):
            await self._until(step.at + step.lasts)
        self.record.faults.append(Fault(step.kind, step.nodes, start, now()))
        for node, process in zip(nodes, processes):
            if node.process is not process:
                self.background.create_task(self._welcome(node))

    async def _welcome(self, node):
        life, process = node.life, node.process
        while life.ready == NEVER and process.poll() is None:
            await self.observers.look_up_segments(node, EARLY_LOOKUPS)
            await asyncio.sleep(0.05)
        if life.ready < NEVER:
            await self.observers.look_up_segments(node, LOOKUPS)

    async def _settle(self):
        """Asks for every story and batch once more; with a chain, until all are final and at every builder."""
        await asyncio.sleep(SETTLE_S)
        give_up = now() + 1000 * FINAL_PATIENCE_S
        for sweep, numbers in ((self.observers.sweep_stories, self.record.relays),
                               (self.observers.sweep_batches, self.record.builders)):
            nodes = [self.nodes[number] for number in self.record.honest(numbers) if not self.nodes[number].gone]
            while not all(await asyncio.gather(*(sweep(node) for node in nodes))):
                if not self.record.chained or now() > give_up:
                    break
                await asyncio.sleep(1)

    async def _until(self, seconds):
        await asyncio.sleep(seconds + (self.record.start - now()) / 1000)
