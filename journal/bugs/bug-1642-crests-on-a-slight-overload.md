# Bug 1642: crests on a slight overload

**Found** while [bug 1640](bug-1640-a-short-burst-feeds-an-overload.md) was mended. bd8b7124 has it too.

**How it shows.** In the simulator 32 relays with a rating of 600 are offered 105% for 5 s and 200% for 3 s, in turn. In 8 of 20 runs over 125% is accepted in some 10 s, and 126.7% in the first such window at most. With troughs of 100%, the runs that were played passed.

**Likely cause.** A budget takes 105% for a rated load with repeats, so each trough brings a calm. By the promise it is all one overload, and only its beginning has the first 5 s. No cure was tried.

**Test.** `scenarios/open/crests-on-a-slight-overload.toml`.
