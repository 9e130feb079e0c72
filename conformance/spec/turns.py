"""The order in which builders propose at a height, while no seat is vacant."""

import struct

from .blake3 import blake3

FIRST, LATER = 0, 1


def turns(builders, height):
    first = _by_lot(builders, FIRST, (height - 1) // builders)[(height - 1) % builders]
    return [first] + [builder for builder in _by_lot(builders, LATER, height) if builder != first]


def _by_lot(builders, purpose, draw):
    return sorted(range(builders), key=lambda builder: blake3(struct.pack(">BQI", purpose, draw, builder))[:8])
