"""The timetables and scripts that are expected to fail, until a bug in the README's known issues is mended.

Each has the bug's number, and exactly the promises that it breaks there, as in  "rating-10": {84: {21}}.
A timetable's mark names checks in place of promises, which is narrower. A marked scenario fails if one of those holds, or if any other breaks.
The marks are from few runs, so read the misses before you trust a surprise.
"""

KNOWN_BUGS = {
    "builders-disks": {26: {"no_batch_is_lost"}},
    "delay-as-a-cut-heals": {76: {14, 23}},
    "shortest-lives-8s": {41: {13}},
    "every-copy-of-a-batch-is-lost": {26: {28}},
    "only-tags-are-left": {26: {28}},
    "rating-10": {84: {21}},
    "every-copy-of-a-vote-is-lost": {90: {44}},
    "all-wake-ahead": {13: {14, 23}},
    "stale-relay-first": {100: {41}},
    "wiped-witness-first": {100: {41}},
    "one-witness-wiped": {100: {41}},
    "wiped-builder-needed": {55: {41}},
    "most-builders-forget": {55: {41}},
}

ANY = float("inf")
GOING_OVER = {"20: a late answer": ANY, "23: `not_ready`": ANY, "38: wait=included": ANY}  # a node restarts to leave a replaced branch
BUSY = "at a busy relay with no quorum"
HANDING_OVER = {"23: too many `unconfirmed` in all, while every builder's key changes": 25, "23: too many `unconfirmed` outside repair, while every builder's key changes": 12}

# These may break or hold, as it happens which items are in flight. Each of these bugs but 19, 576, 711 and 722 has a certain test elsewhere.
# A mark is a timetable's check, or how a script's miss begins as it is printed, so that it hides no other kind.
# Beside it is the most misses that it excuses. docs/results/outside-10.txt says how many were seen.
BY_CHANCE = {
    "builders-disks": {19: {"doubts_end": ANY}},
    "a-slow-survivor": {820: {"14: not told as replicated, after a fault": 60, "23: too many `unconfirmed` in all": 70}, 19: {"31: undecided": ANY}},
    "most-disks-lost": {19: {"31: undecided": ANY, "23: `not_ready`": ANY}},
    "only-tags-are-left": {19: {"31: undecided": ANY, "32: undecided for over 12 ticks": 10, "23: `not_ready`": ANY}, 26: {"35: pool and then items miss an item": ANY}},
    "every-copy-of-a-batch-is-lost": {19: {"23: `not_ready`": ANY, "32: undecided for over 12 ticks": 10}},
    "wiped-witness-first": {19: {"32: undecided for over 12 ticks": 10}},
    "builder-before-its-prover": {86: {"23: `relay_busy`": 90}},
    "all-wake-ahead": {13: {"40: the chain stands still": ANY, "15: not ready, 10 s after every fault: it is catching up": 25}},
    "most-builders-forget": {13: {"33: ended late, still `undecided`": 315, "33: never ended, still `undecided`": 4}},
    "most-builders-forget-a-decision": {94: {"14: late, after a cut": ANY}},
    "one-witness-wiped": {13: {"33: ended late, still `undecided`": 400, "33: never ended, still `undecided`": 200}, 576: {"32: in doubt, of an item of a lost batch": 20, "11: probably in a lost batch": 5}},
    "one-witness-rolled-back": {94: GOING_OVER},
    "bundles-over-the-rating": {360: {"22: under": 1}},
    "removed-and-declined": {648: {"11: tried directly": 1}},
    "only-a-new-builder-in-reach": {711: {"23: too many `unconfirmed`": 20}},
    "the-only-builder-is-replaced": {722: {**HANDING_OVER}},
    "a-new-key-loses-its-disk": {722: {**HANDING_OVER}},
    "every-builder-is-replaced": {722: {**HANDING_OVER}},
    "halt-near-the-rating": {700: {f"23: too many `unconfirmed` in all, {BUSY}": 650, f"23: too many `unconfirmed` outside repair, {BUSY}": 650, f"14: not told as replicated, after a fault, {BUSY}": 90}},
    "stories-after-a-halt": {700: {f"23: too many `unconfirmed` in all, {BUSY}": 2000, f"23: too many `unconfirmed` outside repair, {BUSY}": 2000,
                                   f"14: not told as replicated, after a fault, {BUSY}": 15, f"14: not told as replicated, with no fault, {BUSY}": 15}},
    "fates-in-churn": {55: {"41: the chain stands still": 2}},
    "rating-40": {84: {"21: over": ANY}},
    "overload-as-relays-return": {84: {"21: over": ANY}, 85: {"22: under": ANY}},
}

# Any scenario with faults may meet these. None is a wrong answer, and none is outside repair or without a fault.
# Beside each is the most misses that it excuses, as a share of the scenario's valid requests for `replicated`.
IN_ANY = {240: {"few_unconfirmed": 0.05, "23: too many `unconfirmed` in all": 0.05}, 241: {"14: not told as replicated, after a fault": 0.01}}
