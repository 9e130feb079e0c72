"""The timetables and scripts that are expected to fail, until a bug in the README's known issues is mended.

Each has the bug's number, and exactly the promises that it breaks there, as in  "rating-10": {84: {21}}.
A timetable's mark names checks in place of promises, which is narrower. A marked scenario fails if one of those holds, or if any other breaks.
The marks are from few runs, so read the misses before you trust a surprise.
"""

KNOWN_BUGS = {
    "builders-disks": {26: {"no_batch_is_lost"}},
    "delay-as-a-cut-heals": {76: {14, 23}},
    "former-builders": {53: {37}},
    "former-builders-return": {53: {37}},
    "the-only-builder-is-replaced": {53: {37}},
    "removed-while-cut-off": {38: {11}},
    "fourth-builder-back-soon": {94: {26}},
    "rating-10": {84: {21}},
    "large-items": {86: {23}},
    "every-copy-of-a-vote-is-lost": {90: {44}},
    "all-wake-ahead": {13: {14, 15, 23}},
    "builders-forget-a-decision": {94: {26}},
    "stale-relay-first": {100: {41}},
    "wiped-builder-needed": {55: {41}},
    "most-builders-forget": {55: {41}},
    "most-builders-forget-a-decision": {94: {26}},
    "one-witness-rolled-back": {94: {23, 26}},
    "one-witness-wiped": {94: {23, 26}},
    "two-builders-rolled-back": {94: {26}},
}

# These may break or hold, as it happens which items are in flight. Each of these bugs has a certain test elsewhere.
BY_CHANCE = {
    "builders-disks": {19: {"doubts_end"}},
    "churn-builders-disks": {26: {28, 33, 35}},
    "one-witness-wiped": {26: {35}, 94: {38}},
    "one-witness-rolled-back": {94: {38}},
    "rating-40": {84: {21}},
    "overload-as-relays-return": {84: {21}},
}
