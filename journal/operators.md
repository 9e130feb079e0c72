# An operator's mistakes, and a drafter's tricks

A review ran the network as a careless operator would, and drafted requests as a crafty member would. The protocol held, and what is around it didn't. Most findings had one cause:
something was true only because the guide said to keep it so. Each is now checked by the program. The options in the tables were weighed by argument, and only the last of each was built.

## Whose folder is it?

Relay 1 ran for 5 s on the folder of relay 0, which was in another shard. Both were then banned for 10 minutes, one
acknowledged item was never included, and 28 included ones were told as expired. A folder knew its network, and not its seat.

| a folder is known by | why not |
| --- | --- |
| its key | A relay keeps its folder when it changes its key. |
| its data alone | An idle relay's has no segment, and a builder's batches are the same as every other's. |
| a mark that must be there | A flipped bit or a full disk would keep a relay from starting, and its items would wait. |
| **a mark, `SEAT`, and a relay's segments if that is lost** | |

The mark is read before anything is written, and written only after the data has been read, so an intruder doesn't claim a folder that has lost it. A test compares the time of every file.
A builder's folder that has lost its mark is still taken by another builder, and the engine must still cope. So `tidewater forks` deletes the mark when it swaps disks, and tests what it did before.

## Telling a node that it is banned

Those two relays could see only that their links ended.

| the news goes | why not |
| --- | --- |
| in a last message | A socket that is closed with unread bytes is reset, and the message may be thrown away. A node that restarts has missed it. |
| as a refusal in the handshake | That is not signed, and the dialler would take the peer for dead, which changes how often it dials. |
| **in the note of the signed answer** | |

The link still comes up and is hung up on, so neither machine does anything new, and the simulator needs no change. The price is that a node hears only from peers that it dials. Any peer may claim a ban, so the alert wants two.

## Ready, on a full disk

A relay refused every item while `/readyz` said 200. Making its machine not ready had two faults. It would refuse without trying the disk, and the random search had [already caught](membership.md#what-went-wrong)
refusals that outlasted their cause by half a tick. And a relay that restarts on a full disk must still deliver what it has, so it has returned, whether or not it can accept.

So every item still tries the disk, and only the status changes, with a code of its own: `disk_failing` means caught up, and unable to log. The lab counts that as a return, at the same moment as before.
A load balancer then sends no clients, so the relay writes a proof's worth of zeros each tick to learn when there is room. A write that hangs counts too.

## "0 items are lost"

A relay counts the stories that say `lost`. On an old copy the stories are gone with the items, so the count was 0, and was shown as a total. It now says that it can't tell.
The same mistake was in its answers. A damaged disk put every open story in doubt, and an old one didn't, so it could say `expired` of an item that it had once called included. Now both do.
If no peer gives back an item that it doesn't know, nothing shows that the copy is old.

**The 141 relays.** In each full-size hostile run, 141 nodes logged "the disk lacks what it had synced". We ran the same twelve kinds on 60 processes, two relays of each. Seven logged it: both
that equivocate, flood and squat, and one of the two liars. None of the 36 honest relays did. Those attacks sign made-up segments in the relay's own column, peers give them back, and the honest
machine inside rightly finds no trace of them on its disk. At full size the first three kinds have 120 relays, and three of a liar's five attacks make up segments, which is 24 more: 144 that could, for the 141 that did. We did not have the full-size logs, so that is an inference.

## Requests

| what went wrong | the rule that was missing |
| --- | --- |
| A request was granted on its holder's signature, and again on the builders'. | A request is void once an amendment after its `since` has its changes, on whoever's word. We had relied on each authority's own test of staleness. |
| One target's leaving voided a removal of several. | A seat that was vacated after `since` may be vacated again. |
| A drafter swapped in its own validator key, and `sign` didn't show it. A thief took its replacement's public key first, and no key has two seats. | A new key signs. |

| a new key signs | why not |
| --- | --- |
| its entry, once, at `keygen` | The thief copies the signature with the key. |
| the network, the seat and its entry | It would do, but is a second thing to encode, and a thief could have one part of a request granted alone. |
| **the whole request** | |

The validator key signs as well, or a thief could use up just that one. It costs 3.7 KB for each new key, in the block and never at a relay. So a request admits 256 members where it admitted about a thousand, and a block's requests may take 1.4 MB with 40 builders, from 0.3.
If a request has to be drafted again, all must sign again.

Within the hour an entry gained a dial key, which `sign` didn't show. A test now changes each field of an entry in turn, whatever they are.

`genesis relay*.json` gave `relay10.json` the seat `relay2`. Sorting by number would still have moved `relay1.json` to `relay0`. So a file that is named as a seat gets that seat or is refused, and `roster join`, which had the same fault, shares the code.

## Leaving

A relay that is cut off doesn't hear that its term has ended, and what it then accepts is void. The guide said to stop it first.

| | why not |
| --- | --- |
| It accepts only while it hears of blocks. | A halted chain would stop every relay, and each side of a partition must go on accepting. |
| It passes its items to another relay afterwards. | A checkpoint has replaced their own proofs, and no fold moves an item to another segment. |
| `sign` looks whether its port is open. | It may be about to restart. |
| **Its key signs only through its folder.** | |

A relay that stops with a builder's receipt leaves a mark. `sign` takes the folder's lock, requires that mark, and replaces it with one on which the key won't start. Writing this showed that a relay
which was stopped before it had read its checkpoint took itself to have handed on. [What is left](../docs/guarantees.md#changes-to-the-roster) is a term that ends without the folder's knowledge, as when the builders remove a relay.

## The guide, by hand

We then did each thing that the guide promises, with the real binary, on 4 relays and 4 builders under a light load.

- **SIGHUP killed a builder.** The test had sent it only to a relay. CometBFT's log asks for that signal, and closes its channel without giving it up, so the next one panicked. The guide's rehearsal now sends one to both roles.
- A builder that had left said only that it had no live peer. The others hang up on it before it hears of the block that ends its term.
- The rehearsal replaced a builder, but never added or removed one. It does now.
- A rolling restart from one build to a later one, under load, had all 728 accepted items included, and logged no warning. Both speak version 2, so no translation between versions has been tried yet.
