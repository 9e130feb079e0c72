"""Judges a timetable's record. A check takes Facts, and yields a line for each violation; its docstring is its promise."""

from . import admission, bundles, chain, delivery, evidence, fates, nodes, order, replicas, roster, sealing, stories, subscribers, traffic
from .facts import AMENDMENTS, DAMAGE


def applicable(facts):
    record, kinds = facts.record, {fault.kind for fault in facts.record.faults}
    wanted = [
        (True, [check for module in (sealing, stories, delivery, traffic, admission, replicas, nodes, subscribers, evidence) for check in module.CHECKS]),
        (record.chained, chain.CHAIN_CHECKS + stories.CHAIN_CHECKS + order.CHECKS),
        (record.fates, fates.CHECKS),
        (facts.loss[0], [sealing.no_batch_is_lost, chain.lost_batches_are_accounted_for, stories.stories_end_after_a_loss]),
        (record.bundles, bundles.CHECKS),
        (record.overloads, admission.OVERLOAD_CHECKS),
        (record.outages, [stories.no_success_without_a_sync]),
        (facts.attacks, [admission.few_refusals_under_attack, delivery.p99_wait_under_attack]),
        (facts.shortages, [delivery.most_keep_six_ticks_in_a_shortage]),
        (kinds & DAMAGE, [nodes.damage_is_reported]),
        (kinds & AMENDMENTS, roster.CHECKS),
        ("offend" in kinds, [nodes.offenders_are_shut_out]),
    ]
    return [check for condition, checks in wanted if condition for check in checks]
