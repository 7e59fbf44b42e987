# Tests in five minutes

Date: 2027-01-04

- **Problem.** A review found that `./test.sh` took 12 to 15 minutes on two cores with an empty build cache. The aim was
  5 minutes, with no test made easier and nothing dropped from CI.
- **Choice.** Only `./test.sh --long`, which CI runs, uses the race detector and the slowest tests.
- **Deciding figure.** We measured 799 s before, and 235 to 247 s after.
- **Superseded in part.** CI now runs from [one queue](one-queue.md).
- **Superseded in part,** by [a quick tier](#a-quick-tier). At 0d375532 the same measurement gave 1,260 s, and passed. The tests' own times add up
  to 2,078 s, and no package has over 132 s of that, so marking a few more as long would not help.

---

**Where the time went.** Each figure is from one run at commit 2a711d3, on two cores of a 32-core machine whose other
cores were busy, as an ordinary user. The build cache was empty, and the modules were already downloaded. Two
packages are tested at once, so the rows overlap.

| | with the race detector | without |
|---|---|---|
| vet, which compiles the product and its dependencies | 44 s | the same |
| building and running staticcheck | 33 s | the same |
| compiling everything again, until the first package has passed | 42 s | not needed |
| `internal/lab/sim` | 156 s | 17 s |
| `test/`, the tests with real processes | 494 s, one at a time | 210 s, two at a time |
| the modules for TiKV's client and the browser | 73 s | 49 s |

**What we chose.** Most of the cost was the race detector, so only `./test.sh --long` uses it. That alone would
have left about 400 s. So `--long` also took over the two separate modules and the slowest tests of `test/`: chaos, those
that wait for the balancer or for certificates to expire, two of the three steps in the table of merge faults, and a
few others. Those tests skip under Go's own `-short`, so plain `go test ./...` still runs them. `go test` no longer
repeats vet's checks, which saved 6 s. The script then took 223 to 231 s in four runs.

New tests of clocks and disks then brought it to 289 s. `go test` takes packages in the order given, so `test/`
had been running last and alone, with the cores more than half idle. It now starts first, and the other packages run
beside it. The script then passed six runs of six, in 235 to 247 s.

The price is that a data race shows only under `--long`, under `./test.sh -race`, or in CI.

**What did not help.** We guessed that the compiler spent its time collecting garbage. With `GOGC=400`, vet took 42 s and
staticcheck 31 s, which is within the noise.

**What we only reasoned about.** A test with real processes mostly waits, and uses about 0.4 of a core, so four could
run at once on two cores. But a machine half as fast would then starve the clusters,
which is [a mistake that we had made before](process-tests.md). We kept one test to a core.

**CI.** The stages that depend on no real clock now run side by side: the alerts, the models, the simulator and the
bugs planted in cores. The models took 38 s on two cores and the full-size simulation 6 s on one, while every other core
idled. Tests with real processes still have the machine to themselves. On two cores `.ci/run` passed in 1,106 s,
before bugs were planted in shells. We did not time it on an idle machine with many cores.

## A quick tier

Date: 2027-01-09

The short tests had grown to 21 minutes. `./test.sh` now runs vet, every package of the product, 50 seeds and one cluster
of real processes. The old run is `./test.sh --all`. One run took 164 s on two cores that other work shared, with a partly
warm build cache. CI runs the quick tier as a job of its own.

| short tests, without the race detector | seconds of CPU |
|---|---|
| `core/client`; `core/catalog`; `core/placement`; `core/server` | 45; 24; 13; 7 |
| any other package of `core`, `base`, `auth` and `api` | under 4 |
| the scenarios of `sim/clocks`; of `sim/clones` | 209; 55 |

So the scenarios had to go, and nothing else in-process did. Staticcheck went too, since it takes 33 s to build.

**Not chosen: the 182 tests that planted bugs name.** A sketch of that took 91 to 169 s. But it leaves out most tests of
whichever package a newcomer has just changed, and starts no cluster.

**A seed that hides a known bug.** A marked test used to fail CI if it passed. For a scenario that says little, since any
change to a core sends its seed another way. Such a scenario is now skipped, and the suite lists it. The price is that a
mark can outlive its bug until someone reads that list, which is a step of a release. Marked tests without a seed still
fail if they pass. We did not try more seeds for each, since some bugs show under one seed in thousands.
