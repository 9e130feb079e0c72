#!/usr/bin/env python3
"""Compares followers' answers with the chain, while they, their upstreams and the network fail under load, and while a proxy lies to them.

    conformance/followers.py bin/tidewater disks|network|roster|replaced|lost [SEED]

It takes ports 7400 to 7449, and 7500 to 7503. It exits with 1 if an answer was wrong, or if some kind of answer was never given.
"""

import asyncio
import itertools
import json
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Coroutine
from contextlib import aclosing, closing, suppress
from pathlib import Path
from typing import Any, NamedTuple

from record import now
from rig.api import BROKEN, Api, Reply
from rig.network import limit_files
from spec.codec import Reader
from spec.commitments import Item

RELAYS, BUILDERS = [f"relay{i}" for i in range(4)], [f"builder{i}" for i in range(4)]
UPSTREAMS = {"plain": BUILDERS, "second": ["plain"], "fooled": ["liar"], "wary": ["liar", "builder1", "builder2"]}
HONEST = ["plain", "second", "builder1"]  # whose pending answers and 404s are judged too
PORTS = {name: 7400 + 2 * i for i, name in enumerate([*RELAYS, *BUILDERS, *UPSTREAMS, "liar"])}
STRANGER = 7502  # the builder of another network
ACCOUNTS = [f"{n + 1:064x}" for n in range(40)]
STALE_MS = 5000  # this long after a batch is final, no node may deny it
LIES = ["flip", "cut", "replay", "404", "503", "hang", "freeze", "drop", "shuffle", "heights", "stranger", "no roster", "none"]
Json = dict[str, Any]


class Sent(NamedTuple):
    id: str
    expiry: int
    account: str
    at: float
    body: bytes = b""


def items_in(data: bytes, count: int = 1 << 30) -> list[Item]:
    reader, items, size = Reader(data), list[Item](), 0
    while size < len(data) and len(items) < count:
        items.append(Item.read(reader))
        size += len(items[-1].body)
    return items


async def frames(api: Api, path: str) -> AsyncIterator[tuple[str, bytes, bytes]]:
    """Yields each frame's name, cursor and data."""
    rest = b""
    async with aclosing(api.chunks(path)) as chunks:
        async for chunk in chunks:
            rest += chunk
            while len(rest) >= 4 and len(rest) >= (end := 4 + int.from_bytes(rest[:4])):
                name = 5 + rest[4]
                cursor = name + 1 + rest[name]
                yield rest[5:name].decode(), rest[name + 1:cursor], rest[cursor:end]
                rest = rest[end:]


class Liar:
    """A proxy for builder3 that tells one kind of lie at a time."""

    def __init__(self, draw: random.Random) -> None:
        self.lie, self.draw, self.told = "none", draw, Counter[str]()
        self.seen: dict[str, list[bytes]] = defaultdict(list)
        self.tasks: set[asyncio.Task[None] | None] = set()  # the loop itself holds them weakly

    def api(self) -> Api:
        return Api("127.0.0.1", STRANGER if self.lie == "stranger" else PORTS["builder3"])

    def spoil(self, data: bytes) -> bytes:
        at = self.draw.randrange(min(len(data), self.draw.choice([300, 1 << 30])) or 1)
        return data[:at] + bytes(byte ^ 1 << self.draw.randrange(8) for byte in data[at:at + 1]) + data[at + 1:]

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.tasks.add(asyncio.current_task())
        with closing(writer), suppress(*BROKEN, asyncio.CancelledError):
            path = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
            if path.endswith("segments"):
                return await self.stream(path, writer)
            status, body = await self.answer(path)
            kind = "application/octet-stream" if status == 200 else "application/problem+json"
            writer.write(f"HTTP/1.1 {status} X\r\nContent-Type: {kind}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
            await writer.drain()

    async def answer(self, path: str) -> tuple[int, bytes]:
        api, lie = self.api(), self.lie if self.draw.random() < 0.7 or self.lie in ("freeze", "stranger", "no roster") else "none"
        reply, like = await api.call(path), self.seen["".join(c for c in path if not c.isdigit())]
        api.hang_up()
        self.told[lie] += 1
        if reply.status != 200:
            return reply.status or 502, reply.body
        if lie in ("404", "503"):
            code = "not_found" if lie == "404" else "not_ready"
            return int(lie), json.dumps({"type": f"urn:tidewater:problem:{code}", "status": int(lie), "code": code}).encode()
        if lie == "hang":
            await asyncio.sleep(8)
        if like and (lie == "replay" or lie == "freeze" and "latest" in path or lie == "no roster" and "roster" in path):
            return 200, self.draw.choice(like)
        like[30:] = [reply.body]
        return 200, self.spoil(reply.body) if lie == "flip" else reply.body[:self.draw.randrange(len(reply.body) + 1)] if lie == "cut" else reply.body

    async def stream(self, path: str, writer: asyncio.StreamWriter) -> None:
        began, past = self.lie, list[tuple[str, bytes]]()
        async for name, cursor, data in frames(self.api(), path):
            if not past:
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Type: application/vnd.tidewater.frames\r\nConnection: close\r\n\r\n")
            past.append((name, data))
            lie = self.lie if self.draw.random() < 0.3 or self.lie == "freeze" else "none"
            if (began == "stranger") != (self.lie == "stranger"):
                return
            if lie == "freeze" and name == "listed":
                data = b'{"decided":1,"final":1}'
            elif lie in ("freeze", "drop"):
                name, data = "alive", b""
            elif lie in ("shuffle", "replay"):
                name, data = self.draw.choice(past[-40:])
            elif lie == "flip":
                data = self.spoil(data)
            elif lie == "heights" and name in ("decided", "batch"):
                told = json.loads(data)
                data = json.dumps(told | {"height": told["height"] + self.draw.choice([0, 0, 1, 5]), "items": 7}).encode()
            frame = bytes([len(name)]) + name.encode() + bytes([len(cursor)]) + cursor + data
            writer.write(len(frame).to_bytes(4) + frame)
            await writer.drain()


class Run:
    def __init__(self, binary: Path, folder: Path, seed: int) -> None:
        self.binary, self.folder, self.draw, self.liar = binary, folder, random.Random(seed), Liar(random.Random(seed))
        self.apis = {name: Api("127.0.0.1", port) for name, port in PORTS.items()}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.flags: dict[str, list[str]] = defaultdict(list)
        self.sent: list[Sent] = []
        self.receipts: list[tuple[list[Sent], Reply]] = []
        self.answers: list[tuple[str, str, Any, Reply]] = []  # the node, the kind of question, what it was about
        self.streams: dict[str, list[tuple[float, str, bytes]]] = defaultdict(list)
        self.final_at: dict[int, float] = {}
        self.pages: dict[int, Json] = {}  # the chain, as a builder told it
        self.files: dict[int, bytes] = {}
        self.damaged: set[str] = set()  # the nodes whose files were ever spoiled
        self.lost = 0  # no builder has the batches up to this
        self.loading, self.began, self.seed = True, now(), seed

    # The nodes, and their faults

    async def command(self, *words: str, data: bytes = b"") -> bytes:
        process = await asyncio.create_subprocess_exec(self.binary, *words, cwd=self.folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        said, complaint = await process.communicate(data)
        if process.returncode:
            raise RuntimeError(f"{words}: {complaint!r}")
        return said

    def start(self, *names: str) -> None:
        for name in names:
            words = [name.split("/")[-1][:-1], "--config", f"{name}.toml"]
            if name in UPSTREAMS:
                words = ["follow", "--dir", name, "--api", f"127.0.0.1:{PORTS[name]}", *(f"--from=127.0.0.1:{PORTS[to]}" for to in UPSTREAMS[name])]
                words += [f"--relay=127.0.0.1:{PORTS[to]}" for to in RELAYS]
            with (self.folder / f"{name}.log").open("a") as log:
                self.processes[name] = subprocess.Popen([self.binary, *words, *self.flags[name]], cwd=self.folder, stderr=log)

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            if self.processes.pop(name).wait() != -signal.SIGKILL:
                print(f"{name} had ended by itself")

    async def fault(self, kind: str, seconds: float, *names: str) -> None:
        """Is a pause, a disk that rots or is full, or a kill that leaves the disk as it is, or makes it empty, old or damaged."""
        print(f"{(now() - self.began) / 1000:5.0f} s: {kind} {' '.join(names)} for {seconds:.0f} s", flush=True)
        if kind == "pause":
            for how, after in (signal.SIGSTOP, seconds), (signal.SIGCONT, 0):
                for name in names:
                    self.processes[name].send_signal(how)
                await asyncio.sleep(after)
            return
        if kind == "rot":
            return self.damage(self.folder / names[0])
        if kind == "full":
            for size, after in (0, seconds), (resource.RLIM_INFINITY, 0):
                limit_files([self.processes[name] for name in names], size)
                await asyncio.sleep(after)
            return
        self.kill(*names)
        for disk in (self.folder / name for name in names):
            old = disk.with_suffix(".old")
            if kind == "empty" or kind == "old" and old.exists():
                shutil.rmtree(disk)
            if kind == "old" and old.exists():
                shutil.copytree(old, disk)
            elif kind == "kill":
                shutil.rmtree(old, ignore_errors=True)
                shutil.copytree(disk, old)
            elif kind == "damage":
                self.damage(disk)
        await asyncio.sleep(seconds)
        self.start(*names)

    def damage(self, disk: Path) -> None:
        self.damaged.add(disk.name)
        for path in sorted(disk.rglob("*")):
            with suppress(FileNotFoundError):
                if path.is_file() and path.name not in ("SEAT", "FORMAT") and self.draw.random() < 0.2:
                    data = path.read_bytes()
                    path.write_bytes(self.draw.choice([self.liar.spoil(data), data[:len(data) // 2]]))
                    if self.draw.random() < 0.3:
                        path.unlink()

    async def harass(self, name: str, seconds: float) -> None:
        end, draw = now() + 1000 * seconds, random.Random(f"{self.seed} {name}")
        while now() < end:
            await asyncio.sleep(draw.uniform(4, 16))
            await self.fault(draw.choice(["kill", "pause", "empty", "old", "damage", "rot", "full"]), draw.uniform(0, 9), name)

    async def lie(self, seconds: float) -> None:
        for lie in self.draw.sample(LIES, len(LIES)) + self.draw.sample(LIES, len(LIES)):
            self.liar.lie = lie
            await asyncio.sleep(seconds / len(LIES) / 2)
        self.liar.lie = "none"

    async def replace(self, name: str) -> None:
        print(f"{(now() - self.began) / 1000:5.0f} s: replace {name}", flush=True)
        keys, api = [(self.flags[b] or ["", f"{b}.key"])[1] for b in BUILDERS if b != name], ["--api", f"127.0.0.1:{PORTS['builder1' if name != 'builder1' else 'builder2']}"]
        (self.folder / "new.json").write_bytes(await self.command("keygen", "builder", "--key", f"{name}.new", "--address", f"127.0.0.1:{PORTS[name] + 1}"))
        (self.folder / "request.json").write_bytes(await self.command("roster", "replace", name, "new.json", *api))
        for key in [f"{name}.new", *keys]:
            await self.command("roster", "sign", "request.json", "--key", key, *api)
        await self.command("roster", "submit", "request.json", *api)
        self.flags[name] = ["--key", f"{name}.new", "--join", api[1]]
        await self.fault("empty", 0, name)
        await self.until_synced(name)

    async def until_synced(self, *names: str) -> None:
        for name in names:
            give_up = now() + 90_000
            while (reply := await self.apis[name].call("/readyz" if name in RELAYS or self.lost else "/syncz")).status != 200:
                if now() > give_up:
                    raise TimeoutError(f"{name}: {reply.body!r}")
                await asyncio.sleep(0.2)

    # The clients, who judge nothing

    async def send(self) -> None:
        """One bundle in six is sent nowhere."""
        accounts = self.draw.choices(ACCOUNTS, k=40)
        lines = "\n".join(json.dumps({"target": account}) for account in accounts)
        bundle = await self.command("prove", "--bundle", "--lifetime", f"{self.draw.randint(6, 14)}s", data=lines.encode())
        sent = [Sent(item.id.hex(), item.expiry, account, now(), item.body) for item, account in zip(items_in(bundle, len(accounts)), accounts, strict=True)]
        self.sent += sent
        if to := self.draw.choice([None, "plain", "fooled", *self.draw.sample(RELAYS, 3)]):
            self.receipts.append((sent, await self.apis[to].call(f"/v1/bundles?items={len(sent)}", bundle)))

    async def load(self) -> None:
        async with asyncio.TaskGroup() as sending:
            while self.loading:
                sending.create_task(self.send())
                await asyncio.sleep(0.2)

    async def ask(self, name: str) -> None:
        async def note(kind: str, about: Any, path: str, body: Json | None = None) -> Reply:
            self.answers.append((name, kind, about, reply := await self.apis[name].call(path, json.dumps(body).encode() if body else None)))
            return reply

        while True:
            await asyncio.sleep(0.08)
            some = self.draw.choices(self.sent[-self.draw.choice([400, 4000, 1 << 30]):], k=20)
            item, height = some[0], self.draw.randint(1, max(self.final_at) + 2)
            fates = await note("fates", some, "/v1/fates", {"items": [*({"body": s.body.hex()} for s in some), *({"id": s.id, "expiry_ms": s.expiry} for s in some)]})
            await note("story", item, f"/v1/items/{item.id}")
            if self.draw.random() < 0.3:
                pool = await self.apis[name].call(f"/v1/pool?recipient={item.account}")
                await note("account", (item.account, pool), f"/v1/items?recipient={item.account}&limit=5000")
                await note("list", None, "/v1/batches")
                await note("batch", height, f"/v1/batches/{height}?commit=false")
                await note("page", height, f"/v1/batches/{height}/items?limit=5")
                height = fates.json().get("items", [{}])[0].get("height", height)
                await note("evidence", (item, height), f"/v1/batches/{height}/items/{item.id}")

    async def subscribe(self, name: str) -> None:
        resume = ""
        while True:
            async for event, cursor, data in frames(self.apis[name], "/v1/stream/bodies?events=bodies,decided,batch,included,expired" + resume):
                self.streams[name].append((now(), event, data))
                resume = "&cursor=" + cursor.decode()
                if event == "batch":
                    self.final_at.setdefault(json.loads(data)["height"], now())
            await asyncio.sleep(0.2)

    async def read_chain(self) -> None:
        for height in itertools.count(1):
            self.files[height] = (await self.get(f"/v1/batches/{height}?commit=false")).body
            self.pages[height] = (await self.get(f"/v1/batches/{height}/items?limit=5000")).json()

    async def fetch(self, name: str, path: str) -> Reply:
        """Asks a damaged node a second time after a 503, since damage shows only when a file is read."""
        api = Api("127.0.0.1", PORTS[name], "Prefer: attestation\r\n")
        if (reply := await api.call(path)).status == 503 and name in self.damaged:
            await asyncio.sleep(2)
            reply = await api.call(path)
        return reply

    async def get(self, path: str) -> Reply:
        while (reply := await self.apis["builder1"].call(path)).status != 200:
            await asyncio.sleep(0.1)
        return reply


class Judge:
    def __init__(self, run: Run) -> None:
        self.run, self.pages, self.files, self.judged, self.wrong = run, run.pages, run.files, Counter[tuple[str, str]](), Counter[tuple[str, str]]()
        self.height = {entry["id"]: height for height, page in run.pages.items() for entry in page["items"]}
        self.accounts = {account: [s for s in run.sent if s.account == account and s.id in self.height] for account in ACCOUNTS}
        self.replicated = {s.id: reply.answered for sent, reply in run.receipts if reply.status == 200 for s in sent}

    def check(self, name: str, what: str, held: bool, *details: object) -> None:
        self.judged[name, what] += 1
        self.wrong[name, what] += not held
        if not held and self.wrong[name, what] <= 3:
            print(f"WRONG: {name}, {what}: {details!r:.700}")

    def denial(self, name: str, what: str, height: int | None, reply: Reply) -> None:
        if name in HONEST:
            age = reply.sent - self.run.final_at.get(height or 0, reply.sent)
            self.check(name, what, age < STALE_MS, height, age, (reply.sent - self.run.began) / 1000, reply.body)

    def state(self, name: str, item: Sent, told: Json, reply: Reply) -> None:
        height = self.height.get(item.id)
        if told["state"] == "included":
            self.check(name, "included", told["final"] and told["height"] == height and told["expiry_ms"] == item.expiry, told, height)
        elif told["state"] in ("never", "expired") or told.get("needs_body"):  # which is how an ID is denied
            self.check(name, "never", height is None, told, height)
        elif told["state"] not in ("unknown", "pruned"):
            self.denial(name, "not final", height, reply)

    def lacks(self, name: str, item: Sent, searched: Json) -> None:
        height = self.height.get(item.id, -1)
        ruled_out = searched.get("expires_after_ms", 0) < item.expiry <= searched.get("expires_by_ms", 0)
        self.check(name, "searched", height < 0 or not ruled_out and not searched.get("from_height", 0) <= height <= searched.get("to_height", 0), item, height, searched)

    def answer(self, name: str, kind: str, about: Any, reply: Reply) -> None:
        told = reply.json()
        self.check(name, "status", reply.status in (0, 200, 404, 429, 503), kind, reply.body)
        match kind, reply.status:
            case "fates", 200:
                for place, (item, fate) in enumerate(zip(2 * about, told["items"], strict=True)):  # by body, and then by ID
                    self.check(name, "never needs a body", not (fate.get("needs_body") if place < len(about) else fate["state"] == "never" or fate.get("missed")), place, fate)
                    self.state(name, item, fate, reply)
            case "story", 200:
                self.state(name, about, told, reply)
            case "story", 404:
                self.lacks(name, about, told.get("searched", {}))
                self.denial(name, "404", self.height.get(about.id), reply)
            case "account", 200:
                self.account(name, about[0], about[1], reply)
            case "list", 200:
                heights = [batch["height"] for batch in told["batches"]]
                self.check(name, "list", heights == list(range(min(heights, default=0), max(heights, default=-1) + 1)), told)
                self.denial(name, "list", max(heights, default=0) + 1, reply)
                self.check(name, "list", name not in HONEST or heights[:1] == [1] or "incomplete" in told, heights[:1])
            case "batch", 200:
                self.check(name, "batch", reply.body == self.files[about], about)
            case "page", 200:
                self.check(name, "batch", told["items"] == self.pages[about]["items"][:5], about)
            case "batch" | "page", 404:
                self.denial(name, "404", about, reply)
            case "evidence", 200:
                self.check(name, "evidence", self.height.get(about[0].id) == about[1], about)
            case "evidence", 404:
                self.lacks(name, about[0], told.get("searched", {}))
                self.denial(name, "404", about[1] if self.height.get(about[0].id) == about[1] else None, reply)

    def account(self, name: str, account: str, pool: Reply, reply: Reply) -> None:
        told = reply.json()
        listed, pending = {entry["id"]: entry["height"] for entry in told["items"]}, {entry["id"] for entry in pool.json().get("items", [])}
        self.check(name, "account", len(listed) == len(told["items"]) and all(self.height.get(i) == height for i, height in listed.items()), account)
        for item in self.accounts[account]:
            if item.id not in listed:
                self.lacks(name, item, told["searched"])
                if name in HONEST and pool.status == 200 and "incomplete" not in told and self.replicated.get(item.id, pool.sent) < pool.sent - STALE_MS:
                    self.check(name, "pool, then list", item.id in pending, item, self.height[item.id], (pool.sent - self.run.began) / 1000, told["searched"])

    def receipt(self, sent: list[Sent], reply: Reply) -> None:
        for item, story in zip(sent, reply.json().get("items", []), strict=reply.status == 200):
            self.state("submissions", item, story, reply)
        if reply.status > 200 and reply.json()["code"] not in ("disk_failing", "unconfirmed", "removed", "timeout", "internal"):
            self.check("submissions", "refusal", not any(item.id in self.height for item in sent), reply.body)

    def stream(self, name: str, events: list[tuple[float, str, bytes]]) -> None:
        """Between gaps, each batch follows the last, and its items were announced. Each announced item ends."""
        last, gap, since, sent_at = None, True, events[0][0], {s.id: s.at for s in self.run.sent}
        announced, ended, included = set[str](), set[str](), set[str]()
        open_items, decided = dict[str, int](), dict[int, Json]()
        for at, event, data in events:
            items = {item.id.hex(): item.expiry for item in items_in(data[8:])} if event in ("bodies", "included", "expired") else {}
            if event == "gap":
                reason = json.loads(data)["reason"]
                self.judged[name, "gap: " + reason] += 1
                gap, decided = True, {}
                if reason != "items":  # which excuses only a missing announcement
                    last, open_items, since = None, {}, at
            elif event == "bodies":
                announced |= items.keys()
                open_items |= items
            elif event == "included":
                self.check(name, "event included", all(self.height.get(i) == int.from_bytes(data[:8]) for i in items), data[:8])
                included |= items.keys()
                ended |= items.keys()
            elif event == "expired":
                self.check(name, "event expired", not items.keys() & self.height.keys(), data[:8])
                ended |= items.keys()
            elif event == "decided":
                decided[json.loads(data)["height"]] = json.loads(data)
            elif event == "batch":
                told = json.loads(data)
                ids = {entry["id"] for entry in self.pages[told["height"]]["items"]}
                self.check(name, "event batch", told["items"] == len(ids) and (last is None or told["height"] - 1 == last and ids <= included), told, last)
                self.check(name, "event decided", decided.get(told["height"], told) | {"final": True} == told, told, decided.get(told["height"]))
                missed = [i for i in ids - announced if sent_at[i] > since]
                self.check(name, "announced", gap or not missed, told, len(missed), (at - self.run.began) / 1000)
                last, gap = told["height"], False
        if name in HONEST:
            self.check(name, "all end", open_items.keys() <= ended, len(open_items.keys() - ended))


async def network_faults(run: Run) -> None:
    for kind, seconds, names in [("full", 12, ["plain"]), ("kill", 5, ["builder0"]), ("pause", 6, ["builder0"]), ("pause", 14, ["builder2", "builder3"]),
                                 ("empty", 2, ["builder0"]), ("kill", 14, RELAYS), ("pause", 5, ["relay0", "relay1"]), ("empty", 1, BUILDERS), ("old", 2, ["builder0"])]:
        await asyncio.sleep(7)
        await run.fault(kind, seconds, *names)


async def new_builders(run: Run) -> None:
    await run.fault("kill", 0, *UPSTREAMS)  # which leaves an old disk from before the changes
    for name in BUILDERS:
        await asyncio.sleep(15)
        await run.replace(name)


async def replaced_batches(run: Run) -> None:
    """With no relay to witness them, the builders forget batches that they have decided."""
    for _ in range(3):
        await asyncio.sleep(8)
        await run.fault("kill", 0, *BUILDERS)
        await run.until_synced(*BUILDERS)
        await asyncio.sleep(6)
        run.kill(*RELAYS)
        await asyncio.sleep(5)
        await run.fault("old", 0, *BUILDERS)
        run.start(*RELAYS)
        await run.until_synced(*BUILDERS)


async def lost_batches(run: Run) -> None:
    """Only the followers keep the batches so far, and then only `plain` does. The chain halts first, so that the record has them all."""
    await run.fault("kill", 0, "fooled")
    await asyncio.sleep(20)
    run.kill(*RELAYS)
    await asyncio.sleep(3)
    run.lost = max(run.pages)
    for relay in RELAYS:
        shutil.rmtree(run.folder / relay / "pieces")
    await run.fault("empty", 0, *BUILDERS)
    run.start(*RELAYS)
    await run.fault("empty", 0, "wary")
    await run.until_synced(*BUILDERS)
    for kind, name in ("old", "fooled"), ("empty", "second"), ("empty", "wary"):
        await run.fault(kind, 0, name)
        await asyncio.sleep(10)


def plays(run: Run, name: str) -> list[Coroutine[None, None, None]]:
    return {
        "disks": lambda: [run.lie(130), *(run.harass(follower, 130) for follower in UPSTREAMS)],
        "network": lambda: [run.lie(110), network_faults(run), run.harass("wary", 100)],
        "roster": lambda: [run.lie(100), new_builders(run), *(run.harass(follower, 100) for follower in ("fooled", "second"))],
        "replaced": lambda: [replaced_batches(run)],
        "lost": lambda: [lost_batches(run)],
    }[name]()


async def play(run: Run, name: str) -> bool:
    await run.command("genesis", "--relays=4", "--builders=4", "--prover=free", "--port=7400", "--no-exit-queue")
    await run.command("genesis", "--relays=1", "--builders=1", "--prover=free", "--port=7500", "--dir=other")
    liar = await asyncio.start_server(run.liar.serve, "127.0.0.1", PORTS["liar"])
    run.start(*RELAYS, *BUILDERS, *UPSTREAMS, "other/relay0", "other/builder0")
    await run.until_synced(*RELAYS, *BUILDERS, *UPSTREAMS)
    asked = [*UPSTREAMS, "builder1"]
    async with asyncio.TaskGroup() as tasks:
        chain = tasks.create_task(run.read_chain())
        clients = [tasks.create_task(run.subscribe(node)) for node in asked]
        await asyncio.sleep(4)
        load = tasks.create_task(run.load())
        await asyncio.sleep(3)
        clients += [tasks.create_task(run.ask(node)) for node in asked]
        await asyncio.gather(*plays(run, name))
        await run.until_synced(*RELAYS, *BUILDERS)
        await asyncio.sleep(5)
        run.loading = False
        await load
        await asyncio.sleep(25)  # until every item has ended
        for client in clients:
            client.cancel()
        while max(run.pages) < max(run.final_at) + 3:
            await asyncio.sleep(0.2)
        chain.cancel()
    judge = Judge(run)
    for answer in run.answers:
        judge.answer(*answer)
    for receipt in run.receipts:
        judge.receipt(*receipt)
    for node, events in run.streams.items():
        judge.stream(node, events)
    checkpoint = (await run.get("/v1/status")).json()["chain"]["checkpoint"]
    for node in UPSTREAMS:
        synced = await run.apis[node].call("/readyz" if run.lost else "/syncz")
        judge.check(node, "recovers", synced.status == 200 and (await run.fetch(node, f"/v1/batches/{run.lost + 1}")).status == 200, synced.body)
        judge.check(node, "recovers", (await run.fetch(node, "/v1/roster")).status == 200, "its roster")
        (run.folder / "history").write_bytes(await run.command("roster", "history", "--api", f"127.0.0.1:{PORTS[node]}"))
        for item, height in run.draw.sample(sorted(place for place in judge.height.items() if place[1] > run.lost), 8):
            (run.folder / "evidence").write_bytes((await run.fetch(node, f"/v1/batches/{height}/items/{item}")).body)
            said, = await asyncio.gather(run.command("verify", "--checkpoint", checkpoint, "--roster=history", "--item", item, "evidence"), return_exceptions=True)
            judge.check(node, "verifies", isinstance(said, bytes) and b"Final" in said, height, said)
    liar.close()
    print(f"{len(run.sent)} items, {len(judge.height)} included in {len(run.pages)} batches; {len(run.answers)} answers; lies: {dict(run.liar.told)}")
    for node in [*asked, "submissions"]:
        print(node, {what: count for (of, what), count in sorted(judge.judged.items()) if of == node})
    print("wrong:", dict(+judge.wrong))
    return not +judge.wrong and all(judge.judged[node, what] for node in asked for what in ("included", "never", "searched", "account", "batch", "evidence", "event included"))


if __name__ == "__main__":
    whole = Run(Path(sys.argv[1]).resolve(), Path(tempfile.mkdtemp()), int(sys.argv[3]) if sys.argv[3:] else 1)
    try:
        passed = asyncio.run(play(whole, sys.argv[2]))
    finally:
        whole.kill(*whole.processes)
    if not passed:
        sys.exit(f"The folders and logs are in {whole.folder}")
    shutil.rmtree(whole.folder)
