# A reader's test of the first two pages

Can a Go programmer who is new to the project find the way from [the README](../../README.md) and [the architecture](../../ARCHITECTURE.md) alone?
One reader tried, in a clean clone, with those two pages and the source. The architecture was then mended, and [a second reader](#a-second-reader-on-the-mended-page) tried it.

Every function that the page named exists, and no rule or quorum that was checked was wrong. But five of the 13 steps needed a search, and none of three planned changes was wholly right.

## One item, from its POST to `final`

Paths are under `internal/`. A hop in bold was not on the page. The trail was read, and not traced in a running node.

| step | hops | miss |
| --- | --- | --- |
| 1 | `world/api/submit.go`: postItem, **post, submit**; `node/relay.go`: Submit; `machine/relay/relay.go`: Step | |
| 2 | `mempool/ingress/accept.go`: submitted; `rules.go`: screen, judge; `accept.go`: **startChecks**, itemChecked, **proceed**; `admit.go`: admit | The page had `screen` before its caller. |
| 3 | `accept.go`: take; `node/relay.go`: apply; `accept.go`: logged | |
| 4 | `mempool/outbox/segment.go`: **fold**, closeSegment; `spread.go`: foldAndOffer, Folded | |
| 5 | `mempool/mesh/links.go`: dispatch; `mempool/fetch/claim.go`: Checked, **harvest**, prove; `machine/builder/builder.go`: Proven | Search: `prove` does not call `Proven`; `harvest` does. |
| 6 | `machine/builder/feeds.go`: route; `others.go`: Exported | |
| 7 | `mempool/replica/write.go`: Covered, **Gather, append**; `node/builder.go`: apply; `write.go`: written; `mempool/courier/courier.go`: Synced | Search: `Covered` only queues, and nothing named starts the write. |
| 8 | `mempool/courier/collector.go`: **Take**, count, **tell**; **`machine/relay/relay.go`: Vouched**; `mempool/ingress/confirm.go`: Confirm | Search: an interface hides the way from `count` to `Confirm`. |
| 9 | `world/engine/validator/validator.go`: Propose; **`node/chain.go`: Aggregate**; `machine/builder/propose.go`: propose, choose; `validator.go`: Vet, **derive**, Finalize | Search: the order was backwards. Nothing said that the validator runs outside the machine, and calls it. |
| 10 | **`validator/keeper.go`: announce; `node/chain.go`: Finalized**; `finality/follower/follower.go`: Finalized; **`validator/deposit.go`: deal**; `world/deposit/dealer.go`: Deal; **`vault.go`: put; `follower/standing.go`: AnswerStanding**; `follower.go`: Checked; `mempool/mesh/settle.go`: **settle**, Settle | Search: no way led here from `Finalize`, nothing named sends a notice, and the page didn't say which node runs what. A builder's own machine hears of the batch before the deal, and not after it. |
| 11 | **`node/witness.go`: watchChain**; `node/relay.go`: follow; `finality/witness/news.go`: Spread | |
| 12 | `finality/witness/builder.go`: countRelays; `relay.go`: byBuilders | The "jury" was "the witness committee", which the page never explained. |
| 13 | `finality/status/settle.go`: EndWitnessed; `mempool/custody/checkpoint.go`: SaveEndings; `status/tell.go`: Tell; **`world/api/follow.go`: await** | A condition was left out: over a third of the builders must say that they have the batch (`Tally.Stored`). The trail stopped short of HTTP. |

## Three changes

Each first answer was given after the trail above, and before any search for that change. None of the changes was made. The pages said nothing of where tests go.

**A minimum fee that a relay's operator sets, with a new code.** First answer: `judge` with `core.Reject`; `core/status.go`, `openapi.json` and the clients; `node/options.go` and `cmd/tidewater`; no change of protocol or format. *Right, but not whole.*
The option reaches the machine only through `core.Config`, in `openRole`. `statusOf` chooses the HTTP status. A client takes a new code as "the item may be carried" until it is in `notAccepted`, and a test holds Python's list to Go's.
`Fees` in `price.go` should tell the minimum too. The tests are in `machine/relay/fees_test.go`.

**At most N items of a sender in a block, enforced by voters.** First answer: `choose` and `sift`; the protocol changes, and no stored format. *Wrong in its main place.*
`sift` sees one row at a time, in parallel, so it can't count across a batch. And an item that it leaves out is settled with its segment unless that is deferred, so this answer would have lost accepted items.
A limit on a batch belongs in `measure`, which voters reach through `Vet` and `derive`, and `choose` must obey it. Batches take whole segments, so a relay must also close no segment with over N items of a sender.
The protocol does change. The tests are in `format/chain/ledger_test.go` and `machine/builder`.

**Pieces kept for twice as long, and a metric of their bytes.** First answer: a guess between `world/store` and `world/deposit`; `node/metrics.go`; no change of protocol or format. *Half right.*
The row "what is on disk" led to the wrong package. The time is `keptFor` in `world/deposit/vault.go`, from which the room follows, and `KeptHeads` must reach as far back. The page never named the vault.
The vault counts its bytes already, in `space`, and `node/relay.go` has the vault, so the metric goes there. `world/deposit/room_test.go` pins the ten minutes.

## The commands

All of the README's commands but `go test ./...` worked as written, on real processes, and so did the examples of [the API](../../docs/api.md) down to its fees. The binary was installed in a scratch `GOBIN`. A devnet resumed, and its live page answered. These were surprises, and are left as they are:

- The first answer after a devnet had resumed had the field `halt` (8 s, `votes`). The next was final, 2 s later.
- `submit --wait` and the devnet say "finalized", which the architecture gives as the code's word for *not yet* final. The devnet also says "sealed and finalized" of 34 old batches when it resumes.
- The simulated `crashes-chain` passes, and prints "final … p99 infinite, worst infinite … 52 never heard" with no reason. It also gives the worst wait as 2.09 ticks on one line and 3.11 on another.
- The API's examples leave `submission`, `story.json` and `bundle` in a clone, and git does not ignore them.

## A second reader, on the mended page

Another newcomer had the same two pages at c197e596. This time the three answers were written down before any code was opened. No change was made, and the trail was read, not traced.
Every function on the trail exists, and the builders' quorums of steps 12 and 13 are as the page says. One answer was half right, one was wrong, and one was right only as far as the package. The page was mended again, and **nobody has tried that version.**

| change | first answer | where it goes | verdict |
| --- | --- | --- | --- |
| A relay's status counts its items that wait for `replicated`. | `routes` and `openapi.json`; the count from `ingress/confirm.go`; a guess at `core/status.go` and `node/relay.go`. No change of protocol or format. | A field of `core.Status`, filled in `Relay.Status` of `machine/relay`, from `confirming` in `ingress`; then `openapi.json` and `client/answers.go`. No route changes, nor the protocol or a format. | Half right. No row spoke of a node's status, and `finality/status` is an item's. |
| An export waits 20 ms longer for late feeds. | `feeds.go` or `others.go` in `machine/builder`, and its tests. No change of protocol or format. | `usualCut` and `LastCut` in `mempool/export/cut.go`, which count in ticks, and `cut_test.go`. `backfill/ask.go` reads `LastCut`. Only a builder whose feeds align waits at all. The protocol and formats stay. | Wrong. The page never named the package `export`. |
| A header has the sum of its items' fees, which voters check. | `Head`, in `format/chain` or `batch`; `measure`; `Vet`. A new protocol and format. | `Head` in `format/chain/notice.go`, filled in `Ledger.DraftWith`. Voters need no new check, since they derive the header again and compare. `HeadBytes`, `conformance/spec/heads.py` and the protocol's page follow. The protocol and the format change. | The right package and the wrong function: `measure` sees segments before any item is left out. `set.Head` is another thing. |

| step | miss on the trail |
| --- | --- |
| 1 | The relay screens an item before its proof is read. The page had all the rules after the upload. |
| 6 | The trail jumped from `route` to `Exported`, over the package that makes the export. |
| 7 | The page named only `Gather`. Segments that come in an export are written by `Log.Exported`, and `Gather` takes the rest. |
| 9 | "Each voter derives the same batch" named no function. It is `derive`, and then `DraftWith`. |
| 10 | `announce` read as the announcement to relays, but tells only the builder's own machine. Nothing led on from `Finalize`, which wakes the keeper's `Run`. |

Left as they are, for want of room: the page doesn't say that `Follower.Shown` holds a notice back until its pieces are stored, or that `finality/finality.go` calls both `AnswerStanding` and `Spread`.
