# Bug 2186: the deposit recipe passes over a deposit that its second node has (open)

**Found by** an independent test, on real processes.

**How it shows.** With real pruning it printed 2 of 7 deposits, and one warning.

**Cause.** `show_included` counts an answer that begins too high as a success, so no other node is asked.

**Left to try.** Ask each node, and warn only of the heights that none has.

**Test.** `test_a_deposit_that_one_node_has_pruned_is_read_from_the_next`.
