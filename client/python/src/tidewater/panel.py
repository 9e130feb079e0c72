"""No evidence shows a `never`, so a wallet must hear an ending from more nodes than may lie."""

import logging
from collections.abc import Callable, Sequence
from contextvars import copy_context
from dataclasses import dataclass
from threading import Thread
from typing import NamedTuple

from .answers import Fate, Json, Testimony
from .errors import NoAnswer, Problem
from .items import MAX_BUNDLE, Body
from .node import Node

TOO_FEW = "too few nodes to ask how a payment has ended"
REMEDY = "Name a node of your own as trusted, or give more builders or relays"
REDIALS = 8  # of a poll that is short of members. Two balancers before ten relays reach the same one once in ten tries

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Panel:
    """Some nodes of one kind, and the most liars that the fault model allows among them."""

    kind: str
    role: str  # that its members must have, if any
    nodes: list[Node]
    liars: int
    lying_builders: int  # since builders may be named in place of relays


def panels_of(genesis: Json, relays: list[Node], builders: list[Node], trusted: list[Node]) -> list[Panel]:
    """Those that have an honest node. Liars are counted from seats, since those are fixed, and only nodes could say which are taken."""
    lying_builders = (len(genesis["builders"]) - 1) // 3
    kinds = ("trusted nodes", "", trusted, 0), ("builders", "builder", builders, lying_builders), ("relays", "relay", relays, len(genesis["relays"]) // 10)
    panels = [Panel(kind, role, list({node.address: node for node in nodes}.values()), liars, lying_builders) for kind, role, nodes, liars in kinds]
    if not (able := [panel for panel in panels if len(panel.nodes) > panel.liars]):
        counts = "; ".join(f"{panel.kind}: {len(panel.nodes)} of {panel.liars + 1}" for panel in panels)
        raise ValueError(f"{TOO_FEW}. The wallet needs enough of one kind, and has {counts}. {REMEDY}")
    return able


class Word(NamedTuple):
    """What one address has said of an item. Its seat and its place are the address itself if they are not known."""

    fate: Fate
    claim: str  # who it says that it is, if it does
    seat: str
    place: str


class Poll:
    """What each panel has said of one item. Nodes that gave no answer, or `unknown`, are left out."""

    def __init__(self, said: list[tuple[Panel, list[Word]]]) -> None:
        self._said = said
        self._fates = [word.fate for _, words in said for word in words]

    @property
    def ending(self) -> Fate | None:
        """The final fate that more of some panel tell than may lie, unless a panel disputes it."""
        return next((end for end in self._fates if end.state in ("included", "never") and self._stands(end)), None)

    def _stands(self, end: Fate) -> bool:
        def alike(fate: Fate) -> bool:
            return (fate.state, fate.final, fate.height) == (end.state, True, end.height)

        votes = [(panel, _count(panel, words, alike), _count(panel, words, lambda fate: not alike(fate) and fate.state != "pruned")) for panel, words in self._said]
        # Honest nodes come to agree, so a dispute costs only a wait. It guards a network that is too small to be allowed a liar.
        return any(ayes > panel.liars for panel, ayes, _ in votes) and not any(noes >= max(panel.liars + 1, ayes) for panel, ayes, noes in votes)

    @property
    def short(self) -> bool:
        """Whether the answers show that no panel has enough members."""
        return not any(_count(panel, words, bool) + len(panel.nodes) - len(words) > panel.liars for panel, words in self._said)

    @property
    def forgotten(self) -> bool:
        """Whether so many have pruned the item's batches that no panel is left to tell its ending."""
        return not self.ending and not self.short and not any(
            _count(panel, words, lambda fate: fate.state == "pruned") <= panel.liars < _count(panel, words, lambda fate: fate.state != "pruned") + len(panel.nodes) - len(words)
            for panel, words in self._said
        )

    @property
    def carried(self) -> bool:
        """Whether all that answered know the item to be on its way, or in a batch."""
        return bool(self._fates) and all(fate.state in ("pending", "included") for fate in self._fates)


def _count(panel: Panel, words: list[Word], says: Callable[[Fate], bool]) -> int:
    """Builders among a panel's addresses count in place of its members, if they are too many to be all liars."""
    members, builders = _count_as(panel.role, words, says), _count_as("builder", words, says)
    return max(members, builders) if builders > panel.lying_builders else members


def _count_as(role: str, words: list[Word], says: Callable[[Fate], bool]) -> int:
    """Two addresses are one member if they name one seat, or lead to one place. Only those that agree are compared, so a liar takes no vote by naming another's seat."""
    agreeing = [word for word in words if (not word.claim or word.claim.startswith(role)) and says(word.fate)]
    return min(len({word.seat for word in agreeing}), len({word.place for word in agreeing}))


def poll(panels: list[Panel], bodies: Sequence[Body], wait: int = 0) -> list[Poll]:
    """Asks all the nodes at once. They may hold their answers for `wait` seconds, while every item is pending."""
    said = _poll_once(panels, bodies, wait, hang_up=False)
    for _ in range(REDIALS):
        if said and said[0].short:
            said = _poll_once(panels, bodies, 0, hang_up=True)  # so that a balancer chooses again
    return said


def _poll_once(panels: list[Panel], bodies: Sequence[Body], wait: int, hang_up: bool) -> list[Poll]:
    def ask(node: Node, told: dict[str, tuple[Fate, Testimony]]) -> None:
        try:
            for at in range(0, len(bodies), MAX_BUNDLE):
                answer = node.testimony(bodies[at : at + MAX_BUNDLE], wait=0 if at else wait, hang_up=hang_up)
                told |= {fate.id: (fate, answer) for fate in answer.fates if fate.state != "unknown"}
        except (Problem, NoAnswer) as error:
            log.warning("%s tells no fates: %s", node.name, error)

    def word(node: Node, fate: Fate, answer: Testimony) -> Word:
        return Word(fate, answer.seat, answer.seat or node.address, answer.place or node.address)

    said: dict[Node, dict[str, tuple[Fate, Testimony]]] = {node: {} for panel in panels for node in panel.nodes}
    # A pool would take no work once the main thread has ended.
    asking = [Thread(target=copy_context().run, args=[ask, *pair], daemon=True) for pair in said.items()]
    for thread in asking:
        thread.start()
    for thread in asking:
        thread.join()
    return [Poll([(panel, [word(node, *said[node][i]) for node in panel.nodes if i in said[node]]) for panel in panels]) for i in (body.id for body in bodies)]
