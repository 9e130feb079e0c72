"""The scenarios. Times are seconds from when every node is first ready. The load goes on until the script ends, unless it has times of its own."""

from . import disks, faults, progress, sidecars
from .play import PLAYS
