# Bug 55: a builder in doubt waits for every other (open)

**How it shows.** A builder whose disk is old or empty waits for every other before it votes, so the chain can stand still with under a third down. `scenarios/restored-builders.toml`, on real processes, shows it.

**Cause.** Only builders hold votes, so one that has forgotten its own must hear from all who could have seen them. The absent one may hold its precommit, and nothing that it can reach says whether it does. [restored-builders.md](restored-builders.md#the-chain-must-stand-still) has the argument.

The wait ends by itself when the last has answered, or the chain goes on without this builder, and the status names those that it has not heard from. No way to shorten it has been built. These were weighed:

| idea | why not |
| --- | --- |
| Go on once the relays' survey is done, since no witnessed batch can then be replaced, and nodes [go over by themselves](bug-94-unwitnessed-branch.md). | It is a second signature whenever the absent builder has the first. |
| Skip the few seconds for which it lets the chain try without it, once all have answered. | In those a vote that was on its way reaches a witness. It would not shorten the wait for the absent. |
| Save votes at relays. | See [bug 90](bug-90-a-vote-that-nobody-kept.md). |

**Attacked** on paper, by someone who did not write it. The argument holds while only builders hold votes. It shows no more than that, so saving them at relays is left to try.
