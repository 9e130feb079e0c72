# Bug 99: hostile builders and dead relays together keep every batch from being served

**Found by** people who tried to break the fixes of the first 89.

**How it showed.** Someone who did not write [bug 1's fix](bug-01-witnesses.md) added up its two margins. Where each relay feeds one builder, the feeds of one that holds their pledges back count as away.
With one builder of four hostile and a quarter of 400 relays dead, nothing was witnessed. At the target, by arithmetic, 13 hostile builders and an eighth of the relays dead elsewhere do the same.

**Cause.** A relay noticed a builder that held back the pledges that were for it, since its peers knew more. It couldn't notice one that held back its own, since then nobody knows more.

**Fix.** A relay links to one more builder when it has pledged three heights, 24 ticks have passed with nothing more witnessed, and the chain is still going on. A pledge counts by whichever builder it comes.

**Tests.** `TestHostileBuildersAndDeadRelaysTogetherCannotHoldUpEveryBatch` fails without it. It plays the pledges, and makes the links itself. `TestAHaltSendsNoRelayToAnotherBuilder` shows the limit on it.

**Cost.** Relays can't tell this from an outage of 45% of them, so in one they try other builders in vain. A relay goes back 16 ticks after something is witnessed, so while the attack lasts batches are served in bursts, 12 s or more late. It was not run at full size, where builders have few spare places.

**Failed, on paper.** A builder's pledge could say how far it has heard from that relay. But a hostile builder can pass a relay's pledges to just enough builders to content it, and to other ones for each relay. The relay would have to want every builder's word, which hostile ones refuse.
