# Review of the rewritten manual

The manual was rewritten to about half its size. Someone who wrote none of the new pages then read those of 77616a83 against those of 01d2dfc5.

**Result.** No promise had dropped out. Many had lost the mention of the open bugs that break them, and so read as stronger than they are. A few rules of the protocol had become false or incomplete.

## What was compared

- Every row of [the list of promises](../../conformance/PROMISES.md), and the promises that the documents of 5d0383a8 made about the API, commands, operating and embedding.
- The old and new text of the six protocol pages, the changelog, the architecture, and every other page in docs/ but `performance.md` and the glossary. What left a page was sought in the OpenAPI document and in `--help`.
- The code, where the two texts differed on a builder's fates, the room for orphans, second processes, a relay's niceness, and `rekey`. The other rules were compared only with the old text.

This was reading: none of the pages' commands was run. The README, `performance.md`, `CONTRIBUTING.md`, the glossary, and promises that only the Go and Python clients' own documents make were not compared.

## Corrected

| page | it said | it is |
| --- | --- | --- |
| finality | The table of fates had "can't say" last, so in order it gave `never` for an item whose short ID is in a lost batch. It also put the pool before `never` and `pruned`. | The rows now have the order of `chain/fate.go`. |
| links | A relay accepts nothing until it knows that it is the process at its address. | Any peer's answer will do, unless it shows another process. A relay behind NAT never knows. |
| mempool | The unit of the room for orphans is a full bundle's weight, which grows with its items' size. | It counts 330 bytes an item. |
| chain | A repeat "was included before", which could mean within the batch. | An earlier batch included it. |
| guarantees | A starting builder signs nothing at a height that has a notice, and nodes refuse a removed key after 12 ticks. | Only if it finds the notice, and once they have heard. |
| guarantees | Six ticks "has been missed". | It is missed. |
| operations | "Never run as shipped", which reads as an order. | Nobody has run those files. |
| operations | After `rekey`, unlike `replace`, a builder's new key believes its last. | The old page was wrong too. The two are one command, and [the marks](../heads.md) that it spoke of are gone. |

## Restored

- **In the guarantees, the open bugs beside their promises:** 531, 700 and 520 (durability); late items; admission; 520, 118, 560, 648, 28 and 57 (inclusion); halts; 23 and 1310 (the longest wait); 26, 905, 94 and 90 (finality); 576 (every story ends); 18 (lost batches); 648 (removal).
- **Orphans:** they count as covered; all rooms together are bounded; an excess segment has only the shared room; a secured one needs none; what a restart does to a relay's share.
- **Finality:** `replicated` waits until enough builders leave an item's bit clear.
- **The audit:** an item may not miss two honest blocks, and no relay may deny one. Four excuses or limits of excuses: a copy by way of a hostile relay, a builder that is cut off or out of disk, a short machine's last 10 s, and a relay's turning hostile.
- **Operations:** when to `revoke`; restarting a removed relay so that it hands on; a builder's own leave waits; launching a trusting period after genesis; a relay's niceness; private certificates.
- **Upgrading:** before order is turned on, an outside verifier or prover must know of dependencies, and decoders of amendments change too.
- **Paying:** a payment that is made is told with no node in reach.
- **Known issues:** two cases of bug 94 never end by themselves.

Twelve rows of the list of promises named a section that does not state them, and now name the one that does.

## Cut

The guide's steps for an upgrade are only in the changelog. Sentences that two pages had on the owner, light clients, `verify`, void runs and raises are now in one.
The pages went from 298,211 to 297,803 bytes, which is still far above the aim of 225,000.

Left out on purpose: this implementation's timeouts and policy, the lists of tests, and the fields of a run's report. The code and its comments have them.

## A second edit

A newcomer read every page in docs/ but `performance.md`, with `--help` and the OpenAPI document beside them. The aim was about 245,000 bytes.
**That aim is missed.** Without `performance.md`, the pages here and at the repository's top went from 283,307 to 281,990 bytes. Nothing under [Restored](#restored) was touched.

Little is said twice. A scan found the sentences that share two thirds of their words with a sentence elsewhere in those sources: 8 KB, with the glossary left out, and most are false matches or warnings that belong in both places. The scan misses paraphrases, but the reading found few of those.
The guarantees say what a client may rely on, and the protocol's pages what a node must do. Where they meet, the shared sentence is usually a rule's reason.

| kind | cut | where it stands |
| --- | --- | --- |
| said twice | mempool: when `logged` may be said, and that the item is then carried | promise 2, which the page now links to |
| | mempool: 7 cores for 100 feeds | the guide's sizing |
| | chain: that a block is sent only once | the list of departures from CometBFT, still linked |
| policy | mempool: what a fold takes, and in which ticks there is none | `fold_ms` in the table of genesis. Peers need know only that a tick may have no fold |
| | mempool: the section on a thin uplink | `peers/uplink.go`, and bugs 770 and 943. It has no message of its own, and its appeal is under Appeals |
| | chain: that a minority's turns share one budget | `chain/budget.go`. Builders need not agree on it, and its bound is in the guarantees |
| `--help` | operations: which setting overrides which; `max_streams`; the least that a builder keeps; when a raise begins; what `status` shows and exits with | `builder`, `roster raise` and `status`; `deploy/node.toml` has the whole order of settings |
| | scenarios: exit statuses; `--print`; the commands for many machines | `run` and `search` |
| | API: what `prove --stdin` and `--serve` do; who the owner is with no token | `prove` and `builder` |
| OpenAPI | API: what a restarted or emptied relay tells; a story stream's 250 ms and its end; what the frames `included` and `expired` hold | `/v1/items/{id}`, its `/stream`, and `/v1/stream/bodies` |

About 25 riddling sentences were made plain, which gave back some bytes. The one on a bequest's bitmaps was checked against the code, and the others only against their own pages. The second edit has had no review.

The other 37 KB could go only with whole parts that hold formats, vectors, procedures or limits, such as the test vectors, the rehearsal, or the known issues' rows. The protocol's pages are still hard for a newcomer, above all on leaps, pledges and orphans. They need examples, and so more bytes.
