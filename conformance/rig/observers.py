"""Readers of the public API: builders' streams, batches and proofs, and relays' stories."""

import asyncio
import json
import random
from functools import partial

from record import Announcement, Catalogue, Decision, Download, Listing, Lookup, Status, Story, now
from scenarios import SEED
from spec.seats import seat

from . import fates
from .subscriber import subscribe

RETRY_S = 0.05


class Observers:
    def __init__(self, record, nodes):
        self.record, self.nodes, self.draw = record, nodes, random.Random(SEED)
        self.listed = set()  # (builder, height, time)
        self.decided = {}  # the same, to when it was announced, until it is listed
        self.swept = {relay: set() for relay in record.relays}
        self.finals = {}  # height -> the builder that was first to serve it with a commit, and that file
        self.loss = {}    # the `chain` of the last status that told of a lost batch

    def for_ever(self):
        """Returns the coroutines that watch a run."""
        honest = self.record.honest
        jobs = (self._follow, partial(subscribe, self.record), self._collect_batches, self._sample_coverage, self._seal)
        return [*(job(self.nodes[builder]) for builder in honest(self.record.builders) for job in jobs),
                *(self._sample_stories(self.nodes[relay]) for relay in honest(self.record.relays)),
                *(fates.ask_for_ever(self.record, self.nodes[node]) for node in honest(range(len(self.nodes))) if self.record.chained),
                *(self._watch(self.nodes[node]) for node in honest(range(len(self.nodes))))]

    async def look_up_segments(self, node, count):
        """Asks a node for some of the segments that builders announced in the 20 s before it started."""
        start = node.life.start
        names = sorted({a.name for a in self.record.announcements if start - 20000 < a.at < start
                        and (node.role == "builder" or a.shard == seat(self.record.genesis, node.number)[0])})
        for tick, shard, origin in self.draw.sample(names, min(count, len(names))):
            reply = await node.api.call(f"/v1/segments/{f'{tick}.{shard}' if shard else tick}/{origin}")
            self.record.lookups.append(Lookup(node.number, tick, shard, origin, reply.answered, reply.status))

    async def sweep_stories(self, relay):
        """Asks for the story of every item that a relay took. Returns whether all that it has are final.

        After a loss it also asks about those that got no answer, which a lost batch may have had.
        """
        accepted = {s.id for s in self.record.submissions if s.relay == relay.number and (s.taken or self.loss and not s.status and not s.flaw)}
        waiting = accepted - self.swept[relay.number]

        async def ask():
            while waiting:
                await sweep(waiting.pop())

        async def sweep(item):
            reply = await self._story(relay, item)
            if reply.status == 404 or reply.json().get("final"):
                self.swept[relay.number].add(item)

        await asyncio.gather(*(ask() for _ in range(16)))  # a relay that has lost its disk asks a builder, once a tick
        return accepted == self.swept[relay.number]

    async def sweep_batches(self, builder):
        """Fetches again every batch that this builder should have. Returns whether it had them all."""
        heights = {height for number, height, _ in self.listed if self.record.chained or number == builder.number}
        return all([await self._batch(builder, height) or height <= self.loss.get("lost_height", 0) for height in sorted(heights)])

    async def _watch(self, node):
        await asyncio.sleep(self.draw.random())
        while True:
            reply = await node.api.call("/v1/status")
            if reply.status == 200:
                status = {key: value for key, value in reply.json().items() if key != "links"}
                self.record.statuses.append(Status(node.number, reply.sent, reply.answered, status))
                if "lost_height" in status.get("chain", {}):
                    self.loss = status["chain"]
            await asyncio.sleep(1)

    async def _follow(self, builder):
        cursor = "oldest"
        while True:
            async for event in builder.api.events(f"/v1/stream?cursor={cursor}"):
                cursor = event.get("id", cursor)
                if event.get("event") == "covered":
                    data = json.loads(event["data"])
                    self.record.announcements += [
                        Announcement(builder.number, now(), s["tick"], s.get("shard", 0), s["origin"], s["digest"], s["items"], data["at_ms"], cursor)
                        for s in data["segments"]]
                elif event.get("event") == "decided":  # it is listed a little later, and is judged by this time
                    batch = json.loads(event["data"])
                    self.decided.setdefault((builder.number, batch["height"], batch["time_ms"]), now())
                    self.record.decisions.append(Decision(builder.number, now(), batch["height"], batch["time_ms"], batch["items"]))
                elif event.get("event") == "batch":
                    self._list(builder, json.loads(event["data"]))
            await asyncio.sleep(RETRY_S)

    async def _collect_batches(self, builder):
        fetched = set()
        while True:
            reply = await builder.api.call("/v1/batches")
            batches = reply.json().get("batches", [])
            if reply.status == 200:
                heights = [batch["height"] for batch in batches]
                self.record.catalogues.append(Catalogue(builder.number, reply.sent, reply.answered, heights))
            for batch in batches:
                self._list(builder, batch)
                key = batch["height"], batch["time_ms"]
                if key not in fetched and await self._batch(builder, batch["height"]):
                    fetched.add(key)
                    await self._final(builder, batch["height"])
            await asyncio.sleep(0.2)

    async def _sample_coverage(self, builder):
        while True:
            await asyncio.sleep(2)
            recent = self.record.announcements[-self.draw.choice([100, 2000]):]
            if own := [a for a in recent if a.builder == builder.number and a.at > builder.life.start]:
                item = self.draw.choice(self.draw.choice(own).items)
                await self._download("coverage", item, builder, f"/v1/items/{item}/proof")

    async def _seal(self, builder):
        while True:
            await asyncio.sleep(self.draw.uniform(5, 15))
            await self._download("seal", "", builder, "/v1/batches", b'{"max_items": 50, "order": "fee"}')

    async def _sample_stories(self, relay):
        while True:
            await asyncio.sleep(0.05)
            recent = self.record.submissions[-self.draw.choice([200, 2000]):]
            if own := [s.id for s in recent if s.relay == relay.number and s.taken]:
                await self._story(relay, self.draw.choice(own))

    def _list(self, builder, batch):
        key = builder.number, batch["height"], batch["time_ms"]
        if key not in self.listed:
            self.listed.add(key)
            at = self.decided.pop(key, now())
            self.record.listings.append(Listing(builder.number, at, batch["height"], batch["time_ms"], batch["items"], now()))

    async def _story(self, relay, item):
        reply = await relay.api.call(f"/v1/items/{item}")
        self.record.stories.append(Story(item, relay.number, reply.sent, reply.answered, reply.status, reply.json()))
        return reply

    async def _batch(self, builder, height):
        return await self._download("batch", str(height), builder, f"/v1/batches/{height}?commit=false")

    async def _final(self, builder, height):
        if self.record.chained and height not in self.finals:
            reply = await builder.api.call(f"/v1/batches/{height}")
            if reply.status == 200:
                self.finals.setdefault(height, (builder.number, reply.body))

    async def _download(self, what, key, builder, path, body=None):
        reply = await builder.api.call(path, body)
        self.record.downloads.append(Download(
            what, key, builder.number, reply.sent, reply.answered, reply.status, self.record.keep(reply.body)))
        return reply.status == 200
