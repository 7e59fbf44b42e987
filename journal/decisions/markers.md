# Planted bugs are markers, and share one build

Date: 2027-01-09

The 272 planted bugs were pinned by 318 exact strings of source text, so every redesign broke some, and 217 of 2,028
commits touched their folder. Each also cost a build of its own. Now a bug is one or more comments above the code that
it changes, and one build holds nearly all bugs. CI's jobs for the bugs that name tests took 1,280 s in all, where 2,552
s were on record, and the shared build adds 200 core-s. The new figures are from four cores of a busy machine, so the
comparison is only a hint.

## Markers

A script tried every verb on every part of the lines near each old edit, and kept the shortest marker that gave the same
syntax tree. About a quarter of the edits were then rewritten by hand, mostly to make them shorter. That gave 316
markers in 116 files. The median has 40 characters, and 20 have over 100. All 272 bugs were caught again.

| option | why it lost |
| --- | --- |
| a comment just before the operand, inside the line | it breaks up the code, and gofmt moves it across commas |
| a comment at the end of the line | many lines have one already, and some need five markers |
| naming a term by an identifier in it | every rename would break it, and it copies source text |
| a call such as `if planted.On(...)` in the product | it costs at run time, and ships the bugs |

None of those was built. Parts are counted instead, as in `term2`. That has two costs:

- Reordering terms changes the bug without a word. It shows only if the bug then fails to compile or to be caught.
- About half of the markers hold a name, of a field or in code that they add. An editor's rename skips comments, so the
  quick test then fails at the marker's function. It type-checks every bug in under 2 s, once the product is compiled.

## One build

Each marked function gets a copy for each of its bugs, and begins by calling the copy that `PLANTED_BUG` names. A copy
needs no knowledge of types, as a switch inside each expression would. A block inside the function would change what
`:=` means for its parameters, and in a closure a parameter such as `primary *primary` hides its own type.

The two bugs that change constants get a build each. With three builds in place of 272, the bugs use Go's ordinary cache
again. A bug that a unit test catches can now cost 0.2 s, where one took 7 s.

| jobs | on record | now |
| --- | --- | --- |
| scenarios | 1,322 s | 632 s |
| other tests | 1,230 s | 648 s |

Besides the build, a failing run now stops at its first failure, and a test passes without a bug only once, however many
bugs name it. I did not measure the three apart. What is left is the tests themselves: three scenarios take 340 s. CI
runs each test without a bug anyway, so that run could go. It stays, since it alone shows that a test did not fail for
the way in which it was started.

## Reshuffled seeds

**Scenarios.** I played 129 pairs of a bug and its scenario under seeds 2 to 5. Three missed their bug under some:
`taken-by-half` under three, `unconfirmed-outlived` under two, and `gathered-untold-successor` under one. So a scenario
now gets up to 32 seeds. The one that fails with the bug must pass without it, so a product that really has the bug
still fails CI. Twenty minutes later, a change to the cores hid `taken-by-half` under seed 1, and seed 2 caught it.

Two other bugs then survived all 32, and rightly: new rules had come to hide them. Their scenarios gained a case.

**Searches.** I expected to delete `seeds.txt`, and measured how many runs a catch takes without it, over three catches
or 700 runs:

| bug | unrelated seeds | siblings of the kept seed |
| --- | --- | --- |
| `lone-clock-voter` | 700 (one catch) | 13 |
| `forms-despite-witness` | 187 | 8 |
| `restart-faster-clock` | 127 | 12 |
| `taken-replaced` | over 125; stopped early | 11 |
| the other 36 | 1 to 114 | not measured |

So the file stays, as a hint. [Siblings](siblings.md) outlast a change to a core, and without them a bug still has
30,000 seeds. The file also used to decide whether an outage may catch a bug, so rewriting it could loosen that rule.
The list of bugs now says so, with `caughtByOutage`.
