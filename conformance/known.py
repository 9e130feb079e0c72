"""The timetables and scripts that are expected to fail, until a bug in the README's known issues is mended.

Each has the bug's number, and exactly the promises that it breaks there, as in  "rating-10": {84: {21}}.
A timetable's mark names checks in place of promises, which is narrower. A marked scenario fails if one of those holds, or if any other breaks.
The marks are from few runs, so read the misses before you trust a surprise.
"""

KNOWN_BUGS = {
    "builders-disks": {26: {"no_batch_is_lost"}},
    "delay-as-a-cut-heals": {76: {14, 23}},
    "shortest-lives-8s": {41: {13}},
    "only-its-own-disk-syncs": {102: {23}},
    "every-copy-of-a-batch-is-lost": {26: {28}},
    "only-tags-are-left": {26: {28}},
    "fourth-builder-back-soon": {94: {26}},
    "rating-10": {84: {21}},
    "every-copy-of-a-vote-is-lost": {90: {44}},
    "all-wake-ahead": {13: {14, 15, 23}},
    "builders-forget-a-decision": {94: {26}},
    "stale-relay-first": {100: {41}},
    "wiped-witness-first": {100: {41}},
    "wiped-builder-needed": {55: {41}},
    "most-builders-forget": {55: {41}},
    "most-builders-forget-a-decision": {94: {26}},
    "one-witness-rolled-back": {94: {26}},
    "one-witness-wiped": {94: {26}},
    "two-builders-rolled-back": {94: {26}},
}

GOING_OVER = {"20: a late answer", "23: `not_ready`", "38: wait=included"}  # a node restarts to leave a replaced branch

# These may break or hold, as it happens which items are in flight. Each of these bugs has a certain test elsewhere.
# A mark is a timetable's check, or how a script's miss begins as it is printed, so that it hides no other kind.
BY_CHANCE = {
    "builders-disks": {19: {"doubts_end"}},
    "a-slow-survivor": {19: {"31: undecided"}},
    "most-disks-lost": {19: {"31: undecided", "23: `not_ready`"}, 102: {"23: `unconfirmed`"}},
    "only-tags-are-left": {19: {"31: undecided", "23: `not_ready`"}, 26: {"35: pool and then items miss an item"}},
    "every-copy-of-a-batch-is-lost": {19: {"23: `not_ready`"}},
    "churn-tiny": {102: {"23: `unconfirmed`"}},
    "all-wake-ahead": {13: {"40: the chain stands still"}},
    "most-builders-forget-a-decision": {94: {"14: late, after a cut"}},
    "one-witness-wiped": {94: GOING_OVER},
    "one-witness-rolled-back": {94: GOING_OVER},
    "rating-40": {84: {"21: over"}},
    "overload-as-relays-return": {84: {"21: over"}, 85: {"22: under"}},
}
