# Bug 145: a seal of listed items could leave some out

**Found by** a tester of clients and connectors.

**How it showed.** A request with four `items`, and `max_items` or `max_bytes`, got 200 with one or two.

**Cause.** The limits were applied to a list too. By reading, so was the batch's time, which is a little later than the one that the list was checked at.

**Fix.** A list that is over a limit is `bad_request`, and one with an item that expires by the batch's time is `unknown_item`.

**Test.** `TestAListIsSealedWholeOrNotAtAll` fails without it.

**Cost.** An owner can't have the best few of a list chosen for it.

**Attacked** by a tester who did not write it. The first case no longer shows on real processes. Of 162 seals of two items, asked for as one expired, 48 had both and the rest were `unknown_item`.
