# An independent test of appeals, surveys and retired keys

It covers the changes since 2a9c06a for bugs 118, 520, 648, 770 and 774. Each case below ran once or twice on real processes, with six relays and four builders.

## What held

| case | outcome |
| --- | --- |
| A relay is killed with logged items, retired, and started. Every application declines its items. | 9 of 9 included |
| A retired relay accepts in a cut, and then it and every builder are killed. | 21 of 21 |
| After `retire --next`, both keys sign the same ticks, with and without a halt. | All of the old key's 400, and all that the new one confirmed |
| An uplink of 250 kbit/s, with lives of 60 s. | 30 of 30. With two builders of 2a9c06a, which hear no appeal, 26 of 26 |
| Half of the nodes run 2a9c06a, through restarts, cuts, and an upgrade in turn. | No promise broken |
| A revoked key offers items that the applications decline. | None got in |

No crash and no false `replicated` was seen. No hostile appeal was sent to a real builder, and the fix of bug 774 was only read. The new Go tests passed 30 times on busy cores.

## Found and fixed

- [885](../bugs/bug-885-an-opening-takes-quadratic-time.md): one appeal could cost a builder 13 s of CPU time.
- [886](../bugs/bug-886-a-retired-key-meets-the-next-keys-links.md): a retired key's segments let the next key's items out of order.
- [887](../bugs/bug-887-a-retired-key-strains-the-next.md): they also kept the next key from saying `replicated` in a halt.
- [888](../bugs/bug-888-a-revocation-undoes-a-move.md): a revocation undid the next holder's move.

## Left

- Nothing refuses a retirement before all are upgraded, though the changelog forbids it. Nodes of 2a9c06a then ban their upgraded peers for ten minutes, and stay ready. None of the 44 items that one such relay logged was included until it was upgraded, and then all were.
- `roster sign` of 2a9c06a signs a network's first retirement. By reading, it rewrites the request as a removal.
- `roster show` doesn't list the retired keys that have yet to be revoked.
- The pages of bugs 118, 410, 520, 535, 560, 648, 710, 733, 742, 770 and 791 each have a verdict. [That of 118](../bugs/bug-118-builders-that-decline.md) has two leads on appeals, one of them on memory.

## Changed tests

| test | verdict |
| --- | --- |
| `TestNoRelayHandsOnAnotherSeatsSegment` no longer forbids a relay its own seat's segment. | That is what an appeal is, and two new tests bound it. |
| `TestALineThatStallsAgainAndAgainIsNoThinLine` lost its mark. | Stricter. |
| `removed-and-declined` declines half of the items, and excuses one miss. | Stricter for the other half. The mark can't tell which half has missed, and no longer demands a miss, which `TestWhatARemovedRelayAcceptedIsNotJudgedAgain` still does. |
