"""upgrade.py WORK [WAY...]

The body of `run`, which leaves the builds in WORK. Each way upgrades a network of real processes under load, and checks what clients were told.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from threading import Event
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import tomllib

REPO, WORK = Path(__file__).parents[2], Path(sys.argv[1]).resolve()
FIRST, LAST, NOW = "dc2b026", "5d0383a8", "now"
OLD_TREE = WORK / LAST
PATIENCE_S = 150  # only stops a broken run from hanging
LOAD_S, PAUSE_S = 12, 0.2  # of a spell of load, and between one client's items
HEAD_BYTES, PROOF_BYTES, BUNDLE = 107, 131072, 250
SHOP, TILL = "11" * 32, "22" * 32  # the load pays the first, and the recipes the second
http = build_opener(ProxyHandler({}))


@dataclass(frozen=True)
class Way:
    release: str
    port: int
    # A patient way follows every step of the changelog, goes back once where that is allowed, and has shards and an amended roster.
    # The others leave out the wait of 120 s, stop with items pending, and then meet the last release's clients.
    patient: bool


WAYS = {
    "last-patient": Way(LAST, 7400, True),
    "last-pending": Way(LAST, 7500, False),
    "first-patient": Way(FIRST, 7600, True),
    "first-pending": Way(FIRST, 7700, False),
}


def require(holds: object, *what: object) -> None:
    if not holds:
        raise AssertionError(*what)


def until(what: str, done: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (answer := done()):
        require(time.monotonic() < deadline, f"waited in vain for {what}")
        time.sleep(0.2)
    return answer


def call(url: str, body: bytes | None = None) -> tuple[int, bytes]:
    try:
        with http.open(url, body, timeout=40) as answer:
            return answer.status, answer.read()
    except HTTPError as error:
        return error.code, error.read()
    except OSError:
        return 0, b""


def fetch(url: str, body: bytes | None = None) -> bytes:
    """Retries only what the API says to retry. So a 404 for something that the network had is a failure."""

    def attempt() -> bytes:
        status, said = call(url, body)
        require(status in (0, 200, 429, 503), url, status, said)
        return said if status == 200 else b""

    return bytes(until(url, attempt))


def offer(url: str, body: bytes) -> Any:
    """Returns a relay's acknowledgement, or None. A valid item may be refused, and never rejected."""
    status, said = call(url, body)
    require(status in (0, 200, 202, 429, 503), url, status, said)
    return json.loads(said) if status in (200, 202) else None


def read(url: str, body: object = None) -> Any:
    return json.loads(fetch(url, None if body is None else json.dumps(body).encode()))


class Network:
    def __init__(self, name: str) -> None:
        self.name, self.way, self.dir = name, WAYS[name], WORK / "nets" / name
        self.dir.mkdir(parents=True)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.relays, self.builders = [f"relay{n}" for n in range(4)], [f"builder{n}" for n in range(4)]
        self.accepted: dict[str, tuple[str, str, int]] = {}  # by ID: its relay, its answer and its expiry
        self.began = time.monotonic()

    def say(self, text: str) -> None:
        print(f"{self.name:13} {time.monotonic() - self.began:4.0f} s  {text}", flush=True)

    def url(self, node: str) -> str:
        return "http://" + str(tomllib.loads((self.dir / f"{node}.toml").read_text())["api"])

    def command(self, release: str, *words: object) -> str:
        done = subprocess.run([WORK / release / "bin/tidewater", *map(str, words)], cwd=self.dir, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        require(done.returncode == 0, release, words, done.returncode, done.stdout, done.stderr)
        return done.stdout

    def start(self, release: str, nodes: list[str], *flags: str) -> None:
        for node in nodes:
            with (self.dir / f"{node}.{release}.log").open("a") as log:
                self.running[node] = subprocess.Popen([WORK / release / "bin/tidewater", node[:-1], "--config", f"{node}.toml", *flags], cwd=self.dir, stderr=log)

    def stop(self, nodes: list[str], how: signal.Signals = signal.SIGTERM) -> None:
        for node in nodes:
            self.running[node].send_signal(how)
        for node in nodes:
            status = self.running.pop(node).wait(PATIENCE_S)
            require(how == signal.SIGKILL or status == 0, node, "exited with", status)

    def await_probe(self, probe: str, nodes: list[str]) -> None:
        for node in nodes:
            fetch(self.url(node) + probe)

    def launch(self) -> None:
        release, port = self.way.release, self.way.port
        shape = ["--relays", 4] if not self.way.patient else ["--relays", 7, "--spare-relays", 1, "--shards", 2, "--fan-in", 4]
        self.command(release, "genesis", *shape, "--builders", 4, "--prover", "free", "--rating", 20000, "--port", port)
        self.relays = sorted(path.stem for path in self.dir.glob("relay?.toml"))
        if release == LAST:
            self.plug_in_provers("relay1", "builder1")
        self.start(release, self.relays + self.builders)
        self.await_probe("/readyz", self.relays + self.builders)
        if self.way.patient:
            self.admit("relay7")

    def plug_in_provers(self, *nodes: str) -> None:
        """These stand for an operator's own provers, which nobody upgrades."""
        for node in nodes:
            command = [WORK / LAST / "bin/tidewater", "prover", "--socket", f"{node}.sock"]
            self.running[f"{node}.sock"] = subprocess.Popen(list(map(str, command)), cwd=self.dir, stderr=subprocess.DEVNULL)
            with (self.dir / f"{node}.toml").open("a") as settings:
                print(f'prover_socket = "{node}.sock"', file=settings)

    def admit(self, relay: str) -> None:
        release, port, api = self.way.release, self.way.port + 50, self.url("builder0")
        (self.dir / f"{relay}.json").write_text(self.command(release, "keygen", "relay", "--key", f"{relay}.key", "--address", f"127.0.0.1:{port + 1}"))
        (self.dir / f"{relay}.toml").write_text(f'key = "{relay}.key"\ndir = "{relay}"\napi = "127.0.0.1:{port}"\n')
        self.start(release, [relay], "--join", api)
        (self.dir / "request.json").write_text(self.command(release, "roster", "join", f"{relay}.json", "--api", api))
        for signer in relay, *self.builders:
            self.command(release, "roster", "sign", "request.json", "--key", f"{signer}.key", "--api", api)
        self.command(release, "roster", "submit", "request.json", "--api", api)
        self.relays.append(relay)
        self.await_probe("/readyz", [relay])

    def send(self, release: str, relay: str, ack: str, ended: Event) -> None:
        """One client. Its nonces make its items its own, and they live for as long as a relay allows."""
        url = self.url(relay) + "/v1/items" + ("" if release == FIRST else f"?ack={ack}")
        with subprocess.Popen([WORK / release / "bin/tidewater", "prove", "--stdin", "--lifetime", "115s"], cwd=self.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as prover:
            assert prover.stdin and prover.stdout
            while not ended.wait(PAUSE_S):
                prover.stdin.write(json.dumps({"target": SHOP, "nonce": str(time.time_ns())}).encode() + b"\n")
                prover.stdin.flush()
                if story := offer(url, prover.stdout.read(HEAD_BYTES + PROOF_BYTES)):
                    self.accepted[story["id"]] = relay, "accepted" if release == FIRST else ack, story["expiry_ms"]

    def send_bundles(self, release: str, ended: Event) -> None:
        """Makes relay 0 a gateway, whose log and stories have files of other kinds."""
        while not ended.wait(5 * PAUSE_S):
            lines = "".join(json.dumps({"target": SHOP, "nonce": str(time.time_ns() + n)}) + "\n" for n in range(BUNDLE))
            bundle = subprocess.check_output([WORK / release / "bin/tidewater", "prove", "--bundle", "--lifetime", "115s"], cwd=self.dir, input=lines.encode())
            if said := offer(f"{self.url('relay0')}/v1/bundles?items={BUNDLE}", bundle):
                self.accepted |= {story["id"]: ("relay0", "replicated", story["expiry_ms"]) for story in said["items"]}

    @contextmanager
    def load(self, release: str) -> Iterator[None]:
        ended = Event()
        with ThreadPoolExecutor(2 * len(self.relays) + 1) as pool:
            clients = [pool.submit(self.send, release, relay, ack, ended) for relay in self.relays for ack in ("logged", "replicated")]
            if self.way.release == LAST:
                clients.append(pool.submit(self.send_bundles, release, ended))
            try:
                yield
            finally:
                ended.set()
        for client in clients:
            client.result()

    def final_height(self, node: str) -> int:
        return int(read(self.url(node) + "/v1/status")["chain"].get("checkpoint", "0").partition(":")[0])

    def await_height(self, node: str, height: int) -> None:
        until(f"batch {height} at {node}", lambda: self.final_height(node) >= height)

    def ending(self, node: str, item: str) -> Any:
        return until(f"the end of {item}", lambda: (story := read(f"{self.url(node)}/v1/items/{item}")).get("final") and story)

    def fates(self, node: str, questions: list[Any]) -> Any:
        def told() -> Any:
            fates = read(self.url(node) + "/v1/fates", {"items": questions})["items"]
            return all(fate["state"] != "unknown" for fate in fates) and fates

        return until(f"fates at {node}", told)

    def listed(self, builder: str, recipient: str) -> Iterator[Any]:
        url = f"{self.url(builder)}/v1/items?recipient={recipient}&limit=500"
        yield from (page := read(url))["items"]
        while page.get("next"):
            yield from (page := read(f"{url}&cursor={page['next']}"))["items"]

    def items_in(self, height: int, builder: str = "builder0") -> Iterator[Any]:
        page: Any = {"next": 0}
        while "next" in page:
            page = read(f"{self.url(builder)}/v1/batches/{height}/items?limit=5000&from={page['next']}")
            yield from page["items"]


class History:
    """What the old release has told as final: the batches, and evidence of an item in each."""

    def __init__(self, net: Network) -> None:
        self.net, api = net, net.url("builder0")
        self.network, top = read(api + "/v1/status")["network"], net.final_height("builder0")
        self.bare = {height: fetch(f"{api}/v1/batches/{height}?commit=false") for height in range(1, top + 1)}
        self.heights = {entry["id"]: height for height in self.bare for entry in net.items_in(height)}
        self.samples = {height: item for item, height in self.heights.items()}
        require(len(self.samples) > 1, "the old release included too little")
        for height, item in self.samples.items():
            (net.dir / f"old-{height}.batch").write_bytes(fetch(f"{api}/v1/batches/{height}"))
            (net.dir / f"old-{height}.evidence").write_bytes(fetch(f"{api}/v1/batches/{height}/items/{item}"))

    def check(self, old_verifier: str) -> None:
        net = self.net
        for node in net.relays + net.builders:
            status = read(net.url(node) + "/v1/status")
            require(status["network"] == self.network and not (status["disk_damage"] or status["items_lost"] or status.get("bans")), node, status)
        for builder in net.builders:
            for height, bare in self.bare.items():
                require(fetch(f"{net.url(builder)}/v1/batches/{height}?commit=false") == bare, builder, "has another batch", height)
        (net.dir / "history.json").write_text(net.command(NOW, "roster", "history", "--api", net.url("builder0")))
        checkpoint = net.command(NOW, "checkpoint", "--api", net.url("relay0")).strip()
        trusting = ["verify", "--checkpoint", checkpoint, "--roster", "history.json", "--heads-from", net.url("builder1")]
        for height, item in self.samples.items():
            (net.dir / f"new-{height}.batch").write_bytes(fetch(f"{net.url('builder2')}/v1/batches/{height}"))
            (net.dir / f"new-{height}.evidence").write_bytes(fetch(f"{net.url(net.relays[height % len(net.relays)])}/v1/batches/{height}/items/{item}"))
            for release, files in (NOW, "old"), (NOW, "new"), (old_verifier, "new"):
                for kind in "batch", "evidence":
                    said = net.command(release, *trusting, "--height", height, "--item", item, f"{files}-{height}.{kind}")
                    require("Final" in said, release, files, height, kind, said)
        net.say(f"{len(self.bare)} old batches are unchanged at every builder; {len(self.samples)} of them and their evidence verify, saved and fetched, by this release and {old_verifier}")


def check_items(net: Network, history: History) -> dict[str, int]:
    """Each acknowledged item is in one batch, and its relay, every builder and every node's fates name that batch. It returns the heights."""
    told = {}
    for item, (relay, ack, _) in reversed(net.accepted.items()):
        story = net.ending(relay, item)
        require(story["state"] == "included", relay, ack, story)
        told[item] = story["height"]
    for builder in net.builders:
        net.await_height(builder, max(told.values()))
    places = [(entry["id"], height) for height in range(1, net.final_height("builder3") + 1) for entry in net.items_in(height, "builder3")]
    heights = dict(places)
    require(len(heights) == len(places), "an item is in two batches")
    require(told.items() <= heights.items(), "relays name other batches", told.items() - heights.items())
    require(history.heights.items() <= heights.items(), "final items have moved")
    questions = [{"id": item, "expiry_ms": expiry} for item, (_, _, expiry) in net.accepted.items()]
    for node in net.relays + net.builders:
        for at in range(0, len(questions), 1000):
            for fate in net.fates(node, questions[at : at + 1000]):
                require(fate["state"] == "included" and fate["height"] == told[fate["id"]], node, fate)
    for builder in net.builders:
        listed = {story["id"]: story["height"] for story in net.listed(builder, SHOP)}
        require(told.items() <= listed.items(), builder, "does not list", told.items() - listed.items())
    net.say(f"all {len(told)} acknowledged items are included once, by the batches, their stories, the account's list and every node's fates")
    return told


def stop_patiently(net: Network) -> History:
    """Steps 3 to 6 of the changelog, up to the start of the builders, with one use of the way back."""
    old = net.way.release
    with net.load(old):
        time.sleep(LOAD_S)
    time.sleep(120)
    for going_back in True, False:
        history = History(net)
        net.stop(net.relays + net.builders)
        for relay in net.relays:
            subprocess.run(["cp", "-a", relay, f"{relay}.copy"], cwd=net.dir, check=True)
        net.start(NOW, net.relays)
        net.await_probe("/v1/status", net.relays)
        if going_back:
            net.stop(net.relays)
            for relay in net.relays:
                shutil.rmtree(net.dir / relay)
                (net.dir / f"{relay}.copy").rename(net.dir / relay)
            net.start(old, net.relays + net.builders)
            net.await_probe("/readyz", net.relays + net.builders)
            net.command(old, "submit", "--relay", net.url("relay0"), "--wait")
            net.say("went back to the copies, and the old release goes on")
    for relay in net.relays:
        shutil.rmtree(net.dir / f"{relay}.copy")
    return history


def stop_with_items_pending(net: Network) -> History:
    """The load goes on while the chain halts and the nodes stop, half of them by a kill."""
    with net.load(net.way.release):
        time.sleep(LOAD_S)
        history = History(net)
        net.stop(net.builders[:1])
        net.stop(net.builders[1:2], signal.SIGKILL)
        time.sleep(3)
        net.stop(net.builders[2:3], signal.SIGKILL)
        net.stop(net.builders[3:])
        time.sleep(1)
        net.stop(net.relays[:2], signal.SIGKILL)
        net.stop(net.relays[2:])
    net.start(NOW, net.relays)
    return history


def turn_order_on(net: Network) -> None:
    path = net.dir / "genesis.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"ordered": True}))
    with net.load(NOW):
        for node in net.relays + net.builders:
            net.stop([node])
            net.start(NOW, [node])
            net.await_probe("/syncz" if node in net.builders else "/readyz", [node])
    net.say("order is on, after a restart of each node in turn")


def commands_of(page: str) -> str:
    return "".join(re.findall(r"^```sh\n(.*?)^```", (OLD_TREE / "docs" / page).read_text(), re.MULTILINE | re.DOTALL))


def shell(net: Network, folder: str, commands: str, *, program: str = LAST, library: Path = OLD_TREE, recipes: Path = OLD_TREE) -> str:
    """Runs commands in a folder, with one release's binary, one tree's Python client and one tree's recipes."""
    home = net.dir / folder
    (home / "devnet").mkdir(parents=True, exist_ok=True)
    endpoints = {"relays": [net.url(node) for node in net.relays], "builders": [net.url(node) for node in net.builders]}
    (home / "devnet/endpoints.json").write_text(json.dumps(endpoints))
    for place in home, home / "devnet":
        shutil.copy(net.dir / "genesis.json", place)
    env = os.environ | {
        "PATH": f"{WORK / program / 'bin'}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(library / "client/python/src"),
        "PYTHONDONTWRITEBYTECODE": "1",
        "REPO": str(recipes),
        "RELAY": ",".join(endpoints["relays"][:2]),
        "BUILDER": ",".join(endpoints["builders"][:2]),
    }
    with (home / "log").open("a") as log:
        script = f"trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n{commands}"
        done = subprocess.run(["bash", "-euxo", "pipefail", "-c", script], cwd=home, env=env, stdout=subprocess.PIPE, stderr=log, timeout=2 * PATIENCE_S, check=False)
    require(done.returncode == 0, f"see {home / 'log'}", done.stdout[-1000:])
    return done.stdout.decode(errors="replace")


def paid_to(net: Network, recipient: str) -> list[int]:
    """The nonces, in the order of the batches themselves."""
    top = max(map(net.final_height, net.relays + net.builders))
    net.await_height("builder0", top)
    return [int(entry["item"]["nonce"]) for height in range(1, top + 1) for entry in net.items_in(height) if entry["item"]["target"] == recipient]


KEEP_BOOKS = f"""test -e sender.key || tidewater keygen sender
mkdir -p sender.key.payments && touch sender.key.payments/begun.txt # the changelog's step
python3 "$REPO/examples/python/pay_once.py" "$RELAY" 7 {TILL} 250
seq 100 199 | sed "s/$/,{TILL},1/" > list.csv
python3 "$REPO/examples/python/send_bulk.py" "$RELAY" list.csv
"""


def meet_old_clients(net: Network) -> None:
    def page_of_commands(program: str) -> None:
        commands = commands_of("api.md")
        if program == NOW:  # the changelog's step for `verify --checkpoint`
            commands = re.sub(r'(curl .*) (-o (evidence|final\.batch) )', r"\1 -H 'Prefer: attestation' \2", commands)
        shell(net, f"api-{program}", commands, program=program)

    def recipes(program: str, library: Path = OLD_TREE) -> None:
        shop = shell(net, f"recipes-{program}-{library.name}", commands_of("recipes.md") + "echo $SHOP", program=program, library=library).split()[-1]
        require(paid_to(net, shop) == [17, *range(1, 5001), 18], "the recipes paid other than once, or out of order")

    def go_client(program: str) -> None:
        shell(net, f"go-{program}", f"wallet {net.url('relay1')} {net.url('builder1')}", program=program)

    def books() -> None:
        shell(net, "books", KEEP_BOOKS)
        shell(net, "books", KEEP_BOOKS, program=NOW, library=REPO, recipes=REPO)
        require(paid_to(net, TILL) == [7, *range(100, 200)], "the old books were paid other than once")

    with ThreadPoolExecutor(3) as pool:
        trials = [pool.submit(trial, program) for program in (LAST, NOW) for trial in (page_of_commands, recipes, go_client)]
        for trial in [*trials, pool.submit(recipes, NOW, REPO), pool.submit(books)]:
            trial.result()
    net.say(f"{LAST}'s api.md, recipes.md and Go client work, with its binary and with this one; this release's recipes take over its books")


def adopt(net: Network) -> None:
    """The last release's adopting.md, with its application and its rollup, on this tree's nodes."""
    commands = re.sub(r"^(REPO=|cd |go ).*\n", "", commands_of("adopting.md"), flags=re.MULTILINE)
    shell(net, "adopting", f'PORT=7800\nln -s "{WORK}"/now/bin/* .\n{commands}', program=NOW)
    net.say(f"{LAST}'s adopting.md, application and rollup work on this tree")


def play(name: str) -> bool:
    net = Network(name)
    try:
        net.launch()
        if name == "last-pending":
            shell(net, "books", KEEP_BOOKS)
        history = stop_patiently(net) if net.way.patient else stop_with_items_pending(net)
        stopped_at, before = time.time(), dict(net.accepted)
        net.start(NOW, net.builders)
        net.await_probe("/readyz", net.relays + net.builders)
        net.await_probe("/syncz", net.builders)
        net.say(f"upgraded: every node is ready {time.time() - stopped_at:.1f} s after the builders' start")
        with net.load(NOW):
            time.sleep(LOAD_S)
        if net.way.release == FIRST:
            history.check(FIRST)  # which refuses a genesis file with order
            turn_order_on(net)
        require(len(net.accepted) > len(before), "the new release accepted nothing")
        heights = check_items(net, history)
        history.check(LAST)
        if not net.way.patient:
            dates = {height: read(f"{net.url('builder0')}/v1/batches/{height}/items?limit=1")["batch"]["time_ms"] for height in set(heights.values())}
            pending = Counter(ack for item, (_, ack, _) in before.items() if dates[heights[item]] > 1000 * stopped_at)
            net.say(f"pending across the upgrade: {dict(pending)}")
            require(pending.keys() == {ack for _, ack, _ in before.values()}, "too little was pending")
            meet_old_clients(net)
        if name == "last-pending":
            adopt(net)
        net.stop(net.relays + net.builders)
    except (AssertionError, OSError, subprocess.SubprocessError):
        net.say("FAILED\n" + traceback.format_exc())
        return False
    finally:
        net.stop(list(net.running), signal.SIGKILL)
    net.say("passed")
    return True


if __name__ == "__main__":
    with ThreadPoolExecutor(len(WAYS)) as players:
        sys.exit(0 if all(list(players.map(play, sys.argv[2:] or WAYS))) else 1)
