# Bug 95: when a large cut heals, a storm of dials holds up every builder

**How it showed.** In the simulator at full size, half of the relays were cut off. For 5 to 8 s after the heal the builder that we watched gained almost no items,
not even new ones from its own side. The code before this round did the same, so bug 31's fix did not bring it.

**Causes.**

- A relay with no builder had up to 21 dials in flight, and all succeed at the heal. One that was slow no longer counted, so the later the builders were, the more of them it dialled: all 40 at worst.
  A builder had 1,440 handshakes in the first second, which is two of its cores, and up to 800 a second for six more.
- A builder whose peers' beats waited behind those took all other builders for dead, and so itself for every relay's home. Each needy relay then evicted the last.
- A cut loses vouchers too, so a fifth of the relays left their builders as it began, and looked for two others at the heal.

**Fix.** `peers/far.go`. A relay's dials beyond its two nearest builders are rationed, so that all relays' together fit the builders' places.
A builder that hears most of the others late counts them as alive. A relay that finds that it was cut off goes back to the builder that it left.
After a cut of 35 s that builder now had 238 handshakes in the first second and 17 in the next, and gained items in each second but the one of a block.

`scenarios/slow/a-storm-of-dials.toml`, with its cut of 7 s, passed in one simulated run, with a worst wait of 4.2 ticks.

**Tests.** `peers/far_test.go`, with one relay's table at full size, and `TestABuilderThatHearsAllOthersLateIsNotEveryRelaysHome`.

**Cost.** With over 16 relays to a builder, a relay crosses a long run of unreachable builders more slowly: at full size three in 1.4 s, and one when it has tried them all, so it may take a minute to find the only one that is back.
It used never to try half of them again. A builder that is really cut off from most others is their relays' home only once those links have ended.
A hostile builder is forgiven if the four that its relay tries next are all unreachable.

**Still open.** After a long cut, with hostile relays, the backlog itself makes builders late with their vouchers. Most relays then leave, and a builder has up to 280 handshakes a second for some seconds, and 100 after that.
New items are late meanwhile: see [bug 15](bug-15-a-backlog-is-no-flood.md). `scenarios/slow/sharded-long-cut.toml` needs 4,000 relays, so CI has no test of that.

**Attacked.** Someone who did not write it simulated 256 relays and 10 builders, where the ration applies: three builders cut off beside two censored relays; and all builders down, one back, and a tenth of the relays restarted.
Both passed. The test of forgiveness fails without it. No test failed without the bound on the rate of links, so one was added: 54 far links in 20 s without it, and 22 with.
