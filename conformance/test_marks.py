"""Plants misses beside every scenario's marks. It starts no node."""

import unittest

from known import BY_CHANCE, KNOWN_BUGS
from marks import Grave, unexcused
from plays import PLAYS
from summary import Result, surprises
from verdicts.facts import Miss

from scenarios import SCENARIOS

GRAVE = [
    Miss(9, "no builder ever had it", ""), Miss(11, "never included", ""), Miss(14, "never covered, after a cut", ""), Miss(25, "finally expired, and included", ""),
    Miss(31, "undecided of an included item", ""), Miss(31, "undecided of an included item that it had told as final", ""), Miss(31, "a pending story of an included item", ""),
    Miss(31, "404 of an included item", ""), Miss(32, "another item, or expired early", ""), Miss(65, "a false `never`, after a cut", ""),
]  # fmt: skip
LATE = Miss(14, "late, after a cut", "")


def as_marked(name: str) -> list[Miss]:
    return [Miss(int(promise), kind, "") for marks in KNOWN_BUGS.get(name, {}).values() for promise, kind in (mark.split(": ", 1) for mark in marks)]


class MarksTest(unittest.TestCase):
    def test_no_scenarios_marks_cover_a_planted_loss_or_wrong_answer(self) -> None:
        for name in KNOWN_BUGS | BY_CHANCE:
            self.assertIn(name, [*PLAYS, *(scenario.name for scenario in SCENARIOS)])
            self.assertEqual(list(surprises(Result(name, [], misses=as_marked(name)))), [], name)
            for miss in GRAVE:
                self.assertTrue(list(surprises(Result(name, [], misses=[*as_marked(name), miss], for_replicated=10_000))), (name, miss))

    def test_only_a_grave_mark_covers_a_grave_miss(self) -> None:
        untold = [Miss(31, "not yet sure of an included item that it was sent again" + told, "") for told in ("", ", and that it had told as final")]
        for miss in [*GRAVE, *untold, Miss(14, "expired after it was late, after a cut", ""), Miss(41, "an item expires as the chain stands still", "")]:
            mark = f"{miss.promise}: {miss.kind}"
            self.assertTrue(list(unexcused([miss], {}, {mark: 5})), mark)
            self.assertFalse(list(unexcused([miss], {}, {mark: Grave(5)})), mark)

    def test_only_a_lost_batch_excuses_a_long_doubt_and_only_a_few(self) -> None:
        lost = Miss(32, "in doubt, of an item of a lost batch", "")
        for name, cap in (("only-tags-are-left", 10), ("every-copy-of-a-batch-is-lost", 30)):
            for misses, excused in (([lost] * cap, True), ([lost] * (cap + 1), False), ([Miss(32, "undecided for over 40 ticks", "")], False)):
                self.assertEqual(not list(surprises(Result(name, [], misses=[*as_marked(name), *misses]))), excused, (name, misses))

    def test_a_mark_has_a_kind_and_a_cap_and_must_show_if_certain(self) -> None:
        self.assertFalse(list(unexcused([LATE] * 2, {"14: late": 2}, {})))
        self.assertTrue(list(unexcused([LATE] * 3, {"14: late": 2}, {})))
        self.assertTrue(list(unexcused([], {"14: late": 2}, {})))
        self.assertTrue(list(unexcused([LATE], {"14: ": 2}, {})))
