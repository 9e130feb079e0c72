"""Sections 2 and 9: which shard a relay is in, which column it fills there, and when a node ticks."""

MASK = (1 << 64) - 1
PHASES, CUTS = 5, 6  # the streams that they are drawn from


def shards(genesis):
    return genesis.get("shards") or 1


def fan_in(genesis):
    return genesis.get("fan_in") or 8


def seat(genesis, relay):
    """Returns (shard, origin)."""
    origin = relay // shards(genesis)
    return (relay + _draw(int(genesis["seed"]), CUTS, origin)) % shards(genesis), origin


def phase(genesis, node):
    """In milliseconds after the start of each tick."""
    if node < len(genesis["relays"]):
        return 375 if seat(genesis, node)[1] % 2 else 125
    return _draw(int(genesis["seed"]), PHASES, node) % 500


def _draw(seed, stream, i):
    z = (seed + ((stream << 32) + i + 1) * 0x9E3779B97F4A7C15) & MASK
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & MASK
    z = (z ^ z >> 27) * 0x94D049BB133111EB & MASK
    return z ^ z >> 31
