"""What a mark in known.py excuses: one kind of miss, up to a cap."""

from collections.abc import Iterator, Sequence

from verdicts.facts import Miss

Marks = dict[str, int]

# These only make something late, or refuse it. Any other miss is grave: it counts as a loss or a wrong answer.
OF_SERVICE = (
    "11: included late", "14: late", "14: not told as replicated", "15: ", "17: ", "19: ", "20: ", "21: ", "22: ", "23: ",
    "32: undecided for over", "32: doubts_end", "33: ", "38: wait=included", "40: the chain stands still", "41: the chain stands still", "66: no fates in 2 s",
)  # fmt: skip


class Grave(int):
    """The cap of a mark that owns up to a loss or a wrong answer. No other mark covers either, whatever it names."""


def name(miss: Miss) -> str:
    return f"{miss.promise}: {miss.kind}"


def is_grave(miss: Miss) -> bool:
    return not name(miss).startswith(OF_SERVICE)


def unexcused(misses: Sequence[Miss], certain: Marks, possible: Marks) -> Iterator[str]:
    """How some misses differ from the marks that must show, and those that may. A miss counts towards the narrowest mark that fits it."""
    caps = possible | certain
    yield from (f"the mark '{mark}' names no kind of miss" for mark in caps if not str(mark).partition(": ")[2])
    under: dict[str, list[Miss]] = {mark: [] for mark in ["", *caps]}
    for miss in misses:
        fitting = [mark for mark, cap in caps.items() if name(miss).startswith(mark) and (isinstance(cap, Grave) or not is_grave(miss))]
        under[max(fitting, key=len, default="")].append(miss)
    if others := {name(miss) for miss in under[""] if not miss.starved}:
        yield f"it breaks {sorted(others)}"
    for mark, cap in caps.items():
        if (count := sum(not miss.starved for miss in under[mark])) > int(cap):
            yield f"it has {count} misses of the kind '{mark}', where a known bug explains {cap}"
        if mark in certain and not under[mark]:
            yield f"it has no miss of the kind '{mark}'. If that bug is mended, take the mark out of known.py"
