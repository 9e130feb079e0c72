"""Plays one scenario, and returns its record."""

import asyncio
import gc

from record import Fault, Record, now

from . import faults
from .clients import Clients, Prover
from .nodes import claim_subnet, make_network
from .observers import Observers
from .stalls import watch_stalls
from .tap import Tap

PROVERS = 8
EARLY_LOOKUPS, LOOKUPS = 2, 60  # of a restarted node: again and again until it is ready, and then once
START_PATIENCE_S = 30
SETTLE_S = 5           # longer than the six ticks of the last item
FINAL_PATIENCE_S = 45  # longer than any item lives; the documents give finality no deadline


def play(scenario, binary, folder):
    gc.disable()  # a collection would stall the clients
    subnet, claim = claim_subnet()
    with claim:
        genesis, nodes = make_network(binary, folder, subnet, scenario)
        run = _Run(Record(scenario.name, genesis), nodes, Tap(nodes, binary.with_name("unwrap")))
        asyncio.run(run.play(scenario, binary, folder))
    return run.record


class _Run:
    def __init__(self, record, nodes, tap):
        self.record, self.nodes, self.tap = record, nodes, tap
        self.observers = Observers(record, nodes)
        self.background = None

    async def play(self, scenario, binary, folder):
        provers = [await Prover.start(binary, folder / "genesis.json") for _ in range(PROVERS)]
        clients = Clients(self.record, [self.nodes[relay] for relay in self.record.relays], provers)
        for node in self.nodes:
            node.start()
        try:
            async with asyncio.TaskGroup() as self.background:
                watchers = [self.background.create_task(job)
                            for job in (watch_stalls(self.record.stalls), *self.observers.for_ever())]
                await asyncio.wait_for(asyncio.gather(*(node.await_ready() for node in self.nodes)), START_PATIENCE_S)
                self.record.start = now()
                await asyncio.gather(clients.play(scenario), *map(self._apply, scenario.steps))
                await self._settle()
                for watcher in watchers:
                    watcher.cancel()
                self.record.end = now()
                await asyncio.gather(*(node.end() for node in self.nodes))
        finally:
            for node in self.nodes:
                node.process.kill()
            await asyncio.gather(*(prover.close() for prover in provers))
        self.record.lives = [life for node in self.nodes for life in node.lives]
        self.record.flows, self.record.tap_stalls = self.tap.finish()

    async def _apply(self, step):
        await self._until(step.at)
        nodes = [self.nodes[number] for number in step.nodes]
        processes, start = [node.process for node in nodes], now()
        async with faults.KINDS[step.kind](self.tap, nodes):
            await self._until(step.at + step.lasts)
        self.record.faults.append(Fault(step.kind, step.nodes, start, now()))
        for node, process in zip(nodes, processes):
            if node.process is not process:
                self.background.create_task(self._welcome(node))

    async def _welcome(self, node):
        ready = self.background.create_task(node.await_ready())
        while not ready.done():
            await self.observers.look_up_segments(node, EARLY_LOOKUPS)
            await asyncio.sleep(0.05)
        if ready.result():
            await self.observers.look_up_segments(node, LOOKUPS)

    async def _settle(self):
        """Asks for every story and batch once more; with a chain, until all are final and at every builder."""
        await asyncio.sleep(SETTLE_S)
        give_up = now() + 1000 * FINAL_PATIENCE_S
        for sweep, numbers in ((self.observers.sweep_stories, self.record.relays),
                               (self.observers.sweep_batches, self.record.builders)):
            while not all(await asyncio.gather(*(sweep(self.nodes[number]) for number in numbers))):
                if not self.record.chained or now() > give_up:
                    break
                await asyncio.sleep(1)

    async def _until(self, seconds):
        await asyncio.sleep(seconds + (self.record.start - now()) / 1000)
