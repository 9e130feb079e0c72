"""What runs beside a node."""

import asyncio
import contextlib
import json
import random
import re
import signal
import subprocess

from record import now

from .play import play, sleep


def start_prover(n, node):
    path = n.folder / f"{node.name}.sock"
    path.unlink(missing_ok=True)
    node.prover = subprocess.Popen([n.binary, "prover", "--genesis", n.folder / "genesis.json", "--socket", path], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    n.helpers.append(node.prover)
    node.flags = ["--prover-socket", path]


async def with_sidecars(n):
    for node in (n.relays[0], n.builders[0]):
        start_prover(n, node)
    n.builders[1].flags = ["--app-socket", n.folder / "absent.sock"]
    n.builders[2].flags = ["--token", "secret", "--pprof"]
    await sleep(1)


async def expect_refused(n, node, genesis, folder):
    files = lambda: {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    before = files()
    code, *_ = await asyncio.wait_for(n.command(node.role, "--genesis", genesis, "--key", node.key, "--dir", folder, "--api", f"{node.host}:19000"), 10)
    n.expect(54, code == 2 and files() == before, f"a {node.role} on another's folder exits with {code}")


@play(prepare=with_sidecars, lifetime=(15, 30))
async def sidecars(n):
    """A relay's and a builder's provers die and hang, a builder's application is absent, strangers ask to seal, and a node is given another's folder."""
    owners = [n.relays[0], n.builders[0]]
    await n.at(8)
    fault = n.begin("prover", owners)
    for node in owners:
        node.prover.kill()
    await sleep(3)
    await n.bounce(owners[:1], 0.2)
    await sleep(3)
    for node in owners:
        start_prover(n, node)
    await n.ready(owners)
    await sleep(1)
    fault.end = now()
    await n.at(26)
    fault = n.begin("prover", owners)
    for how, wait in ((signal.SIGSTOP, 13), (signal.SIGCONT, 1)):
        for node in owners:
            node.prover.send_signal(how)
        await sleep(wait)
    fault.end = now()
    for path, body in (("/v1/batches", b"{}"), ("/debug/pprof/heap", None)):
        status = (await n.builders[2].api.call(path, body)).status
        n.expect(52, status == 403, f"{path} with no token: {status}")
    await n.at(48)
    a, b = n.relays[4:6]
    await n.kill([a, b])
    await expect_refused(n, b, b.genesis, a.disk)
    n.start([a, b])
    await n.at(58)


@play(prepare=with_sidecars, rate=10, asking=0.3, cores=1, lifetime=(15, 25))
async def stopped_while_provers_hang(n):
    """A relay and a builder get SIGTERM while their provers hang."""
    owners = [n.relays[0], n.builders[0]]
    await n.at(6)
    fault = n.begin("prover", owners)
    for node in owners:
        node.prover.send_signal(signal.SIGSTOP)
    await sleep(3)
    asked = now()
    await n.stop(owners)
    n.expect(16, now() - asked < 5000, f"they took {now() - asked:.0f} ms to stop")
    for node in owners:
        node.prover.send_signal(signal.SIGCONT)
    n.start(owners)
    fault.end = now()
    await sleep(12)


@play(relays=3, builders=1, rate=5, asking=0.3, cores=1, lifetime=(10, 20))
async def another_networks_folder(n):
    """A relay and a builder are each started on their own folder, with their own key, and the genesis file of another network."""
    await n.at(6)
    for node in (n.relays[0], n.builders[0]):
        other = node.disk.with_suffix(".other")
        other.write_text(json.dumps(json.loads(node.genesis.read_text()) | {"seed": "2"}))
        await n.kill([node])
        await expect_refused(n, node, other, node.disk)
        n.start([node])
    await sleep(8)


class Application:
    """A checker and an orderer at one socket. It answers as its `mood` says."""
    WRONG = [b"HTTP/1.1 500 Oops\r\nContent-Length: 0\r\n\r\n", b"not HTTP\r\n\r\n", b'HTTP/1.1 200 OK\r\nContent-Length: 76\r\n\r\n{"top":["' + b"ab" * 32 + b'"]}']

    def __init__(self):
        self.mood, self.draw = "well", random.Random(1)

    async def serve(self, reader, writer):
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                if length := re.search(rb"content-length: (\d+)", head):
                    await reader.readexactly(int(length[1]))
                else:
                    await reader.readuntil(b"\r\n0\r\n\r\n")
                while self.mood == "hung":
                    await sleep(0.1)
                if self.mood == "dead":
                    return
                right = b"HTTP/1.1 204 No Content\r\n\r\n" if b"/check" in head else b'HTTP/1.1 200 OK\r\nContent-Length: 14\r\n\r\n{"rest":"age"}'
                writer.write(self.draw.choice(self.WRONG) if self.mood == "wrong" else right)


async def with_an_application(n):
    n.application = Application()
    await asyncio.start_unix_server(n.application.serve, n.folder / "app.sock", limit=1 << 22)
    for node in n.relays[:1] + n.builders:
        node.flags = ["--app-socket", n.folder / "app.sock"]


@play(prepare=with_an_application, lifetime=(10, 20), asking=0.5)
async def applications_fail(n):
    """One relay's checker, and every builder's orderer, hang, die and answer wrongly. The relay restarts meanwhile."""
    relay = n.relays[0]
    await n.at(8)
    for mood in ("hung", "dead", "wrong"):
        fault, n.application.mood = n.begin("app", [relay]), mood
        await sleep(3)
        await n.bounce([relay], 0.2)
        await sleep(5)
        fault.end, n.application.mood = now(), "well"
        await sleep(4)
    await sleep(2)
    failing = [fault for fault in n.record.faults if fault.kind == "app"]
    for s in n.record.sends:
        if s.node == relay.number and s.habit == "plain" and s.status and s.said.get("code") != "not_ready":
            if any(f.start < s.sent and s.answered < f.end for f in failing):
                n.expect(51, s.said.get("code") == "checker_failing", f"while its checker fails, the relay says {s.status} {s.said.get('code')}")
            elif not any(f.start < s.answered and s.sent < f.end + 1000 for f in failing):
                n.expect(51, s.said.get("code") != "checker_failing", "`checker_failing` while the checker is well")
