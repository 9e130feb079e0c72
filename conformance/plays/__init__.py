"""The scenarios that are scripts. Times are seconds from when every node is first ready. The load goes on until the script ends, unless it has times of its own."""

from . import after, answers, attacks, bundles, clocks, copies, disks, exits, faults, fees, finals, gateway, progress, removed, roster, sequels, sidecars
from .play import PLAYS
