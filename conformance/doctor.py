"""Falsifies a copy of a real record, in one or more ways for each check. The check must notice each."""

import copy

from checks import admission, chain, delivery, evidence, sealing, stories, traffic
from checks.facts import Facts
from record import NEVER
from spec.codec import PROOF_BYTES, TICK, Reader, uint
from spec.commitments import heads_of
from spec.seats import fan_in

FORGERIES = []


def caught_by(check):
    def register(forgery):
        FORGERIES.append((forgery, check))
        return forgery
    return register


def is_caught(forgery, check, facts, known):
    """Whether the check finds a violation beyond those known in the real record."""
    doctored = copy.copy(facts.record)
    vars(doctored).update({name: copy.copy(value) for name, value in vars(doctored).items()})
    forgery(doctored, facts)
    return bool(set(check(Facts(doctored))) - set(known))


def _change(rows, row, **fields):
    rows[rows.index(row)] = row._replace(**fields)


def _flip(record, download, at):
    data = bytearray(record.file(download.file))
    data[at] ^= 1
    _change(record.downloads, download, file=record.keep(data))


def _batch(facts):
    return next((download, batch) for download, batch in facts.batches if download.what == "batch" and batch.included)


def _seal(facts):
    return next((download, batch) for download, batch in facts.batches if download.what == "seal" and batch.included)


def _reseal(record, facts, download, batch):
    """Adds a copy of a batch, with a new height or time and a proof that verifies."""
    reader = Reader(record.file(download.file))
    prefix, *_ = reader.raw(12), reader.uint(), reader.uint(), reader.int(), reader.raw(reader.uint())
    heads = heads_of({name: bytes.fromhex(digest) for name, digest in batch.parts.items()})
    header = b"".join(map(uint, (batch.height, batch.builder, 2 * batch.time)))
    data = prefix + header + uint(PROOF_BYTES) + facts.domain.aggregate_proof(heads, batch.time) + reader.data[reader.at:]
    record.downloads.append(download._replace(file=record.keep(data)))


def _calm_item(facts):
    """An item that was accepted while the network was healthy, and sent only once."""
    return next(s for s in facts.accepted if s.sent > facts.healthy[0] and len(facts.sent[s.id]) == 1)


def _tell(record, submission, after, status=200, **changes):
    time = submission.answered + after
    record.stories.append(record.stories[0]._replace(
        id=submission.id, relay=submission.relay, sent=time, answered=time, status=status,
        answer=submission.answer | changes))


def _link(facts):
    return max(facts.links, key=lambda flow: sum(facts.healthy[0] < t < facts.healthy[1] for t, _ in flow.proofs))


def _delay(record, by, items=None):
    record.announcements = [a._replace(at=a.at + by) if items is None or items & set(a.items) else a
                            for a in record.announcements]
    record.downloads, record.stalls, record.tap_stalls = [], [], []  # so that no inclusion or stall excuses it


@caught_by(sealing.batches_verify)
def a_bit_of_a_batchs_proof(record, facts):
    _flip(record, _batch(facts)[0], PROOF_BYTES)


@caught_by(sealing.batches_verify)
def a_bit_of_a_sealed_item(record, facts):
    _flip(record, _batch(facts)[0], -1)


@caught_by(sealing.only_valid_items)
def a_forged_item_sealed(record, facts):
    for submission in facts.sent[_batch(facts)[1].included[0]]:
        _change(record.submissions, submission, flaw="forged")


@caught_by(sealing.timestamps)
def a_stale_timestamp(record, facts):
    download, batch = _seal(facts)
    _change(record.downloads, download, sent=batch.time + 2 * TICK + 1)


@caught_by(sealing.coverage_verifies)
def coverage_of_another_item(record, facts):
    download = next(d for d in record.downloads if d.what == "coverage" and d.status == 200)
    _change(record.downloads, download, key="00" * 32)


@caught_by(sealing.one_segment_per_name)
def a_name_used_twice(record, facts):
    record.announcements.append(record.announcements[0]._replace(digest="00" * 32))


@caught_by(sealing.segments_keep_their_seats)
def a_segment_in_another_shard(record, facts):
    record.announcements.append(record.announcements[0]._replace(shard=127))


@caught_by(sealing.sealed_once)
def a_seal_repeated(record, facts):
    download, batch = _seal(facts)
    _reseal(record, facts, download, batch._replace(time=batch.time + 1))


@caught_by(sealing.sealed_once_across_restarts)
def a_seal_repeated_after_a_restart(record, facts):
    download, batch = _seal(facts)
    _reseal(record, facts, download, batch._replace(time=batch.time + 1))
    record.lives = sorted(record.lives + [facts.life(download.builder, batch.time)._replace(start=batch.time + 1)])


@caught_by(sealing.batches_are_kept)
def a_lost_batch(record, facts):
    last = next(d for d in reversed(record.downloads) if d.what == "batch")
    record.downloads.append(last._replace(status=404))


@caught_by(sealing.batches_are_kept)
def a_fork(record, facts):
    last = next(d for d in reversed(record.downloads) if d.what == "batch")
    record.downloads.append(last._replace(file=_batch(facts)[0].file))


@caught_by(chain.included_once)
def an_item_at_two_heights(record, facts):
    download, batch = _batch(facts)
    _reseal(record, facts, download, batch._replace(height=max(facts.chain) + 1))


@caught_by(chain.included_in_two_blocks)
def an_item_never_proposed(record, facts):
    record.submissions.append(_calm_item(facts)._replace(id="00" * 32, expiry=record.end))


@caught_by(chain.included_in_two_blocks)
def an_item_that_outlived_its_disk_never_proposed(record, facts):
    item = _calm_item(facts)
    record.submissions.append(item._replace(id="00" * 32, expiry=record.end))
    record.announcements += [a._replace(items=["00" * 32]) for a in record.announcements if item.id in a.items]
    life = facts.life(item.relay, item.answered)
    at = record.lives.index(life)
    loss = item.answered + 1
    record.lives[at:at + 1] = life._replace(end=loss), life._replace(start=loss, ready=loss, lost_from=0)


@caught_by(chain.batch_lists_are_whole)
def a_hole_in_a_list(record, facts):
    record.catalogues.append(record.catalogues[-1]._replace(heights=[max(facts.chain)]))


@caught_by(stories.bad_input_is_rejected)
def a_forgery_accepted(record, facts):
    _change(record.submissions, _calm_item(facts), flaw="forged")


@caught_by(stories.bad_input_is_rejected)
def a_forgery_called_too_old(record, facts):
    item = _calm_item(facts)
    _change(record.submissions, item, flaw="forged", expiry=item.answered + 3301, status=422, answer={"code": "expires_too_soon"})


@caught_by(stories.never_denied)
def an_item_forgotten(record, facts):
    _tell(record, _calm_item(facts), after=1, status=404)


@caught_by(stories.stories_are_true)
def an_early_expiry(record, facts):
    _tell(record, _calm_item(facts), after=1, state="expired")


@caught_by(stories.stories_are_true)
def a_false_height(record, facts):
    _tell(record, _calm_item(facts), after=1, state="included", height=1)


@caught_by(stories.final_is_final)
def a_final_story_taken_back(record, facts):
    _tell(record, _calm_item(facts), after=1, state="included", final=True)
    _tell(record, _calm_item(facts), after=2)


@caught_by(stories.stories_end)
def a_story_left_open(record, facts):
    _tell(record, _calm_item(facts), after=record.end - record.start)


@caught_by(delivery.six_ticks)
def coverage_a_millisecond_late(record, facts):
    item = _calm_item(facts)
    first = min(facts.covered[item.id, record.builders[0]])
    _delay(record, item.answered + 6 * TICK + 1 - first, {item.id})


@caught_by(delivery.six_ticks)
def items_lost_in_a_crash(record, facts):
    kill = next(fault for fault in record.faults if fault.kind == "kill")
    last = {s.id for s in facts.accepted if s.relay in kill.nodes and kill.start - 4 * TICK < s.answered < kill.start}
    _delay(record, NEVER, last)


@caught_by(delivery.ready_in_time)
def a_slow_return(record, facts):
    _change(record.lives, record.lives[0], ready=NEVER)
    record.stalls, record.tap_stalls = [], []


@caught_by(delivery.catches_up_first)
def ready_with_nothing(record, facts):
    record.lookups = [lookup._replace(status=404) for lookup in record.lookups]
    record.downloads = []  # so that no inclusion excuses it


@caught_by(delivery.p99_wait)
def a_slow_network(record, facts):
    _delay(record, 4 * TICK)


@caught_by(delivery.p99_wait)
def sends_long_after_they_were_meant(record, facts):
    record.submissions = [s._replace(meant=s.meant - 4 * TICK) for s in record.submissions]
    record.start -= 4 * TICK  # so that the same sends are judged
    record.stalls, record.tap_stalls = [], []


@caught_by(traffic.one_proof_per_tick)
def two_extra_proofs_on_a_second_connection(record, facts):
    link = _link(facts)
    record.flows.append(link._replace(proofs=[link.proofs[3], link.proofs[4]]))
    record.tap_stalls = []


@caught_by(traffic.one_proof_per_tick)
def three_proofs_at_once_between_builders(record, facts):
    record.flows.append(traffic.patches(facts)[0]._replace(proofs=[[record.start, ""]] * 3))
    record.tap_stalls = []


@caught_by(traffic.only_aggregates)
def an_item_proof_passed_on(record, facts):
    record.flows.append(_link(facts)._replace(proofs=[[record.start, _calm_item(facts).proof_start]]))


@caught_by(traffic.only_aggregates)
def a_proof_of_another_set(record, facts):
    flow = next(flow for flow in facts.links if flow.samples)
    cutoff, heads, digest = flow.samples[0]
    record.flows.append(flow._replace(samples=[[cutoff, heads + [[0, 0, "01" * 32]], digest]]))


@caught_by(traffic.set_encoding)
def a_plain_hash_list(record, facts):
    record.flows.append(_link(facts)._replace(encoding=[[facts.healthy[0], traffic.bounds(facts).set_bytes + 1, 10**6]]))


@caught_by(traffic.set_encoding)
def a_whole_set_twice(record, facts):
    whole = [traffic.bounds(facts).set_bytes + 1, 10**6]
    record.flows.append(_link(facts)._replace(encoding=[[record.faults[0].end + after, *whole] for after in (0, TICK)]))


@caught_by(traffic.set_encoding)
def a_whole_set_at_six_bytes(record, facts):
    cells = traffic.bounds(facts).set_bytes
    record.flows.append(_link(facts)._replace(encoding=[[record.faults[0].end, 6 * cells, cells]]))


@caught_by(traffic.byte_rates)
def a_flood_of_bytes(record, facts):
    flow = next(flow for flow in facts.links if flow.receiver in record.relays)
    record.flows.append(flow._replace(reads=[[int(facts.healthy[0]), 10 * traffic.bounds(facts).relay_in]]))


@caught_by(traffic.link_counts)
def a_third_builder(record, facts):
    record.flows += [_link(facts)._replace(receiver=builder) for builder in record.builders[:3]]


@caught_by(traffic.link_counts)
def a_ninth_relay_on_standby(record, facts):
    record.flows += [_link(facts)._replace(sender=0, receiver=relay, proofs=[]) for relay in range(1, 10)]


@caught_by(traffic.few_inputs)
def standbys_that_send_proofs(record, facts):
    record.flows += [_link(facts)._replace(receiver=0)] * (fan_in(record.genesis) + 2)


@caught_by(traffic.links_keep_to_their_roles)
def a_row_of_another_shard(record, facts):
    record.flows.append(_link(facts)._replace(shards=[facts.seats[_link(facts).sender][0] + 1]))


@caught_by(traffic.links_keep_to_their_roles)
def a_builders_proof_to_a_relay(record, facts):
    record.flows.append(_link(facts)._replace(sender=record.builders[0], receiver=0, shards=[], exports=[]))


@caught_by(traffic.links_keep_to_their_roles)
def an_export_of_another_relays_column(record, facts):
    record.flows.append(_link(facts)._replace(sender=0, receiver=record.builders[0], shards=[], exports=[[facts.seats[1]]]))


@caught_by(admission.answered_in_time)
def a_submission_ignored(record, facts):
    _change(record.submissions, _calm_item(facts), status=0, answer={})


@caught_by(admission.refusals_are_explicit)
def a_refusal_without_retry_after(record, facts):
    _change(record.submissions, _calm_item(facts), status=429, answer={"code": "over_rating"})


@caught_by(admission.resending_succeeds)
def a_resend_refused(record, facts):
    item = _calm_item(facts)
    record.submissions.append(item._replace(sent=item.answered + 1, status=429, answer={"code": "over_rating"}))


@caught_by(admission.few_refusals)
def refusals_within_the_rating(record, facts):
    record.submissions += [_calm_item(facts)._replace(status=429, answer={"code": "over_rating"})] * 3


@caught_by(admission.few_refusals)
def refusals_of_late_sends(record, facts):
    item = _calm_item(facts)
    record.submissions += [item._replace(meant=item.sent - 2 * TICK, status=429, answer={"code": "over_rating"})] * 3


@caught_by(admission.refusals_end)
def one_refusal_for_credit_after_an_overload(record, facts):
    time = record.overloads[0].end + 7 * TICK
    record.submissions.append(_calm_item(facts)._replace(sent=time, answered=time, status=429, answer={"code": "relay_busy"}))


@caught_by(admission.overload_is_held)
def an_overload_let_in(record, facts):
    record.submissions = [s._replace(status=200) for s in record.submissions]


@caught_by(admission.overload_is_held)
def an_overload_shut_out(record, facts):
    record.submissions = [s._replace(status=429) if int(s.id, 16) % 4 == 0 else s for s in record.submissions]


@caught_by(evidence.enough_was_seen)
def links_that_bypass_the_tap(record, facts):
    record.flows = [flow for flow in record.flows if flow.sender != 0]
