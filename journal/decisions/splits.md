# The catalog, the shells and the transport are split, and one function decides a restart

Date: 2027-01-10

- **Problem.** In the catalog 37 of 45 files called each other in a circle. Package `node` held two programs, and `transport` held
  links, callers' connections and the agent's socket. Twelve files of `replica` shared the decision to restart the store.
- **Choice.** New packages `core/view`, `core/trail`, `node/member`, `node/serve`, `net/port`, `net/local` and `core/store/restart`.
- **Deciding figure.** The restart's rules can now be tested for all 19,500 combinations of disks, in 0.4 s.

## The moves

| package | files in one circle, before | now |
|---|---|---|
| `core/catalog` | 37 of 45 | 33 of 44 |
| `core/store/replica` | 31 of 36 | 33 of 37 |
| `node` | 7 of 26 | 8 of 18; and `node/member` 0 of 9 |
| `net/transport` | 12 of 25 | 10 of 19 |

The first column is of release 0.3.0, and each package had grown since. **The circles of the catalog and the replica remain.** Most of
their files hold methods of one struct, and an entry's rules do call each other. What was gained is that the view and the trail
can be read alone, and that only 8 of the server's 36 files still import the catalog.

Twelve seeds had the same counts of events, faults and calls before and after the catalog's split. The other moves touch no core.
The lists of released formats name the new packages; no byte changed.

- **Backups stay in the catalog.** A backup's checks use the horizon's constants, the limits, the archive and the catalog's errors.
  Each would have needed a package of its own first.
- **Links stay in `transport`,** and the shell in `node`. A rename would have moved thirty files, and parted nothing.
- **The price** is exported names. The shell's fields and a connection's are now public within the module.

## The restart

`restart.Decide` takes one state for each disk, a count of witnesses, and the times that have passed. It guards two steps, to enter an era
and to be elected in it. Overrulings act before it, by taking witnesses and copies out of the facts.

Before the switch, a build ran the old rules beside the new at every decision, and would have panicked at a difference. It ran 600 seeds, and the
scenarios of restarts, recovery, members and clones. There was none.

Four wrong lines were put in the new rules, and the package's own tests caught each. Three planted bugs moved with the code, and are still caught.

It saved no lines: the product has 245 more, of which 30 are the argument. Two rules stay outside, since each needs the records in a log:
whose log an empty member may copy (`empty.go`), and whether a disk is written off (`diskless_record.go`). Counting witnesses may replay a
log and keeps the result, so that fact is a function, which is called last.
