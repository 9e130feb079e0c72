# The stand-in proof, and its calibration

## The problem

We have no prover that is fast enough, so a proof is a model. Every figure in this project rests on that model being
honest in three ways: it is as large as the real thing, it refuses what the real thing would refuse, and it costs the
CPU time that its profile says, even on a machine that runs many nodes.

## What it is

A proof is 131,072 bytes of AES-CTR keystream, keyed by a hash of the setup secret, the network and the statement
([protocol.md, section 5](../docs/protocol.md#5-proofs)). It doesn't compress, and every byte is checked. It is **not
secure**: whoever reads the genesis file can forge one. Through `proof.System`, though, no method stamps a statement that it is
merely handed. `TestAFoldProvesNothingFalse` tries 20 ways to get a proof of something false: bad input proofs,
swapped bodies, segments and rows that are in no input, doctored openings, another origin's column, another network.
A property test checks that a fold succeeds exactly when a plain model says that its output comes from its inputs.

## How the cost is paid

| way | on a busy machine | |
| --- | --- | --- |
| sleep | uses no core, so any number of nodes prove at once | not built |
| spin on the wall clock | time spent waiting for a core counts as work | not built |
| a fixed number of hashes, calibrated at start | costs whatever the cores' speed and neighbours have become since | not built |
| **compute until the thread's CPU clock has advanced by the price** | later, never cheaper | `proof/burn.go`; a long price is paid [outside Go's scheduler](what-a-wake-costs.md) |

The real work (checking the relation, making the keystream) runs first on the same thread, and counts toward the price.
A check that fails costs as much as one that succeeds. A fold is charged for every row that it opens or builds, each time,
although `set` has those hashes cached: a circuit could take nobody's word for them.

## Asked against measured

```
go test ./proof -run '^$' -bench Calibration -benchtime 2s -cpu 2
```

*Asked* is what the profile's formula charged. *Measured* is the whole process's user and system time from `getrusage`, which is
not the clock that the stand-in reads. A *bundle* folds four item proofs. A *tick* is a fold at 4,000 relays: nine inputs of 30
rows with 3,400 segments each, which differ in the youngest five rows, and a new segment of two item proofs. That is 11 inputs
and about 25,600 in-circuit hashes.

| profile | operation | asked, ms | measured, ms | over |
| --- | --- | --- | --- | --- |
| `free` | check | 0 | 0.06 | |
| | bundle | 0 | 0.38 | |
| | tick | 0 | 1.7 | |
| `rated` | check | 1.00 | 1.04 | 3.9% |
| | bundle | 21.25 | 21.58 | 1.6% |
| | tick | 58.17 | 60.42 | 3.9% |
| `laptop` | check | 9.00 | 9.09 | 1.0% |
| | bundle | 458 | 477.5 | 4.3% |
| | tick | 1,258 | 1,292 | 2.7% |
| `core` | check | 10.00 | 10.29 | 2.9% |
| | bundle | 4,250 | 4,376 | 3.0% |
| | tick | 11,634 | 11,854 | 1.9% |

One run, on a shared 32-core Xeon VM that other work was loading heavily; a second was 1.9 to 4.1% over. The stand-in is never cheaper than asked, and
here at most 4.3% dearer. The `free` rows are the real work, which at `rated` is 2 to 6% of the price, and hides inside it.
`TestCostIsPaidInCPUTimeOnABusyMachine` keeps the lower bound true in CI, with 16 provers on one processor.

## What surprised us

- With 32 processors given to the Go runtime instead of two, folds measured about 1% over, but checks 13 to 16% over, while
  their wall time stayed within 1.5% of the price. So the excess is on other threads of the runtime. We guessed that the clock's
  system call was keeping the scheduler awake, and tried a raw call: checks were still 9 to 17% over.
  We have not found the cause. It makes the prover dearer, never cheaper, and is counted as the relay's own CPU.
- Hashes hardly matter: they are 1.9 ms of that tick's 58. Inputs are 55 ms. What the protocol has to ration is the number of
  proofs in a fold, which is why a relay picks its most useful inputs, and bundles item proofs on other cores.

## What it doesn't model

A real prover's memory, its use of many cores or a GPU for one proof, proofs that vary in size, and the user's cost of proving an item.
And `rated` is an assumption, 200 times faster than the published `core`.
