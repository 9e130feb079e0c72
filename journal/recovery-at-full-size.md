# Recovery at full size

## The question

At f4aad09f the chain does not come back after 15 of 40 builders are down for 55 s at the rated load ([bug 2120](bugs/bug-2120-the-chain-does-not-come-back.md)).
The cost that starved the builders' loops follows the number of waiting segments, and so the number of relays. A tenth of the size does not collapse, and the simulator's votes ask no voter's loop.

**With bounded steps and blocks that fit their rounds, does `builders-away` keep the bounds on recovery with 4,000 relays and 40 builders? If not, where do the returning builders and the large blocks spend their time?**

It takes 160 machines of 8 cores, since the relays and their clients need about 450 cores, and each builder a machine. The first run has the load of 110 s, which is cheaper and has earlier runs to stand beside.

## The second question

The first run kept the bounds, with a backlog that refusals had cut to 670,000 items.

**Does that hold with the scenario's whole load of 175 s, beside f4aad09f on the same machines? Does it hold after a cut in halves, with the largest backlog that relays accept, and after a halt that is longer than any life? Do builders then stay under 2 GB?**
