"""Plays one scenario, and returns its record."""

import asyncio
import gc

from record import Certificate, Fault, Record, now

from . import faults
from .clients import Clients, Prover
from .nodes import API_PORT, claim_subnet, make_network
from .observers import Observers
from .stalls import watch_stalls
from .tap import Tap
from .tricks import TRICKS

PROVERS = 8
EARLY_LOOKUPS, LOOKUPS = 2, 60  # of a restarted node: again and again until it is ready, and then once
START_PATIENCE_S = 30
SETTLE_S = 5           # longer than the six ticks of the last item
FINAL_PATIENCE_S = 45  # longer than any item lives; the documents give finality no deadline
HEAD_BYTES = 8192      # more than any head here has


def play(scenario, binary, folder):
    gc.disable()  # a collection would stall the clients
    subnet, claim = claim_subnet()
    with claim:
        genesis, nodes = make_network(binary, folder, subnet, scenario)
        record = Record(scenario.name, genesis, scenario.struck_by(*TRICKS))
        run = _Run(record, nodes, Tap(record, nodes, binary.with_name("unwrap"), folder), binary, folder)
        asyncio.run(run.play(scenario))
    return run.record


class _Run:
    def __init__(self, record, nodes, tap, binary, folder):
        self.record, self.nodes, self.tap, self.binary, self.folder = record, nodes, tap, binary, folder
        self.helpdesk = f"{nodes[record.honest(record.builders)[0]].host}:{API_PORT}"  # where operators' commands ask
        self.observers = Observers(record, nodes)
        self.background = self.clients = None

    async def ask(self, *command):
        """Runs an operator's command, which must succeed. Returns its output."""
        code, said, complaint = await self._command(*command, "--api", self.helpdesk)
        if code:
            raise RuntimeError(f"tidewater {' '.join(map(str, command))}: {complaint}")
        return said

    async def play(self, scenario):
        provers = [await Prover.start(self.binary, self.folder / "genesis.json") for _ in range(PROVERS)]
        self.clients = Clients(self.record, [self.nodes[relay] for relay in self.record.honest(self.record.relays)], provers)
        founders = [node for node in self.nodes if node.number not in scenario.struck_by("join")]
        for node in founders:
            node.start()
        try:
            async with asyncio.TaskGroup() as self.background:
                watchers = [self.background.create_task(job)
                            for job in (watch_stalls(self.record.stalls), *self.observers.for_ever())]
                await asyncio.wait_for(asyncio.gather(*(node.await_ready() for node in founders)), START_PATIENCE_S)
                self.record.start = now()
                await asyncio.gather(self.clients.play(scenario), *map(self._apply, scenario.steps))
                await self._settle()
                for watcher in watchers:
                    watcher.cancel()
                self.record.end = now()
                trust = await self._trust() if self.record.chained else []
                await asyncio.gather(*(node.end() for node in self.nodes))
        finally:
            for node in self.nodes:
                if node.process:
                    node.process.kill()
            await asyncio.gather(*(prover.close() for prover in provers))
        self.record.lives = [life for node in self.nodes for life in node.lives]
        self.record.flows, self.record.tap_stalls, self.record.strikes, self.record.stale = self.tap.finish()
        for height, (builder, file) in sorted(self.observers.finals.items()):
            code, said, complaint = await self._command("verify", *trust, "-", data=file)
            self.record.certificates.append(Certificate(builder, height, file[:HEAD_BYTES].hex(), code, said + complaint))

    async def _trust(self):
        """The flags with which a wallet would check batches now."""
        (self.folder / "roster.json").write_text(await self.ask("roster", "history"))
        return ["--roster", "roster.json", "--checkpoint", (await self.ask("checkpoint")).strip()]

    async def _command(self, *command, data=b""):
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(self.binary, *command, cwd=self.folder, stdin=pipe, stdout=pipe, stderr=pipe)
        said, complaint = await process.communicate(data)
        return process.returncode, said.decode(), complaint.decode()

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
            nodes = [self.nodes[number] for number in self.record.honest(numbers) if not self.nodes[number].gone]
            while not all(await asyncio.gather(*(sweep(node) for node in nodes))):
                if not self.record.chained or now() > give_up:
                    break
                await asyncio.sleep(1)

    async def _until(self, seconds):
        await asyncio.sleep(seconds + (self.record.start - now()) / 1000)
