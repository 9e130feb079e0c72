# Cheaper tests

`go test ./...` should pass on two cores in five minutes, so it must cost under about 500 core-seconds. **That is missed.** No test was to shrink, so only fixtures and harnesses could change.

These are core-seconds of each package's processes, with two threads, at 5bfc017b. Each is one run on a busy machine. The first had the profiler on, and in the second, untouched packages cost about a tenth more.
Both include compiling the programs that tests build for themselves. Compiling and linking the tests took 150 more, with a cache that was partly cold.

| | before | after |
| --- | --- | --- |
| `machine/relay` | 160 | 116 |
| `node` | 148 | 149 |
| `lab/hostile` | 80 | 83 |
| `engine/comet` | 67 | 74 |
| `test` | 47 | 56 |
| `lab/search`, `lab/sim`, `experiments/provers` | 104 | 110 |
| `engine/validator` | 19 | 11 |
| all | 790 | 761 |

We guessed that fixtures' signatures were most of it. All that we found to cut was an eighth. In the first run's profiles:

| change | what that work cost |
| --- | --- |
| `fixture.Part` makes the same proof without a signature | 54, of which making the proof remains |
| a stage seals and opens each secret once | 19 |
| each relay's keys are made once | up to 10 |
| a test of colluders works out their victims once | 2 |
| programs that tests build have no DWARF | not measured alone |

Tried and dropped:

- **Huge pages for each test's heap** took `comet` from 59 to 53, and gained nothing in other packages once the machine's memory was fragmented.
- **Remembering the segments of `credit`'s tests** gained under 2 of 28. It was still in the second run.

The rest is spread over the product's own work: simulated protocol steps, SHA-256, and in `node`, handshakes (26%) and consensus (23%).
Five minutes needs some simulations or whole-node tests to move to another step of the gate.

## The tag `sweeps`

We then timed each dear test alone, and gave the 50 dearest a build tag, unchanged. Both tiers run them, as do the race detector and the planted bugs. **Five minutes is still missed,** on a machine whose other 30 cores were all busy.

| a clean clone on two cores, with the dependencies compiled | time | core-seconds | the machine's load |
| --- | --- | --- | --- |
| 27 tests have the tag, which cost about 300 core-seconds alone | 7 min 11 s | 667 | about 100 |
| 23 more have it, which cost 75 | 7 min 39 s | 637 | up to 365 |

Each is one run. A quiet machine was not measured. With an empty build cache, compiling, vetting and linking cost 630 core-seconds, so no choice of tests can make five minutes then.
Nearly every test that is left costs under 2.4 core-seconds. The next step would be all of `node` and `comet`, at 130 s, but then the plain command would test no consensus between builders under faults.

`GOGC=400` saved an eighth in some of `relay`'s tests, and nothing in some of `node`'s, so we left it.
