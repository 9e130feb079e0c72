# Review of the fixes to the clients, the streams and the pages

An independent test of the fixes of bugs 609 to 612, 614, 615, 617, 618, 627 to 629, 637 to 640, 643, 740 to 742 and 756. All runs were on real processes, and the pages were in Chromium.

## Found and fixed

- [743](../bugs/bug-743-a-second-tab-pays-twice.md): a second tab of the browser's wallet paid twice.
- [744](../bugs/bug-744-two-lifetimes-make-one-item.md): equal payments with different lifetimes were paid once, and each was told as included.
- [745](../bugs/bug-745-a-fast-clock-pays-the-old-terms.md): with a fast clock, `pay_once.py` paid the wrong recipient.
- [746](../bugs/bug-746-the-builders-bench-failed.md): the fix of bug 614 broke `bench --builder`.
- [747](../bugs/bug-747-the-page-denied-a-resent-item.md): the live page still denied an included item.

## What held

- The browser's wallet paid once through a kill and a reload, for a bundle too, and after the item's expiry at another relay. It told two payments' ends apart while its relay was dead.
- The live page counted no expiry while three relays were dead for 100 s. It followed an item whose relay was dead for 127 s, saw builders that were restarted by hand, and reloaded for a larger devnet. It still doesn't say why nothing becomes final while most relays are dead.
- The six new tests of the pages fail on the sources of 594437d. Two of them needed a small edit to compile there.
- `devnet --dir` refused a used folder.
- The Go and Python clients of 594437d paid and subscribed at new nodes, through a cut of 25 s and a pause of 12 s. They left the builder that was cut off, and passed `items` gaps on. The old `follow_pool.py` missed 18 of 27 items in the pause, and the new one none. The changelog says to copy it again.
- Four healthy builders with two shards sent no gap in 18 batches each.
- `prove --bundle` now refuses a line that repeats an item, which stops a load script that repeats items on purpose. The refusal stays, since two such lines look like two payments and are one. Relays still take such a bundle: with the old `prove`, that script passed under kills and pauses. The changelog now also says to leave a repeat out.

Bugs 612, 615, 618, 627, 637 to 640, 643, 740 to 742 and 756 got a reading and reruns of their tests, but no new trial on real processes.

## The changed tests

| test | verdict |
| --- | --- |
| client/transport_test.go | The fix of bug 756 wrote over it, and so deleted two tests, one of them that of bug 467. Both are back, and pass. |
| both wallets' mocks | As strict as before. But both clients' own tests passed if no question had an expiry. Each now has a test of that. |
| the lab's observer | Right to let `items` pass, since that gap skips no event. But it would also pass a gap before every batch. `TestALoneBuilderHasNoGapForItsItems` now catches that. |
| conformance/verdicts/chain.py | As strict as before: the new gap excuses nothing. |
| test_recipes.py | The old tests only had their fixture split. |
