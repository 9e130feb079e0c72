# Bug 1085: the outside check drains relays that can't hand on yet (closed)

**Found by** the outside check's own doctored records, after the fix of [bug 990](bug-990-a-relay-hands-on-in-the-wrong-folder.md). The fault is in the check, and not in the nodes.

**How it showed.** `conformance/run roster` broke no promise, but missed the forgery `ready_with_nothing`. With a wait of 120 s before its load, it missed `an_item_undecided_for_over_twelve_ticks` instead.

**Causes.**

- No relay hands on within 120 s of its start. So the timetable's new key and its leave both ended at 123 s, after the load and every other fault. A restarted node owes no segment while another relay is in trouble, so `catches_up_first` had nothing to judge.
- The second forgery took it for granted that its relay had started under 130 s before. An older relay may not doubt a new item at all, and that is a matter for another check.

**Fix.** The rig waits until a relay is 120 s old before it drains it. A timetable waits before its load, so that its steps keep their times. The forgery gives its relay a start. No check has changed.
The scripts `roster-changes` and `a-relay-leaves` wait too, under load. Otherwise their relay refuses items for longer than any of them lives, and has none left to hand on.

**Cost.** `roster` takes 120 s longer. Its faults now strike nodes that have run for over two minutes.

**Test.** `conformance/run roster`, once in each row, on real processes. The lookups are those that the forgery can falsify.

| nodes | rig | the new key and the leave end at | lookups | result |
| --- | --- | --- | --- | --- |
| 4ff7dae | before | 34 s and 50 s | 120 | passes |
| 73a4f2b | before | 123 s and 123 s | 0 | misses `ready_with_nothing` |
| 73a4f2b | after | 37 s and 50 s | 111 | passes. With the old forgery, the same record misses `an_item_undecided_for_over_twelve_ticks` |

Both scripts passed, once each. The runner of `scenarios/` never waits for `handed on`.
