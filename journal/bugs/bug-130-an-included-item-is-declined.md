# Bug 130: a relay that had lost its disk declined an included item

**Found by** a tester of the clients and connectors.

**How it showed.** In the example rollup, Alice paid all that she had, and it was final. Her relay came back on an old or empty disk, and she sent the same bytes again. It said `422 declined`, since she had nothing left, for as long as she tried.

**Cause.** The application was asked first, and its word was the answer unless the relay had the item's story. The tags and the search of [bug 19](bug-19-expired-of-an-included-item.md) came later.

**Fix.** Its objection goes along with the submission. If an earlier life may have had the item, the relay checks the proof and finds out first, as for any resend.

**Test.** `TestAnApplicationsObjectionNeverDeniesAnIncludedItem`, in `internal/protocol/relay`. It fails if the objection is the answer at once.

The first case no longer shows it.

**Cost.** For up to 130 s after a start, a declined item may cost a proof's check and a search, and get 503 meanwhile. It still uses no credit.

**Attacked** by a tester who did not write it, on real processes. The first case no longer shows, on an empty or an old disk. A relay was also killed under load eight times, and came back with an application that declined everything. None of about 3,500 resends of its items was declined, and each new item was.
