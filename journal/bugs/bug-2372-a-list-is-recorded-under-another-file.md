# Bug 2372: a list is recorded under another file (open)

**Found by** an independent test of the fixes for payments and kept batches, on real processes.

**How it shows.** A link pointed at one list, whose run issued nothing. It was pointed at another, which was paid through it, and then again by its own name. f4aad09f does the same.

**Cause.** `record_of` ties the link's name to the first list's record before that has any line.

**Left to try.** Follow the link's first record only if it has lines.

**Test.** `test_a_list_is_paid_once_by_its_name_and_by_a_link_that_led_to_an_empty_list` is expected to fail.
