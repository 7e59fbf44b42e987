# A store member that is restored from a snapshot of its memory

Date: 2027-01-05. Found by the review of e69f4ed.

A restored member has forgotten votes, grants and entries, and still counts itself proven. A store of four or six is now
safe from any one such member. That costs each log entry one more round trip between the members.

## How it showed, and why

Confirmed commands were undone, and members' catalogs differed. Two majorities of four or six share two members, so they
outvote a restored voter. But six things rested on one member's memory alone.

| the restored member | what went wrong | the fix |
|---|---|---|
| a leader | It wrote a second entry under a term and index that it had used. Raft took the two for one. | It appends an entry only once a majority has reserved the place for that entry's hash. |
| a candidate | It won one term twice, with different logs, which has the same effect. | A member votes once in a term, and the vote names the log that it is for. |
| a leader that is asked what is committed | It confirmed a stale catalog, for a backup or to call a tenant unknown. | A read waits until the catalog holds all that a majority has saved. |
| a follower | The leader's heartbeat committed entries that it lacked, or older ones in their place. | Heartbeats and appends name the last entry that it acknowledged. If it lacks that, it joins again. |
| any, if its clock went back | The others took its heartbeats for late ones, for as long as the snapshot was old. | An unreachable member's heartbeat needs only a recent echo. |
| any, with an old link of each server | It took every server for a [copy](restored-server.md). Two that both ran made the fleet register anew without end. | While the other members are enough, a server does so only once a minute for one member. |

The rules are in `internal/core/store/clones.go`, and `spec/leaders.pml` models the first three.

The rest of what a member forgets needed no change. Grants, releases of servers and a restart's waits are all counted by
majorities. Requests and reads have random IDs, and the catalog knows a repeated command by its ID. A change of members
is an entry like any other, and nothing is proposed behind it until it is applied.

## Why not a chain of marks

The first plan was to chain the entries by marks, and to compare marks wherever Raft compares terms. That needs no extra
round trip. But it lets both entries be written, and then an election may have to choose between them. Let L be the
leader, with one entry on member A and the other on B, and let C be dead. Either entry may have been committed with
C's help, and L does not remember. L, A and B are a majority, so they must serve, and they cannot know which to keep.
Followers that refuse a second entry and force an election end in the same place.

With reservations the second entry is never written. So a position still names one entry, and restarts, witnesses and
servers' views, which all compare positions, stay as they were.

## The cost

Each entry waits for one more round trip between members, and for no more syncs. Requests for timestamps wait for no
entry. These are medians of 21 simulated runs with four members, syncs of 1 ms and the adaptive lease:

| one-way delay | a command, before and after | a failover, before and after |
|---|---|---|
| 0.25 ms | 1.5 ms, 2.1 ms | 33 ms, 32 ms |
| 25 ms | 50 ms, 99 ms | 406 ms, 497 ms |

An odd store pays the same, though it cannot outvote a copy. A read may now wait for an entry that is being committed.
A restore usually makes every server register anew, once. Members have four new messages, and Raft's have a new field.

## Tests

`TestRestoredLeaderUndoesNothing`, and `restored_member_test.go` in the simulator. Its seeded runs also restore members,
at any moment and repeatedly, and let a copy and its original take turns. The judge excuses nothing for that.
No test restores a real process. So it is not known how soon a restored machine's connections recover.

## What no design can fix

**Three or five members.** Cut C and a primary off from A and B. In one run B is frozen and A is dead. In the other, B
is snapshotted, helps A to replace the primary, and is restored as A is cut off. B, C and the primary hold the same
memory and get the same messages in both. In the first, promise 4 makes them serve. `TestRestoredMemberSendsNothingBack`
is expected to fail for three members. The same argument holds for two restored members of four or six.

**Two processes at one member's address** are two copies of a member with different disks. In a store of three, each can
make a majority with one of the others, by the argument above. Four or six members outvote one such pair:
`TestTwoProcessesAtOneMembersAddressSendNothingBack`.

**A restored client** repeats whatever its program did after the snapshot. A call that was under way may find the same
reply in its socket, and one that had just returned has its value in the caller's memory, where no library can reach it.
`TestCallUnderWayAtASnapshotGetsNoRepeat` is expected to fail. Without a VM generation ID, a restored machine draws the
same random numbers too, and so nothing in it can differ from its original:
`TestClientRestoredWithoutNewRandomNumbersTakesNoRecordedReply`.
