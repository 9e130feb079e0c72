# Review of the fixes to links, twins and resubmission

An independent test of the fixes for bugs 477, 603, 604, 631 and 712 to 715, and of the open bugs 648, 710 and 711. Runs are of real processes unless it says otherwise.

## Found

- [Bug 716](../bugs/bug-716-rivals-can-share-a-version.md), fixed: 8 bytes of a digest were too few to tell rivals apart.
- [Bug 717](../bugs/bug-717-a-spoilt-farewell-has-no-pause.md), fixed: a peer could have a relay ask for a `farewell` in every tick.
- [Bug 648's argument](../bugs/bug-648-a-removed-relays-items-are-judged-again.md#the-verdict-of-an-independent-test) shows a choice between promises, and not that no fix is possible.

## A rolling upgrade from 594437d

Six runs upgraded the builders first, the relays first, or every other node of two shards. Each had load, three cuts and a halt while it was mixed.
Of 22,470 acknowledged items none that was owed was lost, no ending was wrong, and nobody was banned. **So the protocol stays at 7.** No mixed run had twins or a change of the roster.

Beside new builders, an old relay does not call an item from before a cut `replicated` until it is included. In a halt it had not after 15 s, where a new relay took 0.5 s. So the changelog says to upgrade the relays first.

Two of the first three runs showed `replicated` behind a cut. The rig's cut let replies through: 594437d alone did the same in 9 cuts of 20, and all four builders had each such item. With a tight cut it showed in none of 29.

## What held

| tried | result |
| --- | --- |
| Two relays of 20 flood and dial again for 60 s; and 6 of 60 in two shards, simulated | Promise 4 and every bound were kept. The worst relay sent 16.8 MB/s, against 12 with 594437d; simulated, 9.3 against 12.2. Bytes out have no bound beside hostile relays. |
| The MAC of 8 bytes, by reading | A guess can be tried only on a link, with one chance in 2^64. Since bug 716's fix, it can only have items sent twice. |
| The wider `farewell`, by reading | The caller must still sign with a relay's key, and amendments are public. An answer is verified as an introduction is, which any stranger could already make. |
| Bundles with old and expired repeats, through kills, a halt and a cut | Every new item that was accepted was included. |
| The new tests of whole nodes, ten times each | None failed. |

The fixes for bugs 713 and 715 were only read.

## The changed checks

| check | verdict |
| --- | --- |
| `repeated-pulls` | Looser than the fix needed, since a ban matched it too. It now requires a hang-up with no blame. |
| Bug 477's mark went | Right. Promises 11 and 14 held with three seeds. |
| Bug 711's mark | Fair. It excuses 20 misses of one kind in one script. Three runs on starved cores had 7, 11 and 1. |
| Bug 648's mark | Fair. It covers all of promise 11 in its script, but `removed-with-a-backlog` has the same faults and no mark. |
