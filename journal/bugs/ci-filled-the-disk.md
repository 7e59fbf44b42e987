# CI filled the disk

Date: 2027-01-09. Found by the review of 0.2.0's known issues (J44).

- **How it showed.** Each run left about 8 GB in Go's build cache, until a full disk failed a whole run.
- **Cause.** About 250 planted bugs each compiled into that cache, which Go trims only after five days.
- **Fix.** They build in a cache that is removed afterwards. `.ci/room` first makes sure that a run has room, and
  empties Go's cache if that is what it takes.
- **Cost.** The planted bugs compile the standard library once in each run.
- **Tests.** `TestBugsLeaveNothingInTheUsersBuildCache`, `TestCIEmptiesTheBuildCacheOnlyIfItLacksRoom`.

Superseded in part: the bugs now [share one build](../decisions/markers.md), so their own cache and its test are gone.
