"""How a scenario is declared."""

import asyncio
from types import SimpleNamespace

from record import NEVER

PLAYS = {}


async def nothing(_net):
    pass


def play(rate=20, **settings):
    """`cores` is what it needs, `asking` scales the questions, and `proofs` is how many are asked of each builder in a second.

    `genesis` is flags of that command, and `settings` is fields of its file. No client uses the `hostile` nodes, and nothing is promised them.
    """
    def register(script):
        name = settings.pop("name", script.__name__.replace("_", "-"))
        PLAYS[name] = SimpleNamespace(**dict(
            name=name, script=script, about=script.__doc__, relays=6, builders=4, prover="free", rating=200, interval="2s", genesis=[], round_trip=(20, 200),
            loads=[(NEVER, rate, 0.5)], lifetime=(10, 30), habits="mixed", asking=1, proofs=15, power=False, tap=False, settle=True, seed=1, cores=1.3,
            payload=(0, 300), prepare=nothing, clocks=False, settings={}, hostile=[]) | settings)
        return script
    return register


sleep, together = asyncio.sleep, asyncio.gather
