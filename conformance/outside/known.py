"""The scenarios that are expected to fail, until a bug in the README's known issues is mended.

Each has the bug's number, and exactly the promises that it breaks there, as in  "rating-10": {84: {21}}.
A marked scenario fails if one of those holds, or if any other breaks.
"""

KNOWN_BUGS = {
    "delay-as-a-cut-heals": {76: {14, 23}},
    "former-builders": {53: {37}},
    "fourth-builder-back-soon": {94: {15, 26}},
    "rating-10": {84: {21}},
    "rating-40": {84: {21}},
    "every-copy-of-a-vote-is-lost": {90: {44}},
}
