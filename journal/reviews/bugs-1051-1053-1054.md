# Bugs 1051, 1053 and 1054, and two changed tests

Tested at d6910f53, on real processes. Each case ran once, unless a count is given.

## Bug 1054 (1ca08428): keep, but streams are still open to it

**Four requests shut everybody's new streams.** One address sent `GET /v1//stream?cursor=` with 6,000 bytes, four times. Eight other addresses then got a 502 for 8 of 8 streams, in 2 of 2 tries. The file of 73a4f2b does the same. HAProxy, a short redirect, and the same cursor at the clean path do not.

nginx passes the path as it came, and the builder redirects with the whole query in `Location`. That is over nginx's 4 KB buffer, which counts as a failure, and `upstream streams` still counts those. So the file's comment is wrong that it takes an unread body.

A copy with `proxy_pass http://streams/v1/stream;` passes the cleaned path. It held in 11 cases, with dots, escapes and long paths among them. The recipes' tests were not run on it.

**What held.** In the first case, 200 of 200 good items were accepted. Others' streams survived plain and chunked bodies, large bad headers, and 1,100 streams from one address.

**The cost is as recorded.** With a relay's port silent, each of five submissions took 2.0 s. With the old file only the first did. A killed relay costs nothing.

## Bug 1053 (1ca08428): keep

In Chromium, the three first cases each paid once. So did the resend that the waiting tab advises.

The page of 73a4f2b left open a single payment, and a bundle with unsorted recipients. The new page listed both, paid each once, and struck both out. Where the old page had signed both orders, two resends ended both, and signed no third.

By reading, an old page that is still open finds a new page's entry only if the recipients are typed in sorted order. Reload open tabs after the upgrade.

## Bug 1051 (8b3c4ad5): keep

`keygen` and `genesis --relays` met kills at five system calls, a full disk, failed syncs and no hard links, through `strace`. No empty or partial file had a final name. Of eight `keygen` at once, and of four `genesis`, one won.

A killed `genesis --relays` leaves whole keys that block the retry, as recorded. So does a failed sync of the folder: the file just named is not removed, against the comment on `write`. The retry names the file. No power cut was tried.

## The tests

Both pass, as do the three new tests of the page. None was run without its fix.

- **`newDyingRelay` (d6910f53): as strict.** No assertion or limit changed. Its four tests are about a relay that dies with the item, and that is now certain. It hides a first 429 or 503 from the page, which none of them asserted on.
- **`TestAVisitorKillsAndRestartsNodes` (632a5fd8): stricter.** Every old step stays, and eight more items must be accepted during the halt and then included. Eight on their way no longer depends on the moment of the kill. To count `unconfirmed` as accepted agrees with `docs/api.md`.
