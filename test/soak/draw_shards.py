#!/usr/bin/env python3
"""Prints scenarios/soak-shards.toml: draw.py's faults, beside shards, hostile members and changes of the roster."""

import random

import draw

# draw.py's faults fall on relays 0 to 15 and builders 0 to 3. The seats above those change, or are hostile.
CHANGING_RELAYS, CHANGING_BUILDERS = range(16, 22), range(4, 6)
CHANGE_EVERY_S, CHANGE_S = 100, 14

HOSTILE = [
    {"kind": "amplify", "relays": "22", "from": "15s"},
    {"kind": "random", "relays": "23", "from": "15s"},
    {"kind": "censor", "builders": "6", "from": "15s"},
]


def head():
    network = 'relays = 24\nbuilders = 7\nshards = 2\nfan_in = 4\nprover = "free"'
    return (draw.HEAD.replace("draw.py", "draw_shards.py").replace('"soak"', '"soak-shards"')
            .replace('relays = 16\nbuilders = 4\nprover = "rated"', network))


def seconds(text):
    return int(text.removesuffix("s"))


def changes(chance, faults):
    """A builder changes only while no other is faulty, since the hostile one makes two of seven."""
    busy = [(seconds(f["at"]), seconds(f["at"]) + seconds(f["for"])) for f in faults if "builders" in f]
    for start in range(CHANGE_EVERY_S, draw.SECONDS - CHANGE_EVERY_S, CHANGE_EVERY_S):
        change = {"at": f"{start}s", "for": f"{CHANGE_S}s", "kind": chance.choice(["move", "rekey", "replace"])}
        calm = (at for at in range(start, start + CHANGE_EVERY_S // 2)
                if all(end + draw.BUILDER_REST_S <= at or at + CHANGE_S + draw.BUILDER_REST_S <= begin for begin, end in busy))
        if (at := next(calm, None)) is not None:
            yield change | {"at": f"{at}s", "builders": chance.choice(CHANGING_BUILDERS)}
        else:
            yield change | {"relays": chance.choice(CHANGING_RELAYS)}


if __name__ == "__main__":
    print(head())
    faults = list(draw.faults(random.Random(2)))
    for name, tables in ("hostile", HOSTILE), ("change", changes(random.Random(2), faults)), ("fault", faults):
        for table in tables:
            print(f"\n[[{name}]]")
            for key, value in table.items():
                print(f'{key} = "{value}"')
