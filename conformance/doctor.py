"""Falsifies a copy of a real record, in one or more ways for each check. The check must notice each."""

import copy

from checks import admission, bundles, chain, delivery, evidence, fates, nodes, order, replicas, roster, sealing, stories, subscribers, traffic
from checks.facts import Facts
from record import NEVER, Decision, Strike
from spec.codec import PROOF_BYTES, TICK, Reader, uint
from spec.commitments import heads_of
from spec.heads import FIXED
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
    """An item that was replicated while the network was healthy, and sent only once."""
    return next(s for s in facts.accepted if s.replicated and s.sent > facts.healthy[0] and len(facts.sent[s.id]) == 1 and s.relay not in facts.gone)


def _tell(record, submission, after, status=200, **changes):
    time = submission.answered + after
    record.stories.append(record.stories[0]._replace(
        id=submission.id, relay=submission.relay, sent=time, answered=time, status=status,
        answer=submission.answer | changes))


def _link(facts):
    """A link between two honest relays: no check leaves it out, and its ends have seats.

    It is given a beat and a proof in each healthy tick. On busy cores no real one need have had any.
    """
    relays = set(facts.record.honest(facts.record.relays))
    link = max((flow for flow in facts.links if {flow.sender, flow.receiver} <= relays), key=lambda flow: len(flow.proofs))
    start, end = map(int, facts.healthy)
    return link._replace(beats=[*range(start - 2 * TICK, end + 2 * TICK, TICK)], proofs=[[time, ""] for time in range(start + 1, end, TICK)])


def _delay(record, by, items=None):
    record.announcements = [a._replace(at=a.at + by) if items is None or items & set(a.items) else a
                            for a in record.announcements]
    record.downloads, record.certificates, record.stalls, record.tap_stalls = [], [], [], []  # so that no inclusion or stall excuses it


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


@caught_by(sealing.only_valid_items)
def an_expired_item_announced(record, facts):
    announcement, item = next((a, item) for a in record.announcements for item in a.items if item in facts.sent)
    record.announcements.append(announcement._replace(dated=facts.sent[item][0].expiry))


@caught_by(sealing.timestamps)
def a_stale_timestamp(record, facts):
    download, batch = _seal(facts)
    _change(record.downloads, download, sent=batch.time + 2 * TICK + 1)


@caught_by(sealing.coverage_verifies)
def coverage_of_another_item(record, facts):
    download = next(d for d in record.downloads if d.what == "coverage" and d.status == 200)
    _change(record.downloads, download, key="00" * 32)


@caught_by(sealing.coverage_verifies)
def no_proof_for_a_pending_item(record, facts):
    download = next(d for d in record.downloads if d.what == "coverage")
    item = next(s for s in facts.accepted if s.answered + 3 * TICK < facts.ends_by(s.id) and (s.id in facts.inclusion or not facts.loss[0])
                and facts.running(download.builder, s.answered, s.answered))
    record.downloads.append(download._replace(key=item.id, sent=item.answered, answered=item.answered, status=404))


@caught_by(sealing.coverage_verifies)
def no_proof_for_an_item_that_no_lost_batch_is_said_to_have(record, facts):
    download = next(d for d in record.downloads if d.what == "coverage")
    item = next(s for s in facts.accepted if facts.running(download.builder, s.answered, s.answered))._replace(id="00" * 32, expiry=record.end)
    record.submissions.append(item)
    record.decisions.append(Decision(download.builder, item.answered, 0, item.answered, 1))
    record.downloads.append(download._replace(key=item.id, sent=item.answered, answered=item.answered, status=404))


@caught_by(sealing.one_segment_per_name)
def a_name_used_twice(record, facts):
    record.announcements.append(record.announcements[0]._replace(digest="00" * 32))


@caught_by(sealing.segments_keep_their_seats)
def a_segment_in_another_shard(record, facts):
    record.announcements.append(record.announcements[0]._replace(shard=127))


@caught_by(sealing.segments_keep_their_seats)
def an_item_from_before_a_removal_in_another_seat(record, facts):
    item = next((s for s in facts.accepted if s.relay in roster.vacancies(facts) and len(facts.sent[s.id]) == 1), _calm_item(facts))
    record.announcements.append(record.announcements[-1]._replace(origin=len(record.relays), items=[item.id]))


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


@caught_by(sealing.no_batch_is_lost)
def a_batch_that_never_comes_back(record, facts):
    record.listings.append(record.listings[0]._replace(height=0))
    record.downloads.append(_batch(facts)[0]._replace(key="0", status=404))


@caught_by(sealing.batches_never_change)
def a_fork(record, facts):
    last = next(d for d in reversed(record.downloads) if d.what == "batch")
    record.downloads.append(last._replace(file=_batch(facts)[0].file))


@caught_by(chain.included_once)
def an_item_at_two_heights(record, facts):
    download, batch = _batch(facts)
    _reseal(record, facts, download, batch._replace(height=max(facts.chain) + 1))


@caught_by(chain.lost_batches_are_accounted_for)
def a_lost_batch_with_an_item_that_no_notice_names(record, facts):
    height = _batch(facts)[1].height
    record.downloads = [d for d in record.downloads if (d.what, d.key) != ("batch", str(height))]
    dropped = next(tags[0] for flow in record.flows for at, _, _, tags in flow.notices if at == height and tags)
    record.flows = [flow._replace(notices=[[*start, [tag for tag in tags if tag != dropped]] for *start, tags in flow.notices]) for flow in record.flows]


@caught_by(chain.included_in_two_blocks)
def an_item_never_proposed(record, facts):
    record.submissions.append(_calm_item(facts)._replace(id="00" * 32, expiry=record.end))


@caught_by(chain.included_in_two_blocks)
def an_item_that_outlived_its_disk_never_proposed(record, facts):
    item = _calm_item(facts)
    record.submissions.append(item._replace(id="00" * 32, expiry=record.end))
    record.announcements += [a._replace(items=["00" * 32]) for a in record.announcements if item.id in a.items]
    _lose_its_disk(record, facts, item)


@caught_by(delivery.six_ticks)
def an_acknowledged_item_gone_with_one_disk(record, facts):
    item = _calm_item(facts)
    record.submissions.append(item._replace(id="00" * 32, expiry=record.end))
    record.stalls, record.tap_stalls = [], []
    _lose_its_disk(record, facts, item)


def _lose_its_disk(record, facts, item):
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
def an_item_given_up_after_the_relay_had_found_out(record, facts):
    item = _calm_item(facts)
    _change(record.submissions, item, answer=item.answer | {"state": "undecided"})
    _tell(record, item, after=1, state="covered")
    _tell(record, item, after=2, state="undecided")


def _doubt(record, facts, other_sent):
    """Has a relay that started long ago take an item as undecided just after its batch's date. Its one other submission has no answer."""
    item = next((s for s in facts.accepted if s.id in facts.inclusion), facts.accepted[0])
    at = max(item.sent, facts.ends_by(item.id)) + 1
    item = item._replace(expiry=at + 100 * TICK)
    record.lives = [life._replace(start=life.start - 2 * stories.HORIZON) if life.start <= at else life for life in record.lives]
    record.stories, record.faults, record.stalls, record.tap_stalls = [], [], [], []
    record.submissions = [item._replace(answered=at, answer={"id": item.id, "expiry_ms": item.expiry, "state": "undecided", "final": False}),
                          item._replace(sent=other_sent, answered=other_sent, status=0, answer={}, waited=-1)]


@caught_by(stories.stories_are_true)
def a_first_submission_taken_for_a_copy(record, facts):
    _doubt(record, facts, other_sent=NEVER)


@caught_by(stories.doubts_follow_finality)
def a_copy_undecided_before_its_batch_is_final(record, facts):
    _doubt(record, facts, other_sent=0)
    record.listings = [listing._replace(listed=record.end + 100 * TICK) for listing in record.listings]


@caught_by(stories.doubts_end)
def an_item_undecided_for_over_twelve_ticks(record, facts):
    item = _calm_item(facts)._replace(id="00" * 32, expiry=record.end)
    item = item._replace(answer=item.answer | {"id": item.id, "expiry_ms": item.expiry, "state": "undecided"})
    record.submissions.append(item)
    record.lives = sorted([*record.lives, facts.life(item.relay, item.sent)._replace(start=item.sent)])  # only a relay that has just started may doubt a new item
    record.faults, record.stalls, record.tap_stalls = [], [], []
    _tell(record, item, after=12 * TICK + 1)


@caught_by(stories.stories_are_true)
def a_false_height(record, facts):
    _tell(record, _calm_item(facts), after=1, state="included", final=True, height=1)


@caught_by(stories.stories_are_true)
def an_inclusion_that_is_not_final(record, facts):
    item = next((s for s in facts.accepted if s.id in facts.inclusion), None) or _calm_item(facts)   # with no chain none is included
    batch = facts.inclusion.get(item.id)
    _tell(record, item, after=1, state="included", final=False, height=batch.height if batch else 1)


@caught_by(stories.expired_means_never_included)
def an_included_item_rejected_as_expired(record, facts):
    included = next(s for s in facts.accepted if s.id in facts.inclusion)
    record.submissions.append(included._replace(status=422, answer={"code": "expired"}))


@caught_by(stories.inclusions_are_found_again)
def an_inclusion_forgotten(record, facts):
    _tell(record, _calm_item(facts), after=1, state="included", final=True, height=1)
    _tell(record, _calm_item(facts), after=2, status=404)


@caught_by(stories.inclusions_are_found_again)
def an_inclusion_forgotten_at_a_resend(record, facts):
    item = _calm_item(facts)
    _tell(record, item, after=1, state="included", final=True, height=1)
    record.submissions.append(item._replace(sent=item.answered + 2, answered=item.answered + 2))
    record.stories = [story for story in record.stories if story.id != item.id or story.answered <= item.answered + 1]


@caught_by(stories.final_is_final)
def a_final_story_taken_back(record, facts):
    _tell(record, _calm_item(facts), after=1, state="included", final=True)
    _tell(record, _calm_item(facts), after=2)


@caught_by(stories.stories_end)
def a_story_left_open(record, facts):
    _tell(record, _calm_item(facts), after=record.end - record.start)


@caught_by(stories.stories_end_after_a_loss)
def a_story_left_undecided(record, facts):
    _tell(record, _calm_item(facts), after=record.end - record.start, state="undecided")


@caught_by(delivery.six_ticks)
def coverage_a_millisecond_late(record, facts):
    item = _calm_item(facts)
    first = min(facts.covered[item.id, facts.builders[0]])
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


@caught_by(delivery.never_crashes)
def a_crash(record, facts):
    _change(record.lives, record.lives[0], crashed=True)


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
    quiet = max(time for flow in facts.links for time, _ in flow.proofs) + 100 * TICK
    record.flows += [_link(facts)._replace(proofs=[[quiet, ""], [quiet + TICK, ""]])] * 2
    record.tap_stalls = []


@caught_by(traffic.one_proof_per_tick)
def three_proofs_at_once_between_builders(record, facts):
    sender, receiver, *_ = record.honest(record.builders)
    record.flows.append(_link(facts)._replace(sender=sender, receiver=receiver, proofs=[[record.start, ""]] * 3))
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
    record.flows.append(_link(facts)._replace(reads=[[int(facts.healthy[0]), 10 * traffic.bounds(facts).relay_in]]))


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


@caught_by(replicas.replicated_is_true)
def replicated_at_no_builder(record, facts):
    item = _calm_item(facts)
    record.submissions.append(item._replace(id="00" * 32, ack="replicated", status=200, answer=item.answer | {"state": "covered"}))
    record.faults, record.hostile = [], []
    record.lives = [life._replace(ready=life.start, end=NEVER) for life in record.lives]


@caught_by(replicas.replicated_is_true)
def replicated_by_a_batch_that_is_only_decided(record, facts):
    item = _calm_item(facts)
    record.announcements = [a for a in record.announcements if item.id not in a.items]
    record.listings = [listing._replace(at=min(listing.at, item.sent)) for listing in record.listings]
    record.faults, record.hostile = [], []
    record.lives = [life._replace(start=0, ready=0, end=NEVER) for life in record.lives]


def _unconfirm(record, facts, count):
    """They come long after the last repair."""
    item = _calm_item(facts)._replace(id="00" * 32, ack="replicated", status=503, answer={"code": "unconfirmed"})
    record.submissions += [item._replace(sent=record.end + 20_000, answered=record.end + 21_000)] * count
    record.faults, record.lives = [], [life._replace(end=NEVER) for life in record.lives]


@caught_by(replicas.few_unconfirmed)
def a_hundredth_unconfirmed(record, facts):
    _unconfirm(record, facts, sum(s.ack == "replicated" for s in facts.valid) // 99 + 1)


@caught_by(replicas.few_unconfirmed_outside_repair)
def a_thousandth_unconfirmed_in_calm(record, facts):
    _unconfirm(record, facts, sum(s.ack == "replicated" for s in facts.valid) // 999 + 1)


@caught_by(admission.overload_is_held)
def an_overload_let_in(record, facts):
    record.submissions = [s._replace(status=200, ack="replicated") for s in record.submissions]


@caught_by(admission.overload_is_served)
def an_overload_shut_out(record, facts):
    record.submissions = [s._replace(status=429) if int(s.id, 16) % 4 == 0 else s for s in record.submissions]


@caught_by(evidence.enough_was_seen)
def links_that_bypass_the_tap(record, facts):
    record.flows = [flow for flow in record.flows if flow.sender != 0]


def _say(record, facts, **changes):
    """Adds a status of a relay, from while the network was healthy."""
    status = next(s for s in record.statuses if s.sent > facts.healthy[0] and s.node in set(record.relays) - facts.gone)
    record.statuses.append(status._replace(answer=status.answer | changes))


def _rewrite_head(record, certificate, field, value):
    start = bytes.fromhex(certificate.start)
    reader = Reader(start)
    reader.raw(4), reader.uint()
    fields = list(FIXED.unpack(reader.raw(FIXED.size)))
    fields[field] = value
    _change(record.certificates, certificate, start=(start[:reader.at - FIXED.size] + FIXED.pack(*fields) + start[reader.at:]).hex())


@caught_by(chain.commits_verify)
def a_commit_that_is_not_valid(record, facts):
    _change(record.certificates, record.certificates[0], exit=1)


@caught_by(chain.commits_verify)
def a_head_of_another_chain(record, facts):
    _rewrite_head(record, record.certificates[2], field=-1, value=bytes(32))


@caught_by(chain.losses_are_real)
def a_batch_given_up_that_all_have(record, facts):
    _rewrite_head(record, record.certificates[2], field=6, value=1)


@caught_by(chain.losses_are_real)
def items_barred_though_relays_have_their_tags(record, facts):
    _rewrite_head(record, record.certificates[2], field=9, value=int(record.end))


@caught_by(chain.chain_goes_on)
def a_chain_that_starts_late(record, facts):
    late = record.start + chain.STANDSTILL + record.genesis["block_interval_ms"] + 2 * TICK
    record.listings, record.decisions = ([row for row in rows if row.at > late] for rows in (record.listings, record.decisions))
    record.stalls, record.tap_stalls = [], []


@caught_by(chain.decided_batches_are_served)
def batches_kept_from_clients(record, facts):
    record.listings = [row._replace(listed=row.at + chain.STANDSTILL + TICK) for row in record.listings]
    record.stalls, record.tap_stalls = [], []


@caught_by(stories.no_success_without_a_sync)
def success_before_the_sync(record, facts):
    _change(record.submissions, stories.unsyncable(facts)[0], status=202, ack="logged", answer={"state": "accepted"})


@caught_by(nodes.no_false_alarm)
def an_honest_peer_banned(record, facts):
    _say(record, facts, bans=[{"peer": 0, "reason": "it was slow"}])


@caught_by(nodes.no_false_alarm)
def damage_to_a_good_disk(record, facts):
    _say(record, facts, disk_damage=1)


@caught_by(nodes.no_false_alarm)
def a_twin_that_never_was(record, facts):
    _say(record, facts, twins=[0])


@caught_by(nodes.stays_ready)
def unready_for_no_reason(record, facts):
    _say(record, facts, ready=False)


@caught_by(nodes.ready_clocks_are_right)
def ready_with_a_wrong_clock(record, facts):
    _say(record, facts, time_ms=record.end)


@caught_by(nodes.damage_is_reported)
def damage_kept_quiet(record, facts):
    record.statuses = [status._replace(answer=status.answer | {"disk_damage": 0}) for status in record.statuses]


@caught_by(nodes.offenders_are_shut_out)
def an_offence_put_up_with(record, facts):
    link = _link(facts)._replace(start=record.start, end=record.end)
    record.flows.append(link)
    record.strikes.append(Strike(link.receiver, link.sender, facts.healthy[0], "a forgery", True))
    record.stalls, record.tap_stalls = [], []


@caught_by(nodes.offenders_are_shut_out)
def a_banned_peer_let_back(record, facts):
    (life, peer), since = min(nodes.bans(facts).items(), key=lambda ban: ban[1] - ban[0][0].end)
    record.flows.append(_link(facts)._replace(sender=life.node, receiver=peer, beats=[since + nodes.HANG_UP_WITHIN + 1]))


@caught_by(roster.amended_as_asked)
def a_seat_changed_unasked(record, facts):
    record.faults.remove(next(fault for fault in record.faults if fault.kind == "remove"))


@caught_by(roster.amended_as_asked)
def a_relay_on_an_old_roster(record, facts):
    _say(record, facts, roster=0)


@caught_by(order.a_relays_items_keep_their_order)
def an_item_that_overtakes(record, facts):
    first, *_, last = sorted(order.ordered(facts), key=lambda s: order.height(facts, s))
    _change(record.submissions, facts.sent[last.id][0], ack="replicated", status=200, answered=last.answered, waited=0)
    _change(record.submissions, facts.sent[first.id][0], relay=last.relay, sent=last.answered + 1, answered=last.answered + 2, waited=0, expiry=last.expiry)


@caught_by(roster.removed_keys_are_refused)
def a_removed_keys_segment(record, facts):
    relay, tick = next(iter(roster.vacancies(facts).items()))
    shard, origin = facts.seats[relay]
    record.announcements.append(record.announcements[0]._replace(tick=tick, shard=shard, origin=origin))


@caught_by(roster.removed_keys_are_refused)
def a_link_with_a_removed_key(record, facts):
    record.flows.append(_link(facts)._replace(receiver=next(iter(roster.vacancies(facts))), beats=[record.end]))


@caught_by(admission.few_refusals_under_attack)
def honest_clients_shut_out(record, facts):
    attacked = [s for s in facts.valid if facts.under_attack(s)]
    item = next(s for s in attacked if s.succeeded)
    record.submissions += [item._replace(status=429, answer={"code": "relay_busy"})] * (len(attacked) // 1000 + 2)


@caught_by(delivery.p99_wait_under_attack)
def a_network_slowed_by_an_attack(record, facts):
    _delay(record, 5 * TICK, {s.id for s in facts.accepted[::40] if facts.under_attack(s)})


@caught_by(delivery.most_keep_six_ticks_in_a_shortage)
def a_queue_in_a_shortage(record, facts):
    _delay(record, 6 * TICK, {s.id for s in facts.accepted[::40]})


@caught_by(delivery.six_ticks)
def coverage_that_never_comes_after_a_fault(record, facts):
    _delay(record, NEVER, {s.id for s in facts.accepted if record.faults[0].start < s.sent < record.faults[0].end})


def _bundle(facts):
    """A bundle that was taken while the network was healthy, and shares no item with another."""
    return next(b for b in bundles.unshared(facts) if b.succeeded and len(b.ids) > 2 and b.ids[0] in facts.inclusion)


def _answer_bundle(record, bundle, status, code, **fields):
    """Adds a repeat of a bundle, a moment after it, with another answer."""
    record.bundles.append(bundle._replace(**dict(
        sent=bundle.answered + 1, answered=bundle.answered + 2, status=status, said={"code": code, "retry_after_ms": 500}, retry_after="1") | fields))


def _announce_bundle(record, bundle, items):
    record.announcements.append(record.announcements[0]._replace(items=items, dated=bundle.sent))


@caught_by(bundles.bundles_are_whole)
def a_part_of_a_bundle(record, facts):
    _announce_bundle(record, bundle := _bundle(facts), bundle.ids[1:])


@caught_by(bundles.bundles_are_whole)
def a_bundle_out_of_order(record, facts):
    _announce_bundle(record, bundle := _bundle(facts), bundle.ids[::-1])


@caught_by(bundles.bundles_are_whole)
def an_item_of_a_refused_bundle(record, facts):
    _answer_bundle(record, bundle := _bundle(facts), 429, "no_credit", ids=["00" * 32])
    _announce_bundle(record, bundle, ["00" * 32])


@caught_by(bundles.bundles_are_answered)
def a_story_too_few(record, facts):
    _change(record.bundles, bundle := _bundle(facts), said={"items": bundle.said["items"][:-1]})


def _tell_fate(record, facts, stated=0, **fate):
    """Adds an answer, at the run's end, about an item of the first batch that has any."""
    item, batch = min(((item, batch) for item, batch in facts.inclusion.items() if item in facts.sent), key=lambda pair: pair[1].height)
    expiry = facts.sent[item][0].expiry + stated
    told = {"id": item, "final": True, "expiry_ms": expiry} | fate
    if "height" in fate:
        told["height"] += batch.height
    record.fates.append(record.fates[0]._replace(sent=record.end, answered=record.end, status=200, questions=[[item, expiry]], told=[told], bare=[]))


@caught_by(fates.fates_are_true)
def never_of_an_included_item(record, facts):
    _tell_fate(record, facts, state="never")


@caught_by(fates.fates_are_true)
def a_wrong_expiry_hides_an_item(record, facts):
    _tell_fate(record, facts, stated=-1000, state="never")


@caught_by(fates.fates_are_true)
def a_wrong_expiry_hides_an_item_from_its_id(record, facts):
    _tell_fate(record, facts, stated=-70_000, state="unseen", final=False, needs_body=True)
    call = record.fates.pop()
    _long_after(record, facts, status=200, questions=call.questions, bare=[0], told=call.told)


@caught_by(fates.fates_are_true)
def a_body_is_asked_for_its_body(record, facts):
    item, expiry = "00" * 32, int(record.end)
    _long_after(record, facts, status=200, questions=[[item, expiry]], told=[{"id": item, "state": "unseen", "final": False, "needs_body": True, "expiry_ms": expiry}])


@caught_by(fates.fates_are_true)
def an_id_needs_its_body_too_soon(record, facts):
    item, expiry = "00" * 32, int(record.end + 1100 * TICK)
    _long_after(record, facts, status=200, questions=[[item, expiry]], bare=[0], told=[{"id": item, "state": "unseen", "final": False, "needs_body": True, "expiry_ms": expiry}])


@caught_by(fates.fates_are_true)
def a_fate_with_another_height(record, facts):
    _tell_fate(record, facts, state="included", height=1)


@caught_by(fates.fates_are_told)
def a_final_item_is_unseen(record, facts):
    _tell_fate(record, facts, state="unseen", final=False)


def _long_after(record, facts, **fields):
    """Adds a call for fates when every fault has long been mended, at a node that still runs."""
    node, at = facts.builders[0], record.end + 1000 * TICK
    _change(record.lives, facts.lives[node][-1], ready=record.end, end=NEVER)
    record.faults = [fault._replace(end=min(fault.end, record.end)) for fault in record.faults]
    record.fates.append(record.fates[0]._replace(node=node, sent=at, answered=at, **{"bare": []} | fields))


@caught_by(fates.fates_are_true)
def never_of_an_item_that_could_still_come(record, facts):
    item, expiry = "00" * 32, int(record.end + 1100 * TICK)
    _long_after(record, facts, status=200, questions=[[item, expiry]], told=[{"id": item, "state": "never", "final": True, "expiry_ms": expiry}])


@caught_by(fates.fates_are_true)
def never_of_an_id(record, facts):
    item, expiry = "00" * 32, int(record.end)
    _long_after(record, facts, status=200, questions=[[item, expiry]], bare=[0], told=[{"id": item, "state": "never", "final": True, "expiry_ms": expiry}])


@caught_by(fates.fates_are_told)
def no_fates_after_the_faults(record, facts):
    _long_after(record, facts, status=503, told=[])


@caught_by(fates.fates_are_told)
def an_expired_item_stays_pending(record, facts):
    record.submissions.append(item := _calm_item(facts)._replace(id="00" * 32))
    _long_after(record, facts, status=200, questions=[[item.id, item.expiry]], told=[{"id": item.id, "state": "pending"}])


@caught_by(bundles.bundles_are_answered)
def a_bundle_replicated_in_part(record, facts):
    bundle = _bundle(facts)
    told = [story | {"replicated": rank != 1, "final": False} for rank, story in enumerate(bundle.said["items"])]
    _change(record.bundles, bundle, ack="replicated", status=200, said={"items": told})


@caught_by(bundles.bundles_are_answered)
def a_bundle_told_as_expired(record, facts):
    _answer_bundle(record, _bundle(facts), 422, "expired")


@caught_by(bundles.bundles_are_answered_in_time)
def a_bundle_with_no_answer(record, facts):
    _answer_bundle(record, _bundle(facts), 0, None)


@caught_by(bundles.repeated_bundles_are_safe)
def a_repeated_bundle_refused(record, facts):
    _answer_bundle(record, _bundle(facts), 429, "over_rating")


@caught_by(bundles.repeated_bundles_are_safe)
def a_bundle_in_two_batches(record, facts):
    item = _bundle(facts).ids[0]
    download, batch = next((download, batch) for download, batch in facts.batches if download.what == "batch" and item in batch.included)
    _reseal(record, facts, download, batch._replace(height=batch.height + 1000))


@caught_by(bundles.bad_bundles_are_rejected)
def a_forged_bundle_accepted(record, facts):
    record.bundles.append(_bundle(facts)._replace(flaw="altered"))


@caught_by(bundles.bad_bundles_are_rejected)
def an_item_of_a_bad_bundle(record, facts):
    bundle = next(b for b in record.bundles if b.flaw and b.ids[0] not in facts.sent)
    _announce_bundle(record, bundle, bundle.ids[:1])


@caught_by(bundles.bad_bundles_are_rejected)
def a_bad_item_that_is_not_named(record, facts):
    _answer_bundle(record, _bundle(facts), 422, "expires_too_late", flaw="too-late")


@caught_by(bundles.early_answers_are_refusals)
def success_before_the_upload(record, facts):
    _change(record.bundles, _bundle(facts), uploaded=False)


def _frame(facts):
    item = _calm_item(facts).id
    return next(frame for frame in facts.record.frames if item in frame.items)


@caught_by(subscribers.no_body_is_skipped_silently)
def a_frame_that_never_came(record, facts):
    record.frames.remove(_frame(facts))


@caught_by(subscribers.no_body_is_skipped_silently)
def a_restart_with_no_gap(record, facts):
    record.frames.append(_frame(facts)._replace(cursor="another-1"))


@caught_by(subscribers.bodies_are_what_was_covered)
def a_body_too_few(record, facts):
    _change(record.frames, frame := _frame(facts), items=frame.items[1:])


@caught_by(subscribers.bodies_come_within_a_tick)
def one_builders_bodies_held_back(record, facts):
    builder = _frame(facts).builder
    record.frames = [frame._replace(at=record.end + 1000 * TICK) if frame.builder == builder else frame for frame in record.frames]
