"""How a scenario is declared."""

import asyncio
from types import SimpleNamespace

from record import NEVER
from rig.network import LAYOUT

PLAYS = {}


async def nothing(_net):
    pass


def play(rate=20, **settings):
    """`cores` is what it needs, `asking` scales the questions, `bundles` is how many are made in a second, and `proofs` is how many are asked of each builder in a second.

    The other settings are those of the network, in LAYOUT.
    """
    def register(script):
        name = settings.pop("name", script.__name__.replace("_", "-"))
        PLAYS[name] = SimpleNamespace(**LAYOUT | dict(
            name=name, script=script, about=script.__doc__, loads=[(NEVER, rate, 0.5)], lifetime=(10, 30), habits="mixed", asking=1, proofs=15, bundles=0, bundle_items=1000,
            settle=True, seed=1, cores=1.3, payload=(0, 300), prepare=nothing, patience_s=900) | settings)
        return script
    return register


sleep, together = asyncio.sleep, asyncio.gather
