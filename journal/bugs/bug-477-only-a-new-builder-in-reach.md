# Bug 477: a relay that could reach only a new builder stayed cut off, and its items expired (fixed)

**Found** by [the outside check](../reviews/review-from-outside-of-fates.md), by accident. A relay was cut off while a builder's seat went to a new key. Then the cut healed towards that builder alone.

**How it showed.** The relay made no link. Three to five `logged` items expired, left out of up to 16 batches.

**Causes.** There were two.

- A builder's amendment comes into force with the next block, and a relay dialled only the entries in force. So an introduction made no link: the relay went on dialling the old key, and only a link could have told it of that block. It would have taken the new builder's call, but a builder with relays enough dials no more.
- The builder introduced itself only until a quorum of the relays had answered it.

**Fix.**

- A relay whose dial of a builder fails tries that seat's newest entry too.
- A relay that is refused asks whoever refused it for amendments, as it did in case its own key had gone. A node now answers also if the key that the relay *called* has gone, and the relay believes amendments that show this. So a relay that takes no calls gets the news.
- A builder with a new key or address goes on calling the relays that it has not heard from, since they may be looking for it at the old address. A builder that had only moved called nobody, which was the same mistake.

**Tests.** `TestARelayThatTakesNoCallsFindsABuilderWhoseKeyHasChanged`, `TestABuilderWithANewKeyAndAddressFindsARelayThatWasCutOff` and `TestABuilderThatHasMovedFindsARelayThatWasCutOff` all fail without the fix.
`only-a-new-builder-in-reach` was played three times on real processes, and no item was lost. In the run whose log was read, the relay was ready 1 s after its first refusal. The script now reaches [bug 711](bug-711-one-builder-in-reach.md).

**Cost.** While relays are down, each builder that has changed makes up to 16 failing calls a second. With a third of 4,000 relays down, it finds one that returns in 80 s on average, if no other node tells that relay sooner.

**What nothing can do.** A relay that takes no calls can't find a builder at an address that it has never heard of.
