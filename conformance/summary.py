"""Prints what each scenario showed, and then a verdict for each promise."""

import re
from collections import Counter, namedtuple
from pathlib import Path

from known import BY_CHANCE, IN_ANY, KNOWN_BUGS
from marks import unexcused
from verdicts.facts import group

FAILED = "THE CHECKER FAILED"
ROWS = re.findall(r"^\| (\d+) \| ([^|]*).*\|([^|]*)\|$", Path(__file__).with_name("PROMISES.md").read_text(), re.M)
PROMISES = {int(number): text.strip() for number, text, _ in ROWS}
PROMISE_OF = {check: int(number) for number, _, checks in ROWS for check in re.findall(r"\w+", checks)}
SAFETY = {1, 2, 4, 7, 8, 11, 13, 16, 24, 25}
ANSWERS = set(range(24, 40))
ALL = set(range(1, 45))
# A promise that some kind of fault breaks nothing holds if these others do, in the scenarios that have that fault.
BY_SCENARIO = {
    45: dict.fromkeys(["churn-disks", "damaged-files", "damage"], SAFETY | ANSWERS),
    46: dict.fromkeys(["roster", "new-builder-needed", "roster-changes", "a-relay-leaves", "the-only-builder-is-replaced", "removed-while-cut-off", "removed-with-two-peers",
                       "removed-with-its-peers", "removed-beside-two-builders"], ALL),
    47: dict.fromkeys(["hostile", "hostile-shards", "hostile-members", "hostile-members-in-shards", "two-builders-lie", "twins-beside-rivals", "a-liar-confirms-a-wrong-clock"], ALL),
    48: dict.fromkeys(["floods", "floods-as-peers-restart", "one-address-floods", "strangers-ask-for-changes"], ALL),
    49: dict.fromkeys(["clocks", "one-clock-wrong", "two-relays-wake-ahead", "a-quiet-relay-wakes-ahead", "a-lone-relay-wakes-ahead-and-restarts",
                       "a-liar-confirms-a-wrong-clock"], ALL),
    50: dict.fromkeys(["sidecars", "stopped-while-provers-hang"], ALL),
    51: {"sidecars": SAFETY, "applications-fail": ALL},
    53: {"former-builders-return": ANSWERS | {15, 43}},
    56: dict.fromkeys(["bundles", "bundles-and-power", "bundles-and-disks", "bundles-over-the-rating", "bundles-at-twins", "bundles-at-a-removed-relay"], ALL),
    80: {"rating-is-raised": ALL},
}

Result = namedtuple("Result", "name lines seen misses for_replicated", defaults=[Counter(), (), 0])


def show(result):
    print(f"== {result.name}", *result.lines, sep="\n   ")
    for (promise, kind, starved), same in sorted(group(result.misses, lambda miss: (miss.promise, miss.kind, miss.starved)).items()):
        print(f"   {'starved' if starved else 'BROKEN'} {promise}: {kind} ({len(same)} times)")
        for miss in same[:3] + same[3:][-1:]:
            print(f"        {miss.text}")
    print(flush=True)
    return result


def sum_up(results, held="held"):
    """Returns the exit code. A known bug's promise is still printed as broken."""
    broken = 0
    for promise, text in PROMISES.items():
        word, detail = verdict(promise, results, held)
        broken += word == "BROKEN"
        print(f"{promise:2} {word:11} {text[:70]:70} {detail}")
    print(f"{broken} promises broken in {len(results)} scenarios")
    failures = [f"FAILED {result.name}: {why}" for result in results for why in surprises(result)]
    unsure = [f"no verdict on {result.name}: the cores were too busy" for result in results if promises(result, True) - promises(result, False)]
    expected = [f"known bug {bug} in {result.name}: {sorted(marked)}" for result in results if not any(surprises(result))
                for bug, marked in KNOWN_BUGS.get(result.name, {}).items()]
    failed = sum(any(surprises(result)) for result in results)
    print(*expected, *unsure, *failures, f"{len(results) - failed} as expected, {failed} failed", sep="\n")
    return 1 if failures else 2 if unsure else 0


def verdict(promise, results, held):
    real, starved, seen = [], [], 0
    for result in results:
        wanted = {promise} | BY_SCENARIO.get(promise, {}).get(result.name, set())
        real += [result.name] * bool(wanted & promises(result, False))
        starved += [result.name] * bool(wanted & promises(result, True))
        seen += result.seen[promise] + result.seen[13] * (wanted > {promise})
    if real:
        return "BROKEN", ", ".join(real)
    if starved:
        return "unsure", f"missed only while the machine was starved: {', '.join(starved)}"
    return (held, f"{seen} seen") if seen else ("not checked", "")


def promises(result, starved):
    return {miss.promise for miss in result.misses if miss.starved == starved}


def surprises(result):
    """How a scenario differs from its marks. One with no mark must break nothing."""
    if any(line.startswith(FAILED) for line in result.lines):
        yield "the checker itself failed, or saw too little"
        return
    certain, possible = ({mark: cap for marks in table.get(result.name, {}).values() for mark, cap in marks.items()} for table in (KNOWN_BUGS, BY_CHANCE))
    anywhere = {mark: int(share * result.for_replicated) for marks in IN_ANY.values() for mark, share in marks.items()}
    yield from unexcused(result.misses, certain, anywhere | possible)
