"""Disks and power are lost in the moment after a client hears `final`, with short blocks."""

import json
from typing import Any

from record import now
from rig.watchers import Ask

from .play import play, sleep, together

SHORT: dict[str, Any] = {"lifetime": (30, 50), "habits": "plain", "asking": 0.3, "power": True, "cores": 2}


async def first_word_of_final(n: Any, relay: Any) -> None:
    """Returns as the story of a relay's newest item ends, since a client that polls hears it later."""
    seen = len(n.record.sends)
    while not (sends := [s for s in n.record.sends[seen:] if s.node == relay.number and s.status == 200]):
        await sleep(0.01)
    item, sent = sends[0].id, now()
    async for event in relay.api.events(f"/v1/items/{item}/stream"):
        if event.get("event") == "story" and (story := json.loads(event["data"]))["final"]:
            n.record.asks.append(Ask("story", relay.number, item, sent, now(), 200, story))
            n.note(f"{relay.name} calls batch {story.get('height')} final")
            return
    raise AssertionError("no story ended, so nothing would be tried")


async def lose_its_relay(n: Any) -> None:
    for relay, builder in zip(n.relays, n.builders):
        await sleep(8)
        await first_word_of_final(n, relay)
        await n.power_cut(n.nodes)
        await together(n.wipe([relay]), n.wipe([builder]))
        n.start(n.nodes)
        await n.ready(n.nodes)
    await sleep(10)


@play(name="its-relay-wiped-at-final-1s", interval="1s", **SHORT)
async def _(n):
    """Four times, as a story ends, every node loses power, and the relay that told it and one builder lose their disks."""
    await lose_its_relay(n)


@play(name="its-relay-wiped-at-final-500ms", interval="500ms", genesis=["--shards", "2", "--fan-in", "4"], **SHORT)
async def _(n):
    """The same in two shards, with a block in every tick."""
    await lose_its_relay(n)
