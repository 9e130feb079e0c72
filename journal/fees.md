# A price at the gate

**The problem.** In an overload a fee of 10⁹ did no better than none: behind one gateway, 40% of either got in. The aim, at twice the rating: at most 1% of the best-paying quarter refused, and 90% of the best possible fees.

**Who gets the room by default.** A fee is only a claim. Under any price, a spammer that claims the highest fee shuts out all who tell the truth. So shares by address stay the default, and the market is a setting in genesis, for networks whose applications check balances.

**One price for the network, or one at each relay.** Credit is shared max-min, so in `fees` the busiest relay may take 11.5 of its 80 items a second. Its best quarter alone is 20.

| option | verdict |
| --- | --- |
| Builders set one price from the fees in segments | Not built. A hostile relay pays nothing for its claims, and would price every honest client out. |
| Quiet relays declare less demand, so that the level rises | Not built. By calculation the overload then no longer shows when the load is even, and the level flickers. |
| **Each relay prices its own credit, and a busy one gets a bounded bonus by its demand** | Kept. No node reads another's fees. |

**What each part gains.** These are simulated, one run each of `fees`, with a price at the quantile s² unless it is said otherwise.

| | best quarter refused | of the best possible |
| --- | --- | --- |
| with no bonus | 5.90% | 97.6% |
| with no credit taken ahead | 4.27% | 97.6% |
| with both, at s⁴ | 0.65% | 99.4% |
| with both, at s³ | 0.37% | 99.5% |
| **with both** | 0.21% | 99.6% |
| the same with three other seeds | 0.25 to 0.34% | 99.5 to 99.6% |
| with an even load; in one mesh | 0.05%; 0.19% | 99.9%; 99.6% |
| with a tenth that lie about demand; that flood | 0.15%; 0.06% | 99.6%; 99.7% |

**On real processes,** a quarter of the load on 10 relays and 2 builders passed, with 0.30% and 99.6%, in one run on three cores. The one run of `fees` itself was void: other work kept the machine 95% busy, relays refused for want of CPU, and the figures were 47% and 53%.

**An estimate** with no proxy takes 0.12 ms through the Go client at the median, 1.2 ms at p99, and 0.5 ms with `curl` on a new connection. 64 callers got 7,500 answers a second. That is one run, on three cores that also ran a devnet.

**A wrong guess.** The first curve was s⁴, so that the price would seldom reach the best quarter. But cheap items then emptied the gate, and it refused 330 items whatever they paid.

**What hostile relays gain.** Nothing by their fees (`TestARelayGainsNoCreditByItsFees`). By claiming demand they can win the bonuses, which are an eighth of the rating together. No rule can give a busy relay twice its share and deny it to one that looks the same.
With the lab's liars, 32,187 honest items were included with the market and 32,502 without. With its flooders it was 32,975 and 32,906.

**Fees decide only credit.** A relay that is short of CPU, disk or pool still shares by address. [A trial](results/fees-in-a-shortage.patch) also gave its prover's places and its lobby to the highest fees.
With all relays starved to 4 cores, the accepted fees went only from 26% to 30% of the best possible, so it was not kept. The market has not been run at full size.
