"""The timetables and scripts that are expected to fail, until a bug in docs/known-issues.md is mended.

A scenario is its bug's trigger. A mark is how one kind of miss begins as it is printed, with the most of them that it excuses.
Only a Grave one covers a loss or a wrong answer: see marks.py. A new cap is twice what was seen, rounded up to one digit,
and at least 10 where each item or request is a miss. The marks are from few runs, so read the misses before you trust a surprise.
"""

from marks import Grave

HALT = "41: the chain stands still"
EXPIRES = "41: an item expires as the chain stands still"
GONE = "28: no builder has a final batch"
UNTOLD = "31: not yet sure of an included item that it was sent again"
ONLY_A_TAG = "32: in doubt, of an item of a lost batch"

# Each of these must show.
KNOWN_BUGS = {
    "builders-disks": {26: {"28: no_batch_is_lost": Grave(500)}},
    "delay-as-a-cut-heals": {76: {"14: late, under a delay": 2000}},
    "every-copy-of-a-batch-is-lost": {26: {GONE: Grave(20)}},
    "only-tags-are-left": {26: {GONE: Grave(20)}},
    "rating-10": {84: {"21: over": 2}},
    "every-copy-of-a-vote-is-lost": {90: {"44: two votes in one step": Grave(10)}},
    "all-wake-ahead": {13: {"14: late, after a start": 200}},
    "stale-relay-first": {100: {HALT: 1}},
    "wiped-witness-first": {100: {HALT: 1}},
    "one-witness-wiped": {100: {HALT: 1, EXPIRES: Grave(330)}},
    "wiped-builder-needed": {55: {HALT: 1}},
    "most-builders-forget": {55: {HALT: 2}},
    "most-builders-forget-a-decision": {55: {HALT: 1}},
}

GOING_OVER = {"20: a late answer": 20, "23: `not_ready`": 40, "38: wait=included": 10}  # a node restarts to leave a replaced branch
EMPTY = "at a restarted relay while every builder is empty"
ALL_EMPTY = {f"23: too many `unconfirmed` in all, {EMPTY}": 200, f"23: too many `unconfirmed` outside repair, {EMPTY}": 50}
BUSY = "at a busy relay with no quorum"
HANDING_OVER = {"23: too many `unconfirmed` in all, while every builder's key changes": 25, "23: too many `unconfirmed` outside repair, while every builder's key changes": 12}

# These may break or hold, as it happens which items are in flight. Each of these bugs but 19, 576, 722 and 2030 has a certain test elsewhere.
BY_CHANCE = {
    "builders-disks": {19: {"32: doubts_end": 100}},
    "a-slow-survivor": {820: {"14: not told as replicated, after a fault": 60, "23: too many `unconfirmed` in all": 70}, 19: {UNTOLD: Grave(10)}},
    "most-disks-lost": {19: {UNTOLD: Grave(10), "23: `not_ready`": 10}},
    "only-tags-are-left": {19: {UNTOLD: Grave(200), "32: undecided for over 12 ticks": 10, "23: `not_ready`": 10}, 576: {ONLY_A_TAG: Grave(10)}, 842: {**ALL_EMPTY}},
    "every-copy-of-a-batch-is-lost": {19: {"23: `not_ready`": 10, "32: undecided for over 12 ticks": 10}, 576: {ONLY_A_TAG: Grave(30)}, 842: {**ALL_EMPTY}},
    "wiped-witness-first": {19: {UNTOLD: Grave(10), "32: undecided for over 12 ticks": 10}, 842: {**ALL_EMPTY}},
    "stale-relay-first": {842: {**ALL_EMPTY}, 1221: {"32: undecided for over 12 ticks": 20, "23: `not_ready`": 10}},
    "delay-as-a-cut-heals": {76: {"23: `not_ready`": 10}},
    "shortest-lives-8s": {41: {"23: `not_ready`": 10}},
    "wiped-builder-needed": {55: {EXPIRES: Grave(900)}},
    "builder-before-its-prover": {86: {"23: `relay_busy`": 90}},
    "all-wake-ahead": {13: {"40: the chain stands still": 2, "23: `not_ready`": 200, "15: not ready, 10 s after every fault: it is catching up": 25, "14: not told as replicated, after a fault": 40}},
    "most-builders-forget": {13: {"33: ended late, still `undecided`": 315, "33: never ended, still `undecided`": 4}, 55: {EXPIRES: Grave(500), "14: not told as replicated, with no fault": 30, "14: not told as replicated, after a fault": 500, "23: too many `unconfirmed` in all": 200}},
    "most-builders-forget-a-decision": {55: {EXPIRES: Grave(90)}, 94: {"14: late, after a cut": 200}},
    "one-witness-wiped": {13: {"33: ended late, still `undecided`": 300}},
    "one-witness-rolled-back": {94: GOING_OVER},
    "bundles-over-the-rating": {360: {"22: under": 1}},
    "removed-and-declined": {648: {"11: tried directly": Grave(1)}},
    "the-only-builder-is-replaced": {722: {**HANDING_OVER}},
    "a-new-key-loses-its-disk": {722: {**HANDING_OVER}},
    "every-builder-is-replaced": {722: {**HANDING_OVER}},
    "halt-near-the-rating": {700: {f"23: too many `unconfirmed` in all, {BUSY}": 650, f"23: too many `unconfirmed` outside repair, {BUSY}": 650, f"14: not told as replicated, after a fault, {BUSY}": 90}},
    "stories-after-a-halt": {700: {f"23: too many `unconfirmed` in all, {BUSY}": 2000, f"23: too many `unconfirmed` outside repair, {BUSY}": 2000,
                                   f"14: not told as replicated, after a fault, {BUSY}": 15, f"14: not told as replicated, with no fault, {BUSY}": 15}},
    "fates-in-churn": {55: {HALT: 2, EXPIRES: Grave(1000), "66: `unseen` 25 s after its expiry": Grave(40)}},
    "fates-at-a-builder-that-fills": {2030: {"66: no fates in 2 s": 20}},
    "rating-40": {84: {"21: over": 2}},
    "overload-as-relays-return": {84: {"21: over": 1}, 85: {"22: under": 1}},
}

# Any scenario with faults may meet these. None is a wrong answer, and none is outside repair or without a fault.
# Beside each is the most misses that it excuses, as a share of the scenario's valid requests for `replicated`.
IN_ANY = {240: {"23: few_unconfirmed:": 0.05, "23: too many `unconfirmed` in all": 0.05}, 241: {"14: not told as replicated, after a fault": 0.01}}
