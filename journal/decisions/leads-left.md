# Leads that 0.3.0 leaves untried

Date: 2027-01-09

Independent tests of the last fixes ended with these leads. None has been shown on real processes, unless it says so.
We left them, since a fix could not have been tested in turn before the release.

## They might give a wrong answer, after an operator's slip

- `findTenants` takes a cluster for unrelated if its status call fails.
- An attempt at a restore whose trailer names no cluster gets no early deadline.
- A minority of a cluster that 0.2.0 restored is noticed only after 12 s, which may be too late in a restore's wait.
- A second `tso member overrule` of a copy's member disregards that member's log for 10 minutes.

## They might cost service

- `tso member remove A B` stops at five members beside a failed disk. That was seen once, and service went on.
- With one member of four diskless and one dead for good, neither may be replaceable.
- A restore uploads its file twice, which may outlast its timeout on a thin link.
- One run of replacements in a store of six, with jitter, had waits of 60 s. Its cores were full.
- One limited Go client completed no call for 38 s after all servers were paused. Ten more runs did not repeat that.
- A duplicate's refusal may overtake its values while the first request waits for the time.
- If another writer takes the blocks that `eraseTorn` frees, a member may still give its room away.

An earlier reading of the rules for copies and restores had seven more doubts, whose notes are lost. That code was read
and tested afresh, which found DA1 to DA6.
