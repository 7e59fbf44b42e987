# Upgrades, and what a release keeps

Date: 2027-01-04

- **Problem.** Any change to the store's rules took an outage and a restore, since two builds would work out different
  states from one log.
- **Choice.** The store holds a *cluster version*, which an operator raises once every process is upgraded. New rules
  wait for it, and each release keeps files that later builds are tested against.
- **Deciding figure.** None; reasoned. In the first rolling upgrade, the longest of 12,538 calls took 148 ms.

---

## The problem

Each member works out the catalog from the log by its own build's rules. So every change of a rule raised the version of the log and of the
frames, and an operator crossed it by an outage, a restore and a restart of every client. A review counted that among the things that keep the oracle from running for years.
No test had ever mixed two builds.

## A version in the catalog

The design is etcd's and CockroachDB's: a number in the replicated state, with new behaviour behind a test of that number. These choices were reasoned, not measured.

- **An operator raises it.** etcd raises its version by itself once the last member is upgraded, which ends the chance to roll back at the moment when the new build is least tried.
- **The target is the newest version that any running process knows,** and every process must know it. Had it been the newest that all know, an operator who had
  missed one server would have been told that there was nothing to do.
- **Servers' builds are in the catalog, and members' builds are in the entry.** A registration is a log entry, so its check and the finalize are ordered, and no older
  incarnation can slip between them. A member that restarts the store commits nothing of its own, so the leader takes members' builds from heartbeats. A member can
  then be rolled back between its heartbeat and the commit. It stops at the entry, which costs one member and no timestamp.
- **A member that is down blocks the finalize, with no flag to skip it.** A server that is down does not, since it is revoked.
- **An older member learns of the version from the log, and not from heartbeats.** A restart from old disks can lose a finalize. A heartbeat from one member that
  still had the lost entry would then have stopped every older member of a working store.
- **The version may go back** in such a restart. Offsets avoid that with two entries, but a copy of an old disk defeats those too, and here there is nothing to protect:
  every build runs every earlier version. The price is a rule for contributors, that a change which a restart must allow for takes two releases.
- **A build has no oldest version.** Old rules stay in the code until that becomes a burden.
- **A log entry with an unknown field stops the member.** Skipping the field would be the silent divergence that all this is meant to prevent.

## Two real builds

Version 2 pins a group that is split off from a pinned group. The gap was real: a split let the balancer move tenants that an operator had told it to leave alone.
The rule also suits a test, since a member that applied the wrong rule would report a pin that the others lack.

**The first choice of rule was wrong.** (Its guard has since [returned](../bugs/slips.md), as a check of the leader.) It made `tenant create --above` need `--force` for a jump of over a day, as an advance does. But that command is how a database
moves in, and it had been promised to take any legal timestamp. A new cluster forms at the newest version, so every script that relied on the promise would have failed.
Three existing tests did fail, and were given `--force`, when they should have been read as the warning. The rule was removed before any release, and those tests are as they were.
A gate makes a change safe to roll in; it does not make the change compatible with what callers rely on. Two other rules were considered, by reasoning only.
Letting a merge's target take a source's pin would pin tenants that nobody had pinned. Gating a new command would test a refusal, and not two results of one entry.

Version 1 was never released, and CI has no history. So the test compiles the older build from the present source, through an overlay that deletes version 2 and its rule.
A flag that lowered the version was ruled out: both builds would then hold the same rule, and a missing gate would go unseen. The test rolls six processes forward,
back and forward again under load, and after each of the first twelve restarts splits a pinned group and asks every member whether the new group is pinned. In the first run, with the first rule and on a busy machine, the longest of 12,538 calls took 148 ms.

## What a release keeps

A disk and a backup show only that the new build can read them. They hold few kinds of entry, and no message. So a release also keeps:

- **The logs of the catalog's own tests,** with a digest of every entry's effect. They cover 84% of the package's statements, replay in under a second, and need no upkeep:
  a new rule's test is recorded with the next release.
- **A list of the fields of every format.** A new field must say which version brings it.
- **Its source,** 0.6 MB, since `tso` alone is 29 MB and would suit one platform. CI builds the release's `tso` and client from it.

Each of these changes was made by hand, without a gate:

| change | caught by |
|---|---|
| version 2's rule at every version; a constant of the probation; the reserve after a restart | the logs. The disk caught only the last |
| a new field in an entry; a field of heartbeats renumbered | the list of fields |
| a new operation | the list of operations |
| a new version of the log file; of backups | the disk; the backup |
| two fields of a renewal exchanged; a new version of frames | rolling from the release |
| a new version of clients' datagrams; of tickets | the release's client. The test counts datagrams, since a client falls back on streams in silence |
| the rule tests the build's version, not the catalog's | rolling through version 2: the upgraded member alone pinned the new group |

Not caught: a field that has its tag but is set too early, on a path that no rolling test takes. The simulator runs one build, so mixed builds meet only the faults in `test/upgrades/upgrade_test.go`.

## The release

GoReleaser 2.17.0 builds it; 2.18 needs a newer Go than the project's. Its archives take their times from the commit and have a fixed owner. Two clones in different directories,
the second with an empty build cache, another time zone and another umask, gave the same checksums for all four archives. Only the binary for Linux on amd64 was run.
