"""No evidence shows a `never`, so a wallet must hear an ending from more nodes than may lie."""

import logging
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from threading import Thread

from .answers import Fate, Json
from .errors import NoAnswer, Problem
from .items import MAX_BUNDLE, Body
from .node import Node

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Panel:
    """Some nodes of one kind, and the most liars that the fault model allows among them."""

    kind: str
    nodes: list[Node]
    liars: int


def panels_of(genesis: Json, relays: list[Node], builders: list[Node], trusted: list[Node]) -> list[Panel]:
    """Those that have an honest node. Liars are counted from seats, since those are fixed, and only nodes could say which are taken."""
    kinds = ("trusted nodes", trusted, 0), ("builders", builders, (len(genesis["builders"]) - 1) // 3), ("relays", relays, len(genesis["relays"]) // 10)
    panels = [Panel(kind, list({node.address: node for node in nodes}.values()), liars) for kind, nodes, liars in kinds]
    if not (able := [panel for panel in panels if len(panel.nodes) > panel.liars]):
        counts = "; ".join(f"{panel.kind}: {len(panel.nodes)} of {panel.liars + 1}" for panel in panels)
        raise ValueError(f"too few nodes to ask how a payment has ended. The wallet needs enough of one kind, and has {counts}. Name a node of your own as trusted, or give more builders or relays")
    return able


class Poll:
    """What each panel has said of one item. Nodes that gave no answer, or `unknown`, are left out."""

    def __init__(self, said: list[tuple[Panel, list[Fate]]]) -> None:
        self._said = [(panel, Counter((str(fate.state), fate.final, fate.height) for fate in fates if fate.state != "pruned")) for panel, fates in said]
        self._pruned = [(panel, sum(fate.state == "pruned" for fate in fates)) for panel, fates in said]
        self._fates = [fate for _, fates in said for fate in fates]

    @property
    def ending(self) -> Fate | None:
        """The final fate that more of some panel tell than may lie, unless a panel disputes it."""
        for end in self._fates:
            alike = end.state, True, end.height
            borne_out = any(told[alike] > panel.liars for panel, told in self._said)
            # Honest nodes come to agree, so this costs only a wait. It guards a network that is too small to be allowed a liar.
            disputed = any(told.total() - told[alike] >= max(panel.liars + 1, told[alike]) for panel, told in self._said)
            if end.state in ("included", "never") and borne_out and not disputed:
                return end
        return None

    @property
    def forgotten(self) -> bool:
        """Whether so many have pruned the item's batches that no panel is left to tell its ending."""
        return not self.ending and not any(pruned <= panel.liars < len(panel.nodes) - pruned for panel, pruned in self._pruned)

    @property
    def carried(self) -> bool:
        """Whether all that answered know the item to be on its way, or in a batch."""
        return bool(self._fates) and all(fate.state in ("pending", "included") for fate in self._fates)


def poll(panels: list[Panel], bodies: Sequence[Body], wait: int = 0) -> list[Poll]:
    """Asks all the nodes at once. They may hold their answers for `wait` seconds, while every item is pending."""

    def ask(node: Node, told: dict[str, Fate]) -> None:
        try:
            for at in range(0, len(bodies), MAX_BUNDLE):
                told |= {fate.id: fate for fate in node.fates(bodies[at : at + MAX_BUNDLE], wait=0 if at else wait) if fate.state != "unknown"}
        except (Problem, NoAnswer) as error:
            log.info("%s failed: %s", node.name, error)

    said: dict[Node, dict[str, Fate]] = {node: {} for panel in panels for node in panel.nodes}
    asking = [Thread(target=ask, args=pair, daemon=True) for pair in said.items()]  # a pool would take no work once the main thread has ended
    for thread in asking:
        thread.start()
    for thread in asking:
        thread.join()
    return [Poll([(panel, [said[node][i] for node in panel.nodes if i in said[node]]) for panel in panels]) for i in (body.id for body in bodies)]
