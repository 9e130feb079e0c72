# An independent test of the fixes for halts, copies, covers and thin lines

It took the fixes since 2a9c06a of bugs 17, 26, 29, 94, 187, 214, 720, 780, 820, 821, 863 to 865, 868 and 871.

## Found, and mended

- [Bug 892](../bugs/bug-892-covers-push-each-other-out.md): covers on nearly full disks lost final batches.
- [Bug 890](../bugs/bug-890-an-upgraded-folder-passes-for-a-copy.md): a second start in an upgrade halted the chain.
- [Bug 891](../bugs/bug-891-a-pause-passes-for-slow-testimony.md), by reading only.
- A builder in a container could not launch by the guide, since user 7400 could not write in the key's folder. The guide now gives it that group.

## What held

These are on real processes, one run each.

- A launch with read-only keys went on after the operator's word, and that word excused no later loss of every disk.
- A launch with the unit's permissions and a read-only key. Neither systemd nor Docker was run, and the compose file was only read.
- Two rolling upgrades from 2a9c06a, of 330 s with faults and changes of the roster, had no fork, loss or wrong answer in 2,275 items. In the one that wiped all builders at once they signed twice, which by its trigger is bug 90.
- Batches came back from covers on ample disks. Where the covering relays ran 2a9c06a, a story did not become final.
- A wiped builder caught up in 9 s, though its connections broke within 65 KB each, 146 times.
- Bug 864's case, and three of bug 868. Those three need the operator's word though no relay lost its disk, since new relays count as empty.

Three relays with one dead can't admit two more without `final` stalling. That is bug 100, and 2a9c06a does the same.

## Only read

The fixes of bugs 214, 821, 865 and 871, and only the test of 780. No line was thin for minutes. Two leads are untried:

- A builder on a thin line may get no slow batch from builders of 2a9c06a, which take no offset, since no call lingers any more.
- In a network that has grown, `InReach` is content with fewer pieces than a new batch needs, so a batch may be called lost while its relays are away.

## The changed tests

| test | verdict |
| --- | --- |
| The witness's `memory_test.go`, the marks of 187, 214 and 780 that became demands, comet's `loss_test.go` | Stricter. |
| The liars in `founders_test.go` | As strict. Builders give up on the founders, so that only the old jury is in the way. |
| `line_test.go`, and the validator's other tests | As strict or stricter, with the same limits or shorter ones. |
| `TestABlockWaitsForFewSyncsInARow` | As strict: the bound is still nine. |
| Deals, restores and surveys in `deposit_test.go` | Looser by what covers need. `TestRelaysThatTakeNoCoversMakeUpNoDeal` keeps the edge of three pieces of seven. |
| The hostile dealer's line | It now sets its own limit, and `rate_test.go` bounds the real one from both sides. |
| `checkpoint_test.go`, `fork_test.go`, `most-disks-lost` and `a-slow-survivor` | They no longer show that the chain goes on by itself, which is bug 820, and the last has its capped mark. They now demand that builders ask. That is no looser than the fix needs. |

The tests of the witness, the deposit and the validator passed six times on busy cores, and eight new or changed tests of whole nodes and of comet three times.
