# Bug 294: a new devnet answered `unconfirmed` (closed)

**Found by** the first run of the long tier, at 6ef1988: the first command of the API's guide failed.

A relay on an empty disk now says `replicated` only once it has caught up with the chain, which at a launch is after the first final batch. The devnet announced itself as soon as its nodes were ready, seconds before that.
It now waits for the launch too. It also printed "not accepted" for such an answer, though the item is carried.

Other networks' relays are still ready before their launch is over. That is a case of [bug 240](bug-240-too-many-unconfirmed.md).
