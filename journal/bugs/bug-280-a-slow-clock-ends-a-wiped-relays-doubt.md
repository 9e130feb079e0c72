# Bug 280: a slow clock ends a wiped relay's doubt too soon (fixed)

**Found by** [a review](../reviews/review-of-answers.md) of [the rule for nodes that may have forgotten](../forgetting.md).

**How it shows.** Two relays of three witness a batch. One of them is wiped, and starts beside the third with both clocks a minute slow. It takes the third's old notice for one that was sealed after its start, and saves that it is no longer blank.
The clocks are mended, and the builders come back on old disks while the other witness is away. They survey two relays that seem to remember, and a second batch is final at that height.
The fault model allows this: any relays' clocks may be wrong, and no relay is on an old disk.

**Cause.** "The chain has gone on without it" is judged by the relay's own time, which its peers alone could confirm.

**It had four more cases.** Each was confirmed by a test that failed before the fix, in virtual time.

| case | test |
| --- | --- |
| A wiped builder whose feeds share its slow clock takes an old batch for a new one, and votes without a survey. | `TestASlowClockDoesNotEndAWipedBuildersDoubt` |
| A relay's slow clock passes the date of an old batch, which "bears it out". It then gives 422 for a valid item. | `TestTheDateOfAnOldBatchMakesNoValidItemExpireTooLate` |
| A third of the builders share a relay's wrong clock, slow or fast, with the same result. | `TestHalfOfTheBuildersClocksMakeARelayRejectNoValidItem` |
| A wiped relay takes an old batch for the chain's height at its start, and calls an included item `accepted` when it comes again. | `TestASlowClockDoesNotMakeAWipedRelayCallAnIncludedItemPending` |

**Invariant.** The fault model makes just one time right: that on which a quorum of the builders agree. So a node compares its start with a batch's date, or blames an item for its expiry, only by that time.

**Fix** (`witness/dating.go`). A builder sees the agreement in the Beats that it already gets. A relay puts a nonce and its age in the pledges that it already makes to every builder. Each builder that a quorum agrees with answers in its own pledges, and the relay takes the answers of a quorum.
`TestNorDoesItIfOneBuilderIsAsSlow` was the expected failure, and passes.

**Why it holds.** The start that a node takes is never before its true start.

| fault | why it does no harm |
| --- | --- |
| Any relays' clocks are wrong | No relay's time is used, unless it makes the start later. |
| Builders' clocks are wrong, short of a quorum that agrees | A builder answers only while a quorum agrees with it. So all may be slow, each by its own amount, and none answers. |
| Hostile builders, and former ones short of a quorum | The relay takes the latest start of a quorum's answers, and one of those is honest. |
| Replayed or altered answers | The tag covers the nonce of this life. |
| Delays and pauses | A late question makes the start seem later. A late answer changes nothing. |
| A builder's machine is suspended, and both its clocks stand still | The agreement must be newer than the question. |
| Old or empty disks | Nothing here is on a disk. |

**Cost.** A pledge has about 13 bytes more on its way to a builder, and 18 on its way back, until the relay's clock is borne out: at most eight ticks in the test, and then nothing (`TestNoPledgeHasADatingOnceARelaysClockIsBorneOut`). There is no new message, dial or signature.
Until then, and for as long as no quorum of the builders has answered this life, a bad expiry gets 503 in place of 422.
A starting relay also says `unconfirmed` for longer, since it can't yet tell a new item from a resent one. With a tick of 3 s, in `an-overload-outruns-a-long-tick`, that share of the whole run rose from 1.2% to 3.6% (simulated, one run each).
It was 6.0% while the margin for that answer had been doubled as well, from two ticks to the four of a witness. Builders could answer at once, and not with their next pledges. That was not tried.

**Options.** Only the first and the last were built.

| option | verdict |
| --- | --- |
| One linked builder must share the relay's clock | The first fix. That builder may be as slow, or hostile. |
| Every linked builder must | Both may be. And one hostile builder would keep all its feeds blank. |
| A third of the builders must, by dialling them | A dozen dials for each relay at a launch, and a third may be slow alike. |
| The pledge carries the relay's age, and each builder judges for itself | The relay never learns that its doubt is over, so each restart brings it back. After a power cut every relay would be blank. |
| No clock: ask builders for a height that no lost pledge is above | Their survey bounds only witnessed batches, and a relay pledges decided ones. The margin above that height was never proven. |
| A quorum dates the start | Chosen. |

**Wrong guesses.** The answers of a third seemed enough, since an honest builder's answer is right by itself. But a wiped relay knows only the roster that it is shown, and over a third of that may have left. A lower bound on each of a quorum's clocks seemed enough too, with no agreement. But a quorum that is slow by different amounts is inside the fault model.

**What is left.** A relay's machine can be suspended after its clock was borne out, with both clocks standing still. If all its links then lie about the time, it gives `expires_too_late` for a valid item. It has then not taken the item, so only the reason is false.
Nothing short of a round trip to a quorum for each rejection could tell, and any client could ask for those. [Bug 87](bug-87-all-peers-confirm-a-wrong-clock.md) has since ended this, with one such trip a tick for all rejections.
