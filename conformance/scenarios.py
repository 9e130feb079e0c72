"""The scenarios that are timetables. Times are seconds from the moment when every node is ready."""

from typing import NamedTuple

SEED = 1  # of the overlay, the round trips and the traffic's shape
RELAYS, BUILDERS = 14, 4
RATING = 200
ROUND_TRIP_MS = (20, 200)

B0, B1, B2, B3 = range(RELAYS, RELAYS + BUILDERS)
EVERY_NODE = list(range(RELAYS + BUILDERS))


class Step(NamedTuple):
    """A fault; rig/faults.py says what each kind does."""
    at: float
    lasts: float
    kind: str
    nodes: list


class Load(NamedTuple):
    until: float
    per_second: float
    skew: float = 0.5  # Zipf exponent over the relays
    shard: int = None  # the only one whose relays get it


class Shape(NamedTuple):
    relays: int
    rating: int
    settings: dict  # of the genesis file


ONE_MESH = Shape(RELAYS, RATING, {})
# Shards of 13 and 12, so that relays have standbys; and 5 items a second each, so that the bounds for shards apply.
SHARDS = Shape(25, 125, {"shards": 2, "fan_in": 4})
S0, S1, S2, S3 = range(SHARDS.relays, SHARDS.relays + BUILDERS)  # its builders
# The later scenarios are smaller, so that many fit side by side. Their builders are L0 to L3.
LITTLE, LITTLE_SHARDS = Shape(10, 120, {}), Shape(10, 120, SHARDS.settings)
L0, L1, L2, L3 = LITTLE_BUILDERS = list(range(LITTLE.relays, LITTLE.relays + BUILDERS))
EVERY_LITTLE_NODE = list(range(LITTLE.relays + BUILDERS))


class Scenario(NamedTuple):
    name: str
    block_interval: str
    lifetime: tuple  # of an item: least and most
    loads: list
    steps: list
    shape: Shape = ONE_MESH
    cores: int = 6  # that it is given when scenarios are played side by side
    bundles: float = 0  # that are made in a second, beside the loads

    def struck_by(self, *kinds):
        return sorted({node for step in self.steps if step.kind in kinds for node in step.nodes})


def little(name, seconds, steps, shape=LITTLE, lifetime=(4, 15)):
    return Scenario(name, "2s", lifetime, [Load(seconds, 50)], steps, shape, cores=3)


BUILDERS_DISKS = [
    Step(15, 2, "pause", LITTLE_BUILDERS),
    Step(20, 2, "kill", [0]),
    # A quorum forgets, and could decide those heights again while the fourth is away.
    Step(26, 1, "rollback", [L0, L1, L2]),
    Step(26, 6, "kill", [L3]),
    Step(44, 1, "wipe", [L1, L2, L3]),
    # Only the relays know of the chain, from their disks.
    Step(58, 2, "wipe", LITTLE_BUILDERS),
]

SCENARIOS = [
    Scenario("chain", "2s", (4, 25), [Load(140, 150)], [
        Step(16, 3, "kill", [0, 5, 9, B0]),
        Step(24, 4, "pause", [1, 2, B1]),
        # What relay 0 accepts behind the cut is on its disk and nowhere else when it dies.
        Step(32, 3, "cut", [0]),
        Step(34, 2, "kill", [0]),
        Step(42, 2, "kill", EVERY_NODE),
        # Neither side has a quorum.
        Step(54, 7, "cut", [0, 2, 4, 6, 8, 10, 12, B0, B1]),
        Step(67, 2, "rollback", [1, B1]),
        Step(75, 2, "wipe", [B2]),
        # The chain now needs the votes of both builders that lost their disks.
        Step(85, 22, "kill", [B3]),
        # It halts, so that items stay pending, and some expire, while relays fail.
        Step(92, 15, "pause", [B0]),
        Step(96, 2, "wipe", [0]),
        Step(103, 2, "stop", [3]),
        Step(113, 4, "disk-full", [2, B2]),
        Step(116, 2, "kill", [2]),
        Step(124, 6, "kill", [1, 4, 7, 10, 13]),
        Step(134, 3, "cut", [B1]),
    ]),
    Scenario("no-chain", "0s", (4, 40), [Load(80, 150)], [
        Step(16, 2, "kill", [0, B0]),
        Step(23, 4, "pause", [1, B1]),
        Step(31, 3, "cut", [0, 3]),
        Step(33, 2, "kill", [0, 3]),
        Step(41, 2, "kill", EVERY_NODE),
        Step(54, 2, "wipe", [0, B2]),
        Step(62, 2, "rollback", [1, B1]),
        Step(70, 5, "cut", [1, 2, 3, 4, B3]),
    ]),
    Scenario("overload", "2s", (10, 20), [
        Load(15, 150), Load(40, 3 * RATING, skew=0), Load(56, 150),
        # An overload that comes in waves, and never falls to the rating.
        *(load for at in range(56, 81, 5)
          for load in (Load(at + 3, 3 * RATING, skew=0), Load(at + 5, 1.25 * RATING, skew=0))),
        Load(96, 150),
    ], [
        Step(24, 3, "kill", [4, B0]),
        Step(31, 3, "pause", [7]),
    ]),
    Scenario("shards", "2s", (4, 25), [Load(100, 95), Load(124, 3 * SHARDS.rating, skew=0), Load(140, 95)], [
        Step(24, 3, "kill", [0, 5, 9, S0]),
        Step(31, 4, "pause", [1, 2, S1]),
        Step(38, 3, "cut", [0]),
        Step(40, 2, "kill", [0]),
        # The only honest paths go through other builders: to a builder, and then from a relay.
        Step(47, 6, "sever", [S2]),
        Step(55, 6, "sever", [0, 3]),
        Step(63, 2, "kill", list(range(SHARDS.relays + BUILDERS))),
        # Each side has a part of each shard, and neither has a quorum.
        Step(73, 6, "cut", [*range(12), S0, S1]),
        # The chain halts, so that items stay pending while relays lose their disks.
        Step(81, 10, "pause", [S2, S3]),
        Step(83, 2, "rollback", [1, S1]),
        Step(87, 2, "wipe", [0]),
        Step(92, 5, "kill", list(range(1, SHARDS.relays, 3))),
        Step(109, 3, "kill", [4, S0]),
        Step(116, 3, "pause", [7]),
    ], SHARDS),
    little("builders-rebuilt", 78, BUILDERS_DISKS, lifetime=(4, 12)),
    little("builders-disks", 78, [*BUILDERS_DISKS, Step(58, 2, "shred", list(range(LITTLE.relays)))], lifetime=(4, 12)),
    little("power", 70, [
        Step(15, 2, "kill", [1, L1]),
        # What they accept behind the cut is on their disks, and nowhere else.
        Step(20, 3, "cut", [0, 2]),
        Step(22, 2, "power-cut", [0, 2]),
        Step(29, 3, "syncs-hang", [0, L0]),
        Step(35, 3, "syncs-fail", [1, L1]),
        Step(40, 1, "power-cut", [1, L1]),
        Step(47, 1, "power-cut", EVERY_LITTLE_NODE),
        Step(59, 1, "power-cut", EVERY_LITTLE_NODE),
    ], lifetime=(8, 15)),
    little("bundles", 66, [
        Step(15, 2, "kill", [1, L1]),
        # What they accept behind the cut is on their disks, and nowhere else.
        Step(20, 4, "cut", [0, 2]),
        Step(23, 2, "power-cut", [0, 2]),
        Step(30, 3, "syncs-fail", [0]),
        Step(30, 3, "pause", [1, L2]),
        Step(37, 1, "power-cut", [node for node in EVERY_LITTLE_NODE if node != 1]),
        Step(50, 2, "wipe", [1]),
        Step(57, 2, "kill", [0, 1, L0]),
    ], Shape(LITTLE.relays, 1000, SHARDS.settings), lifetime=(12, 22))._replace(loads=[Load(66, 20)], bundles=3),
    little("damage", 70, [
        Step(15, 2, "kill", [1, L3]),
        Step(22, 2, "flip", [0, 1, 2, L0]),
        Step(34, 2, "truncate", [3, 0, 1]),
        Step(34, 2, "truncate", [L1]),
        Step(46, 2, "delete", [4, 1, 0, L2]),
        Step(58, 2, "flip", [L3, 0]),
    ], lifetime=(8, 15)),
    *(little(name, 76, [
        *(Step(15 + 12 * n, 12, trick, [9]) for n, trick in enumerate(["withhold", "squat", "rivals", "rivals", "offend"])),
        *(Step(15 + 12 * n, 12, trick, [L3]) for n, trick in enumerate(["censor", "garble", "deny", "censor", "offend"])),
        Step(56, 2, "kill", [0]),
    ], shape) for name, shape in (("hostile", LITTLE), ("hostile-shards", LITTLE_SHARDS))),
    little("one-shard-overloaded", 0, [
        Step(15, 60, "deny", [L3]),
        Step(15, 60, "withhold", [9]),
        Step(33, 2, "kill", [0, 1]),
        Step(50, 2, "kill", [0]),
    ], LITTLE_SHARDS)._replace(loads=[
        # One shard must be given the whole rating, and then the other, while a builder says that there is none to give.
        Load(22, 50), Load(40, 2 * LITTLE.rating, skew=0, shard=0), Load(58, 2 * LITTLE.rating, skew=0, shard=1), Load(73, 50),
    ]),
    little("roster", 76, [
        Step(15, 0, "join", [9]),
        Step(16, 2, "kill", [0]),
        Step(17, 0, "thief", [8]),
        Step(22, 0, "rekey", [1]),
        Step(30, 0, "remove", [8]),
        # It sleeps through two amendments.
        Step(33, 12, "kill", [3]),
        Step(38, 0, "leave", [2]),
        Step(48, 0, "replace", [L3]),
        Step(64, 2, "wipe", [4]),
        # The chain now needs the new builder's votes. They can come too late: see journal/outside-check.md.
        Step(66, 8, "kill", [L1]),
    ], LITTLE_SHARDS._replace(settings=SHARDS.settings | {"no_exit_queue": True})),
    little("clocks", 70, [
        Step(15, 10, "jump-ahead", [0, L0]),
        Step(26, 10, "jump-back", [1, L1]),
        Step(37, 2, "wake-ahead", [2, L2]),
        Step(50, 2, "wake-behind", [0]),
        Step(60, 2, "kill", [1]),
    ]),
    little("starved", 72, [
        Step(15, 16, "starve", [L1]),
        Step(42, 18, "starve", [0, 1, 2]),
        Step(66, 2, "kill", [0]),
    ], LITTLE_SHARDS),
    little("floods", 62, [
        Step(15, 20, "flood", [0, L0]),
        # They come back to peers whose ports are flooded.
        Step(37, 20, "flood", [1, L1]),
        Step(45, 2, "kill", [0, L0]),
    ]),
]

# The others are played only when asked for.
IN_CI = ["chain", "no-chain", "overload", "shards", "power", "damage", "hostile-shards"]
