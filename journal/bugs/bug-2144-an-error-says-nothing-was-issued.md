# Bug 2144: Python's `pay` raised "nothing issued", and had paid (closed)

**Found by** an independent test of the clients, and a review of the design.

**How it showed.** In a thread that outlived the main one, 11 of 11 calls raised `RuntimeError` after they had paid. One lying relay caused `TypeError` or `RecursionError`.

**Cause.** Only three kinds of error became `Undecided`. Polls used a pool of threads, and no field of an answer had its type checked.

**Fix.** The rule is turned round, and is in one place: `undecided_unless_unpaid` makes every failure `Undecided`, unless the record, read again, shows that nothing is paid or open. The recipes then exit with 3. Polls use plain threads, and answers are checked.

**Cost.** A mistake in a later call for a paid name is `Undecided`, and no longer `ValueError`.

**Tests.** `test_whichever_call_fails_no_error_says_not_paid_of_what_is_paid` fails each sync, link, pause, proof and thread in turn. Also `test_a_liars_odd_answer_stops_no_payment` and `test_a_mistake_in_a_second_call_leaves_a_payment_undecided`.
