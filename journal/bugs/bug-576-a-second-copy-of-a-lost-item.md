# Bug 576: a second copy of a lost batch's item stays undecided (open)

**Found** in the script `one-witness-wiped`, after the fix of bug 469. Every builder loses its disk, and 13 batches are given up, which is beyond the fault model.

**How it shows.** Some items of those batches were also sent to a second relay. That relay says `undecided` before their expiry, and no later batch has them. The record had five such items.
The first relay told three as included. It never answered for the other two, but every builder had them 4 s before the last lost batch.

**Cause.** Builders leave out an item whose tag is in a lost batch, so as not to repeat it. The second relay used to say `included` by that tag, and no longer does, since a tag can be forged.

**The mark.** The judges of promises 11 and 32 still count these as broken. They name them apart only if every builder had the item before a batch that was given up unread, and only that script may have them.

**Left to try.** The first relay knows the ending, but can't prove it to another node without the batch.
