"""Judges a script's record. Each check takes the Facts `j`, yields Miss(promise, kind, text), and counts in `j.seen` what it looked at, so that nothing unseen passes."""

from . import chain, fates, items, nodes, order, replicas, sealing

CHECKS = (sealing.sealing, sealing.proofs, items.submissions, items.stories, items.six_ticks, items.outlives_its_disk, items.inclusion, chain.one_chain,
          replicas.replicas, replicas.unconfirmed, fates.fates, fates.told, fates.bodies, order.of_a_relay, order.of_a_bundle, order.of_a_chain,
          chain.builders_answers, chain.streams, chain.chain_goes_on, nodes.nodes, nodes.admission, nodes.traffic, nodes.stripes, nodes.bounds, nodes.votes, nodes.direct)
