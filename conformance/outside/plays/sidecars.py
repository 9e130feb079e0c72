"""What runs beside a node."""

import asyncio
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
        n.record.direct.append((52, status == 403, f"{path} with no token: {status}"))
    await n.at(48)
    a, b = n.relays[4:6]
    await n.kill([a, b])
    files = lambda: {path: path.read_bytes() for path in a.disk.rglob("*") if path.is_file()}
    before = files()
    code, *_ = await asyncio.wait_for(n.command("relay", "--genesis", b.genesis, "--key", b.key, "--dir", a.disk, "--api", f"{b.host}:19000"), 10)
    n.record.direct.append((54, code == 2 and files() == before, f"a relay on another's folder exits with {code}"))
    n.start([a, b])
    await n.at(58)
