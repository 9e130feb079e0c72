#!/usr/bin/env python3
"""Send items to a Tidewater network and follow them, using only its HTTP API.

    wallet.py DIR [COUNT [replicated|logged [singly|bundle]]]

DIR holds genesis.json and endpoints.json, as `tidewater devnet --dir DIR` writes
them. Signing and proving need a prover, so `tidewater prove` does those; set
TIDEWATER if the binary is not on the PATH.
"""

import contextlib
import hashlib
import http.client
import io
import itertools
import json
import os
import subprocess
import sys
import time
import urllib.error
import urllib.request

HEADER_BYTES = 107  # of an item; its last two are the payload's length
PROOF_BYTES = 131072
MAY_BE_INCLUDED = "; but a relay may have it, so it may yet be included: look it up before you sign another"
# Only with one of these does a relay say that it did not take an item. Any other answer, from anyone, leaves that open.
NOT_ACCEPTED = {
    "truncated", "oversized", "malformed", "bad_request", "not_found", "wrong_role", "method_not_allowed",
    "bad_proof", "wrong_network", "expired", "expires_too_soon", "expires_too_late", "declined",
    "over_rating", "no_credit", "relay_busy", "prover_busy", "pool_full", "checker_failing", "not_ready", "upload_too_slow",
}


def call(url, body=None, timeout=5.0):
    """Returns an answer's status and JSON object, or None and an empty one if there was no such answer. Errors are JSON too."""
    request = urllib.request.Request(url, body, {"Content-Type": "application/octet-stream"})
    try:
        try:
            answer = urllib.request.urlopen(request, timeout=timeout)
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            said = json.load(answer)
    except (OSError, http.client.HTTPException, ValueError):
        return None, {}
    return (answer.status, said) if isinstance(said, dict) else (None, {})


def code_of(answer):
    """Returns the code of a node's error, or None if the answer is anything else, such as a gateway's own JSON."""
    code = answer.get("code")
    return code if isinstance(code, str) and answer.get("type") == f"urn:tidewater:problem:{code}" else None


def id_of(item):
    return hashlib.sha256(item).hexdigest()


def ids_in(answer):
    """Lists the IDs of the stories in an answer, which may be anybody's."""
    stories = answer.get("items", [answer])
    return [story.get("id") for story in stories if isinstance(story, dict)] if isinstance(stories, list) else []


def read_item(stream):
    header = stream.read(HEADER_BYTES)
    if not header:
        sys.exit("the prover stopped")
    return header + stream.read(int.from_bytes(header[-2:], "big"))


def prove_bundle(command, payments):
    """Returns some items, and one proof of them all."""
    lines = "".join(json.dumps(fields) + "\n" for fields in payments)
    proven = io.BytesIO(subprocess.run([*command, "--bundle"], input=lines.encode(), stdout=subprocess.PIPE, check=False).stdout)
    return [read_item(proven) for _ in payments], proven.read()


def prove_singly(command, payments):
    """Yields each item as a list of one, with its proof."""
    with subprocess.Popen([*command, "--stdin"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as prover:
        for fields in payments:
            item, proof = prove(prover, **fields)
            yield [item], proof


def prove(prover, **fields):
    """Returns an item and its proof."""
    prover.stdin.write(json.dumps(fields).encode() + b"\n")
    prover.stdin.flush()
    item = read_item(prover.stdout)
    proof = prover.stdout.read(PROOF_BYTES)
    if item[0] == 0:  # no item: the payload says what was wrong with the line
        raise ValueError(item[HEADER_BYTES:].decode(errors="replace"))
    return item, proof


def submit(relays, item, proof, ack="replicated", tick=0.5):
    """Returns the relay that accepted an item, or all of a bundle's list of them. Sending the same bytes again is always safe."""
    items = item if isinstance(item, list) else [item]
    item_ids, doubt = [id_of(item) for item in items], ""
    path = f"/v1/items?ack={ack}" if len(items) == 1 else f"/v1/bundles?ack={ack}&items={len(items)}"
    for relay in relays * 10:
        due = time.monotonic() + 20 * tick  # even in a shortage. Another relay's copy would only add work before then
        status, answer = call(relay + path, b"".join(items) + proof, timeout=3 + max(2, 4 * tick))
        code = code_of(answer)
        if status in (200, 202) and ids_in(answer) == item_ids:
            return relay
        if code == "unconfirmed" and all(await_replicated(relay, item_id, due) for item_id in item_ids):
            return relay
        if code not in NOT_ACCEPTED:
            doubt = MAY_BE_INCLUDED
        if code and status not in (429, 503):
            sys.exit(f"{code}: {answer['detail']}{doubt}")
        time.sleep(answer["retry_after_ms"] / 1000 if code else tick / 2)
    sys.exit(f"no relay said that it accepted the item{doubt}")


def await_replicated(relay, item_id, due):
    """Asks by ID about an item that a relay has logged, and reports whether it was replicated when that was due."""
    while True:
        overdue = time.monotonic() > due
        replicated = call(f"{relay}/v1/items/{item_id}")[1].get("replicated") is True
        if replicated or overdue:
            return replicated
        time.sleep(min(1, max(0, due - time.monotonic())))


def events(stream):
    """Yields the name and data of each server-sent event."""
    fields = {}
    for line in stream:
        if line.strip():
            name, _, value = line.decode().rstrip("\n").partition(": ")
            fields[name] = value
            continue
        if "data" in fields:
            yield fields["event"], json.loads(fields["data"])
        fields = {}


def await_covered(stream, item_ids):
    """Reads a builder's stream until it has announced all these items, and reports whether it did."""
    waiting, deadline = set(item_ids), time.monotonic() + 30
    with contextlib.suppress(OSError, http.client.HTTPException):  # it may be restarting
        for name, data in events(itertools.takewhile(lambda _: time.monotonic() < deadline, stream)):  # heartbeats are no events
            if name == "covered":
                waiting.difference_update(i for segment in data["segments"] for i in segment["items"])
            if not waiting or name == "gap":
                break
    for item_id in waiting:
        print(f"the builder did not announce item {item_id}{MAY_BE_INCLUDED}", file=sys.stderr)
    return not waiting


def await_final(relay, item_id):
    """Returns an item's story once it can no longer change."""
    for _ in range(600):
        status, story = call(f"{relay}/v1/items/{item_id}")  # it may be restarting, and keeps its stories
        if status == 200 and story.get("final"):
            return story
        if story.get("state") == "lost" or story.get("code") == "removed":
            sys.exit(f"the relay no longer carries item {item_id}; a real wallet would submit the same bytes again")
        time.sleep(0.25)
    sys.exit(f"item {item_id} has no final story{MAY_BE_INCLUDED}")


def main(folder, count="3", ack="replicated", mode="singly"):
    genesis_path = os.path.join(folder, "genesis.json")
    with open(genesis_path) as genesis, open(os.path.join(folder, "endpoints.json")) as endpoints:
        settings, nodes = json.load(genesis), json.load(endpoints)
    has_chain, tick = settings["block_interval_ms"] > 0, settings.get("tick_ms", 500) / 1000
    command = [os.environ.get("TIDEWATER", "tidewater"), "prove", "--genesis", genesis_path]
    payments = [{"nonce": nonce, "amount": 250, "fee": 3, "payload": b"hello".hex()} for nonce in range(int(count))]

    # The stream is opened first, so that it can't miss the items.
    accepted_by = {}
    with urllib.request.urlopen(nodes["builders"][0] + "/v1/stream", timeout=30) as stream:
        for items, proof in [prove_bundle(command, payments)] if mode == "bundle" else prove_singly(command, payments):
            relay = submit(nodes["relays"], items, proof, ack, tick)
            for item_id in map(id_of, items):
                accepted_by[item_id] = relay
                print(item_id, "accepted by", accepted_by[item_id])
        if covered := await_covered(stream, accepted_by):
            print("all covered at", nodes["builders"][0])

    if not has_chain:
        sys.exit(not covered)
    for item_id, relay in accepted_by.items():
        story = await_final(relay, item_id)
        if story["state"] != "included":
            sys.exit(f"item {item_id} is {story['state']}" + ("" if story["state"] == "expired" else MAY_BE_INCLUDED))
        print(item_id, "included at height", story["height"])


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3, 4, 5):
        sys.exit(__doc__)
    main(*sys.argv[1:])
