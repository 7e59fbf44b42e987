# Ten bugs written blind in the rules for old disks and stolen keys

Date: 2027-01-05

- **Problem.** Tests that are written with a failure in view say little about the next unknown bug.
- **Choice.** Someone who had not seen the tests wrote ten bugs in newly changed code. Each bug that was missed now has
  a test.
- **Deciding figure.** One bug was harmless. Of the other nine, the tests caught four.

---

The rules for forming and restarting the store, late commands, clocks, backups, routes and revocation had just changed, and their
tests were written with the failures in view. To measure those tests, someone who had not seen them wrote ten small bugs in the changed code, and
named the promise that each breaks. One bug proved harmless. **Of the other nine the tests caught four, three of them by the promise named, and missed five.**
Each miss now has a test, and all are planted in `internal/lab/planted/tested_bugs.go`.

| bug | breaks | at first sight | what now shows it |
|---|---|---|---|
| a witness's position is compared by its revision alone | promise 6 | caught by 2 of 2,000 seeds, but only as a miss of the 10 s | a confirmed tenant is unknown |
| a late command may name a later one's target | promise 6 | caught by the catalog's tests; no seed saw it | the same test |
| a late reply widens the window that judges it | promise 2 | caught by a scenario, as a backward timestamp | the same test |
| one revoked key makes every key of its name look revoked | revocation | caught by real processes: `tso cert list` calls a working key revoked | the same test |
| a new store ignores witnesses once it has formed | promise 2 | **missed** | `tso init` is taken, and a timestamp goes back |
| no change of members counts as settled during the next | promise 2 | **missed** | a second store takes over, and a timestamp goes back |
| a majority of the listed servers' clocks is enough | promise 9 | **missed** | timestamps jump a day ahead |
| a backup of a disk skips the last entries of an earlier term | promise 10 | **missed** | the backup lacks a confirmed tenant |
| a thief's routes stay in the older half of the cache | a false route lasts 10 s | **missed** | a call gets the thief's value |
| of several forgotten commands, the oldest is noted | promise 6 | harmless as written; its replacement, which was not blind, was **missed** | a late delete undoes a create |

The harmless bug read a slice in the statement that also shifted it. Go shifted it first, so the catalog only refused more late commands than it had to.

The simulator's judge has since learned to check witnesses, and stops two of those runs earlier, as an ignored witness and as a changed store.

Each miss needed one more circumstance than the test of its rule had: a witness that is heard late, a change that is unfinished, servers that
an old disk does not list, an election after the entry, or a full cache. The new tests were written with the bugs in view, so four of nine remains the
measure of the next unknown bug. [The earlier trial](shell-bugs.md#fourteen-bugs-written-blind) gave six of fourteen.

## How it was measured

We planted the ten together. We then ran the tests of the cores, the API, the shells and the certificates; the simulator's scenarios under CI's four seeds;
and the 52 tests with real processes that concern these rules. Each failure was traced to one bug by planting that bug alone.
The missed bugs also passed, together, CI's 2,000 seeds and its full-size run. Chaos, the other process tests and the race detector were not run.
The replacement met only the catalog's tests and the simulator's tests of late commands and its fuzz corpora.

## Wrong guesses

- The first test of the unlisted servers gave the wrong clock a minute's lag, and passed with the bug. A clock that is a day fast shows it.
- The first test of the backup passed with the bug too. The member had already heard of the commit, and saved that with its vote. The test now slows the other disks.
