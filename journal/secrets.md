# Post-quantum secrets between 4,000 relays and 40 builders

**Problem.** Vouchers, pledges and denials were tagged under the X25519 of two dial keys. Whoever broke X25519 could forge `replicated`, `final` or a 404, on a chain that is meant to be post-quantum.
X25519 had been free: two public keys in genesis give a secret with no message. ML-KEM has no such thing, genesis has only the hash of a member's ML-DSA key and must not change,
most pairs never link, and a wiped node must get its secrets back.

## Options

All but the last row are by calculation.

| design | a relay's start | a builder's start | always |
| --- | --- | --- | --- |
| sign every pledge and voucher | nothing | nothing | a builder takes 15 MB and 4,000 checks for each round of pledges, and there is one every second |
| relays encapsulate to a builder's signed key, and sign that | 200 KB | 20 MB and over 2 s of CPU, before it can survey the relays or vouch | |
| the same, with secrets kept on disk | 200 KB after a wipe | the same after a wipe | a file at each node, and its damage |
| the builder proves itself by decapsulating, and signs only once | 200 KB, in two round trips | nothing | three kinds of message |
| **the builder derives each secret, and seals it to the relay's signed key** | 195 KB and 22 ms; 0.73 ms at each builder, the first time | nothing | |

The last has no state to lose. A builder's start is the one that the chain waits for, and it needs no exchange: it even saves the 0.2 s that 4,000 X25519s took.
The same sealed secret is good for as long as both keys are, so a replay is harmless, and a builder caches it: 20 MB. X-Wing is ML-KEM-768 with X25519, in one library call, so nothing is weaker than it was.
The times are from `BenchmarkKeyring` on one Xeon core, and the simulator charges them.

The cost falls on a launch, or on a builder with a new key: 4,000 seals are 2.9 s of CPU. Builders pass on at most 400 pulls to one builder in a tick, so that takes 5 s at 0.6 core.

## Whom a relay asks

Asking on every link would bring a starting relay 1.7 MB. So it asks its own builder, and then one more link in every 2 ticks. That is the one place where lateness adds work, and the 400 bound it.
A relay whose builder is hostile can answer `unconfirmed` for a second or a few after it starts.

A pull from a builder's own feed stands for as long as the link does. Without that, a builder that came up late would wait for every relay's next try, up to 8 s away.
At first we let peers' pulls queue too. By calculation that tripled a launch's traffic, for relays that had long been served.

## The length of a tag

Vouchers had 32 bits, and pledges and denials 64. Nobody is blamed for a wrong tag, since whoever passes one on can't check it. So a forger may guess as fast as it is read: about 20,000 vouchers a second on one link.
Twelve hostile builders lack two vouchers of the 14. With 400 hostile relays on 3,200 links, one guess at 32 bits comes right every minute.
At 64 bits they would need 9,000 years, which is too near for a faster line or a larger network. At 128 bits a billion guesses a second for a century succeed with a chance of 2^-66.
A guess can be tested only by sending it, so Grover's search does not halve that. It does apply to the secret, which has 256 bits. The longer tags cost a relay about 8 KB/s.
