"""Runs docs/recipes.md and its programs on a real network, through real proxies. It needs tidewater, nginx and haproxy on the PATH."""

import json
import os
import re
import shutil
import socket
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from types import SimpleNamespace

import httpx
import pytest
import tidewater
from tidewater import (
    CommandProver,
    Endings,
    Filter,
    Node,
    Payment,
    Record,
    ServiceProver,
    Wallet,
)

HERE = Path(__file__).parent
REPO = HERE.parent.parent
PATIENCE_S = 150  # only stops a broken test from hanging
PROXIES = {
    "nginx": ("nginx.conf", ["nginx", "-p", ".", "-g", "daemon off;", "-c"]),
    "haproxy": ("haproxy.cfg", ["haproxy", "-f"]),
    "round-robin": ("haproxy.cfg", ["haproxy", "-f"]),
}


def until(answer):
    for _ in range(10 * PATIENCE_S):
        with suppress(tidewater.TidewaterError):
            if said := answer():
                return said
        time.sleep(0.1)
    raise TimeoutError


@contextmanager
def running(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.fixture(scope="session")
def net(tmp_path_factory):
    folder = tmp_path_factory.mktemp("net")
    flags = ["--dir=.", "--relays=4", "--builders=4", "--followers=1", "--rating=20000", "--prover=free", "--traffic=100", "--block-interval=1s"]
    with (folder / "log").open("w") as log, running("tidewater", "devnet", *flags, cwd=folder, stdout=log, env=os.environ | {"TIDEWATER_TRUSTED_PROXY": "127.0.0.1"}):
        page = until(lambda: re.search(r"Watch it live.*(http://\S+?)/?\n", (folder / "log").read_text()))[1]
        endpoints = json.loads((folder / "endpoints.json").read_text())
        yield SimpleNamespace(folder=folder, page=page, nodes=[Node(url) for url in endpoints["relays"] + endpoints["builders"]], follower=endpoints["followers"][0])


@pytest.fixture(params=PROXIES)
def proxy(request, net, tmp_path, monkeypatch):
    """Starts a proxy for this network, and moves to an empty folder."""
    monkeypatch.chdir(tmp_path)
    shutil.copy(net.folder / "genesis.json", ".")
    until(lambda: [node.download("/readyz") for node in net.nodes] + [node.download("/syncz") for node in net.nodes[4:]])
    with proxying(request.param, [node.name for node in net.nodes]) as started:
        yield started


@contextmanager
def proxying(kind: str, addresses: list[str]):
    """Runs a proxy from its file in deploy/, for four relays and then four builders."""
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        relay, builder = (f"127.0.0.1:{free.getsockname()[1]}" for free in (first, second))
    places = {7300: relay, 7301: builder} | {7400 + 2 * i: address for i, address in enumerate(addresses)}
    name, command = PROXIES[kind]
    config = re.sub(r"127\.0\.0\.1:(\d+)", lambda port: places[int(port[1])], (REPO / "deploy" / name).read_text())
    Path(name).write_text(config.replace("balance source", "balance roundrobin") if kind == "round-robin" else config)
    with running(*command, name):
        until(lambda: Node(relay).status() and Node(builder).status())
        yield SimpleNamespace(relay=relay, builder=builder)


@contextmanager
def killed(net, index):
    httpx.post(f"{net.page}/kill?node={index}").raise_for_status()
    try:
        yield
    finally:
        httpx.post(f"{net.page}/start?node={index}", timeout=PATIENCE_S).raise_for_status()


def chain(net, recipient):
    """The nonces of the items to a recipient, in the order of the batches themselves."""
    def read(path):
        return json.loads(until(lambda: net.nodes[4].download(path)))

    nonces, top = [], max(until(node.status)["height"] for node in net.nodes)
    for height in range(1, top + 1):
        page = {"next": 0}
        while "next" in page:
            page = read(f"/v1/batches/{height}/items?limit=5000&from={page['next']}")
            nonces += [int(entry["item"]["nonce"]) for entry in page["items"] if entry["item"]["target"] == recipient]
    return nonces


def test_the_commands_of_the_page(net, proxy):
    run_the_page(net, proxy)


def test_the_commands_of_the_page_need_only_a_follower(net, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shutil.copy(net.folder / "genesis.json", ".")
    until(lambda: Node(net.follower).download("/readyz"))
    run_the_page(net, SimpleNamespace(relay=net.follower, builder=net.follower), trusted=True)


def test_endings_come_through_a_proxy_with_a_large_filter(net, proxy):
    accounts = [os.urandom(32).hex() for _ in range(50_000)]
    events = tidewater.subscribe(proxy.builder, Filter(recipients=accounts, events=["included"]), heartbeats=True)
    next(events)
    [story] = Wallet(proxy.relay).submit(CommandProver("genesis.json").prove(Payment(target=accounts[-1])))
    assert [body.id for body in next(event for event in events if isinstance(event, Endings)).items] == [story.id]


def run_the_page(net, proxy, trusted=False):
    commands = "".join(re.findall(r"^```sh\n(.*?)^```", (REPO / "docs/recipes.md").read_text(), re.MULTILINE | re.DOTALL))
    if trusted:  # a follower has no seat, so only this makes its word count
        commands = commands.replace('"$RELAY"', '"$RELAY" --trust "$RELAY"')
    env = os.environ | {"REPO": str(REPO), "RELAY": proxy.relay, "BUILDER": proxy.builder}
    said = subprocess.check_output(["bash", "-euc", f"trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n{commands}echo $SHOP"], env=env, text=True, timeout=PATIENCE_S)
    assert chain(net, said.split()[-1]) == [17, *range(1, 5001), 18]


def test_a_payer_that_is_killed_again_and_again_pays_once(net, proxy):
    shop = os.urandom(32).hex()
    subprocess.run(["tidewater", "keygen", "sender"], check=True)
    command = [sys.executable, HERE / "pay_once.py", proxy.relay, "17", shop, "250"]
    for seconds in 0.2, 0.4, 0.8, 1.6:
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(command, timeout=seconds, check=True)
    with killed(net, Node(proxy.relay).status()["index"]):
        subprocess.run(command, timeout=PATIENCE_S, check=True)
    assert chain(net, shop) == [17]


@pytest.mark.parametrize("proxy", ["round-robin"], indirect=True)
def test_a_payer_signs_again_for_an_item_that_reached_no_relay(net, proxy):
    shop = os.urandom(32).hex()
    subprocess.run(["tidewater", "keygen", "sender"], check=True)
    Path("sender.key.payments").mkdir()
    Path("sender.key.payments/begun.txt").touch()  # the changelog's step for a key that is older than the folder
    unsent = CommandProver("genesis.json", "sender.key").prove(Payment(nonce=17, target=shop), lifetime=0)
    with sqlite3.connect("payments.db") as db:
        db.execute("CREATE TABLE signed (invoice INTEGER, attempt INTEGER, bundle BLOB, PRIMARY KEY (invoice, attempt))")
        db.execute("INSERT INTO signed VALUES (17, 0, ?)", [bytes(unsent)])
    subprocess.run([sys.executable, HERE / "pay_once.py", proxy.relay, "17", shop, "250"], timeout=PATIENCE_S, check=True)
    assert [fate.state for fate in Wallet(proxy.relay).wait(unsent)] == ["never"]
    assert chain(net, shop) == [17]


@contextmanager
def resending(relay: str):
    """A proxy that loses a relay's answer to each submission, and passes on a second relay's rejection."""

    class Resender(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with suppress(OSError, httpx.HTTPError):  # its client may have been killed
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                answer = httpx.request(self.command, f"http://{relay}{self.path}", content=body, trust_env=False)
                if self.path.startswith("/v1/items?"):
                    answer = httpx.Response(422, json={"type": "urn:tidewater:problem:declined", "code": "declined", "status": 422})
                self.send_response_only(answer.status_code)
                self.end_headers()
                self.wfile.write(answer.content)

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Resender) as server:
        Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("proxy", ["round-robin"], indirect=True)
def test_the_command_and_the_recipe_share_a_record_behind_a_proxy_that_resends(net, proxy):
    shop = os.urandom(32).hex()
    subprocess.run(["tidewater", "keygen", "sender"], check=True)
    with resending(proxy.relay) as front, ThreadPoolExecutor(12) as pool:
        runs = []
        for invoice in "1", "2", "3":
            recipe = [sys.executable, HERE / "pay_once.py", front, invoice, shop, "250"]
            command = ["tidewater", "submit", "--until-included", "--sender=sender.key", f"--relay={front}", f"--name={invoice}", f"--nonce={invoice}", f"--target={shop}", "--amount=250"]
            for payer in {"1": [recipe], "2": [command], "3": []}[invoice]:  # each begins a record for the other
                with running(*payer) as process:
                    until(Path("sender.key.payments", invoice, "1.json").exists)
                    process.kill()
            runs += [pool.submit(subprocess.check_output, payer, text=True, timeout=PATIENCE_S) for payer in (recipe, command) * 2]
        assert len({run.result().splitlines()[-1] for run in runs}) == 3
    assert sorted(chain(net, shop)) == [1, 2, 3]


@pytest.mark.parametrize("proxy", ["round-robin"], indirect=True)
def test_payments_outlast_a_halt_that_is_longer_than_a_life(net, proxy):
    shop = os.urandom(32).hex()
    subprocess.run(["tidewater", "keygen", "sender"], check=True)
    wallet, prover = Wallet(proxy.relay, ack="logged"), CommandProver("genesis.json", "sender.key")
    command = ["tidewater", "submit", "--until-included", "--sender=sender.key", f"--relay={proxy.relay}", "--name=go", "--nonce=0", f"--target={shop}", "--lifetime=6s"]
    with ThreadPoolExecutor() as pool:
        with killed(net, 6), killed(net, 7):
            lines = [Payment(nonce=nonce, target=shop) for nonce in range(1, 21)]
            runs = [
                pool.submit(subprocess.run, command, check=True, timeout=PATIENCE_S),
                pool.submit(wallet.pay_all, Record("sender.key.payments", "python"), lines, prover=prover, genesis="genesis.json", lifetime=6, timeout=PATIENCE_S),
            ]
            until(lambda: len(list(Path().glob("sender.key.payments/*/1.json"))) == 2)
            time.sleep(10)
        for run in runs:
            run.result()
    assert all(Path("sender.key.payments", name, "4.json").exists() for name in ("go", "python"))  # each has issued again
    assert sorted(chain(net, shop)) == list(range(21))


def test_bundles_keep_their_order_though_their_relay_is_killed(net, proxy):
    shop, accepted = os.urandom(32).hex(), []
    bundles = CommandProver("genesis.json").prove_all([Payment(nonce=n, target=shop) for n in range(600)], per_bundle=200)
    with ThreadPoolExecutor() as pool, httpx.Client(event_hooks={"response": [lambda answer: accepted.append(answer.is_success)]}) as http:
        relay = Node(proxy.relay).status()["index"]
        sending = pool.submit(Wallet(Node(proxy.relay, http=http)).send_in_order, bundles)
        until(lambda: any(accepted))
        with killed(net, relay):
            fates = sending.result()
    assert [fate.height for fate in fates] == sorted(fate.height for fate in fates)
    assert chain(net, shop) == list(range(600))


def test_a_follower_misses_nothing_though_its_builder_is_killed(net, proxy):
    shop, sent, wallet = os.urandom(32).hex(), [], Wallet(proxy.relay, ack="logged")

    def pay():
        sent.extend(story.id for story in wallet.submit(CommandProver("genesis.json").prove(Payment(target=shop, payload=b"hi"))))

    def seen():
        return [line.split()[0] for line in Path("seen").read_text().splitlines() if line.endswith(" 6869")]

    with open("seen", "w") as out, running(sys.executable, HERE / "follow_pool.py", proxy.builder, shop, stdout=out):
        until(lambda: pay() or seen())
        sent.clear()
        with killed(net, 4 + Node(proxy.builder).status()["index"]):
            for _ in range(20):
                pay()
            until(lambda: set(seen()) >= set(sent))
    assert len(seen()) == len(set(seen()))


@pytest.mark.parametrize("kind", ["nginx", "haproxy"])
def test_a_stream_leaves_a_builder_that_is_not_ready(kind: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    streaming: list[object] = []

    class Builder(BaseHTTPRequestHandler):
        """The first to open a stream is not ready from then on. Only where the proxy has no probe does it end that stream itself."""

        def do_GET(self) -> None:
            unready = self.server in streaming[:1]
            self.send_response_only(503 if unready else 200)
            self.end_headers()
            with suppress(OSError):
                self.wfile.write(b'{"ready": true}')
                if self.path == "/v1/stream" and not unready:
                    streaming.append(self.server)
                    for _ in range(10 * PATIENCE_S * (kind == "haproxy" and len(streaming) == 1)):
                        self.wfile.write(b" ")
                        time.sleep(0.1)
                    self.wfile.write(b"end")

    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        builders = [stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Builder)) for _ in range(4)]
        for builder in builders:
            Thread(target=builder.serve_forever).start()
            stack.callback(builder.shutdown)
        front = Node(stack.enter_context(proxying(kind, [f"127.0.0.1:{b.server_port}" for b in builders * 2])).builder, timeout=2 * PATIENCE_S)
        assert front.download("/v1/stream").endswith(b"end") == (kind == "nginx")
        assert front.download("/v1/stream").endswith(b"end")


def test_nginx_takes_no_node_away_for_a_request_that_broke_its_connection(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    class Fussy(BaseHTTPRequestHandler):
        """It hangs up on a submission, as a node can on a bad header and a long body, and on a path that a node would redirect."""

        def do_POST(self) -> None:
            self.close_connection = True

        def do_GET(self) -> None:
            if "//" not in self.path:
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(b'{"ready": true}')

    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        nodes = [stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Fussy)) for _ in range(4)]
        for node in nodes:
            Thread(target=node.serve_forever).start()
            stack.callback(node.shutdown)
        proxy = stack.enter_context(proxying("nginx", [f"127.0.0.1:{node.server_port}" for node in nodes * 2]))
        for front in proxy.relay, proxy.builder:
            with httpx.Client(base_url=f"http://{front}", timeout=PATIENCE_S, trust_env=False) as client:
                assert [client.post("/v1/items").status_code for _ in nodes] == [502] * len(nodes)
                assert client.get("/v1/status").status_code == 200
        for path in "/v1//stream", "/v1/stream":
            assert httpx.get(f"http://{proxy.builder}{path}", timeout=PATIENCE_S, trust_env=False).status_code == 200


def test_orders_are_paid_once_by_the_command_and_by_a_service_with_a_prover_at_a_socket(net, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shutil.copy(net.folder / "genesis.json", ".")
    subprocess.run(["tidewater", "keygen", "sender"], check=True)
    orders = CommandProver("genesis.json", "sender.key").sign_orders(*[Payment(target="5a" * 32, amount=250)] * 20, deadline=timedelta(hours=72))
    with running("tidewater", "prover", "--socket=prover.sock"), Wallet(net.nodes[0].name) as wallet:
        until(Path("prover.sock").exists)
        serve = "tidewater", "prove", "--serve=127.0.0.1:0", "--prover-socket=prover.sock", f"--relay={net.nodes[1].name}"
        with running(*serve, stdout=subprocess.PIPE, text=True) as service:
            holder = ServiceProver(service.stdout.readline().split()[-1])
            first = wallet.pay("records", orders[0], prover=CommandProver("genesis.json", socket="prover.sock"), timeout=PATIENCE_S)
            served = wallet.pay_orders("unused", orders, prover=holder, timeout=PATIENCE_S)
        assert {outcome.state for outcome in served} == {"paid"} and served[0].fate() == first
        assert wallet.pay_orders("others", orders, prover=CommandProver("genesis.json"), timeout=PATIENCE_S) == served
