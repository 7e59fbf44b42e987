# What the fourth set of changes since 0.3.0 gains, and what release 0.4.0 leaves

Date: 2027-01-10

- **Problem.** After [the third set](third-gains.md), two restores of cells still went back, 1,000 servers had never settled, and
  jitter could stop the store. The manual had grown to 51,000 words.
- **Choice.** [Cells compare their IDs](common-ids.md), [a large fleet keeps one pace](least-rest.md),
  [members' steps are cheaper](members-steps.md), [recovered servers are used again](recovered-servers.md), and
  [every near member gathers](all-gatherers.md). The release is made of that, with the aims below unmet.
- **Deciding figure.** [1,000 real servers](largest-fleet.md) lose a zone in 1.9 to 2.5 s, where the build before never recovered.

[The release's figures](release-figures.md) and [its independent check](release-check.md) have entries of their own.

## What was given up

- **A silent cell can hold up another cell's first calls** (CE1), if the caller cannot know that their IDs differ. Before, such a caller
  could take a namesake's values. Order outranks the 10 s.
- In a fleet of over 41 servers, a silent idle one that nobody calls is replaced after 1.2 s, and not 0.55.
- The store spends more CPU on a request, probably because full rounds now overlap behind a queue. That change gains only in the simulator
  so far. It was meant for the peak on many machines, which has not been run again.
- A server of 0.3.0 that starts after an upgrade is finalized cannot read a view of 4 to 16 MiB, so it does not learn why it must stop.

## The manual

The rules of each mechanism moved into its package's comment, `client.md` with them, and the guides were rewritten by task. By `wc` the
manual fell from 51,300 words to about 31,000, and the README from 2,400 to under 900. **The aim of 25,000 is missed.** The two protocols'
references take 5,000, and to cut further would have lost facts, or only moved them to another folder. A test now follows every link.
The README's test had to change with its list: it now also holds each ID to its cause, and asks for worst first within a line and among lines.

The product has 87,400 lines, against 68,700 in 0.3.0. Cells and the calls for snapshots are much of that, but few rules were deleted.

## Seeds

24,636 fresh seeds ran on successive builds between bdc97298 and 8a484e1e, on spare cores. None had a wrong answer. **The aim of 100,000 on
the final build is missed:** a seed takes about a second of CPU, so they need the whole machine for an hour, and CI and the outside check had it.

| seed | build | what it showed | cause |
|---|---|---|---|
| 20270110006664 | 06ff5eaf | a timestamp 76 ms behind | It was the first after its server's pause of 0.7 s, under a lease of 3 s. Probably J22. |
| 20270110022866 | 4f66f67d | no answer for a tenant that did not exist | A member asks a server before it says "unknown". The only one that it heard could not hear it. By reading; now under P65. |
| 491, one of CI's | 6a942130 | a wait of over 10 s | [A raise seemed a minute old](../bugs/raise-aged-by-two-clocks.md). Fixed. |

## CI

Running all scenarios twice before the freeze found six that had broken within the hour, and each was traced:

- Two came of electing sooner after a restart, and of excusing a leader's slow save. Two came of reinstating servers in a fleet that was not
  busy. All four were mended in the product.
- `TestMendedMemberRestarts…` met an older window of 50 ms, which is now under D240. **Any change of a core can move that window onto the test.**
- `Recovers` panicked if the store had just restarted, since no group had a primary to kill. It now waits for one, within the same 10 s.

`TestStoredClusterOpensWhole…` failed once, with three clusters on four cores under a load of 300. Members took 30 s to start.

The whole run of 970caf6b, on 30 cores, passed 6,821 jobs and failed one, which was seed 491. It took 30 minutes, against an aim of 15.
Tests of real processes hold 38,600 of its 52,600 core-seconds, so 15 minutes on 32 cores would need half of those to go.

[The outside check](outside-check.md#the-check-of-release-040-with-seed-73) then had the machine for 40 minutes. So the code with that seed's
fix had no second whole run, but only one without the models and most tests of real processes.

## Leads

- **The release is worse than the build before at 900,000 requests a second,** and its store spends 28% more at 600,000. One Go client with
  1,000 callers is 11% slower than in 0.3.0. See [the figures](release-figures.md); neither is traced.
- `crowd-readers` and `ahead-slow-link` of the outside check each broke a goal once, and are not traced.
- **A blackout of 1,000 servers** takes over 10 s (P350). Gather the routine renewals, send registrations as briefs, and dismiss no
  server for stalls just after a restart.
- All marks of P286 stay. A server that dies just after thousands of creations costs 0.14 to 0.27 s, by `allowForChanges`.
- With 100,000 groups a dismissal begins only after 60 to 70 ms. One run with no fault had a wait of 233 ms. Neither is traced.
- Creating 10 million random IDs brought about 25 elections and timed out, in this build and the last.
- A crowd of TLS streams that is short of CPU waited 12.2 s after a blackout.
- A bare `--advanced-to` does not cover a lost tenant that is created again in another cell. That is within R9.
- While a cell is emptied, the others' p99 is 1.6 to 2.4 times the usual. The simulator moves no tenant between cells.
- `TestARestoreThatIsRepeatedWhileUnderWay…` failed 4 seeds of 48 on one build.
- The catalog and `replica` are still circles of files, and the client's rules still share their state.
