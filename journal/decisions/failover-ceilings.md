# A failover carries a closing ceiling too

Date: 2027-01-08. It extends [closing-ceilings.md](closing-ceilings.md).

- **Problem.** A successor started at the running ceiling, so each failover set its tenants 2 to 3 s ahead. That expires
  the locks of a database that times them by timestamps.
- **Choice.** Each renewal says what the server has taken. Members that have stopped granting tell the leader, and the
  entry that names the successors saves a closing ceiling if a majority is sure. Otherwise the running ceiling stands.
- **Deciding figure.** On real processes under load and TLS, the lead was 3 ms after a kill and 5 ms after a pause
  (`go test ./test/groups -v -run FailoversShift`, one run). A renewal is 32 bytes longer.

---

## What a renewal carries

| option | bytes | who gets a lead that is not theirs |
|---|---|---|
| a value for each group | 16 a group, so two datagrams for 120 | nobody |
| one value for the server | 8 | all of its groups, if any one is ahead |
| **the furthest group's value, and one for the rest** | 24 | all, but only if two groups are both busy and ahead |

Values within 65,536 of their floor are left out, since every closing ceiling covers those. So a quiet group that an
advance has lifted does not count as one of the two. These options were compared on paper.

## When a member is sure

[The model](../../spec/taken.pml) has nine rules, and gives a wrong answer without any one of them.

- "Unknown after a restart" is too little, since a newcomer has not restarted and knows nothing either.
- To learn from any later renewal is unsafe, since a restored clone may send it. Never to learn would turn the rule off
  after a rolling restart. So the server names the start that it has vouched for.
- A server sends the first layout to a member that it has not heard lately, and that layout has no room for what was
  taken. Such a grant makes the member unsure until the next renewal.
- A gathered round has no renewal, so its offer carries what was taken too.
- A member cannot tell which key sent an earlier renewal. So any revocation makes it unsure of every server, for 250 ms
  and until that server's next renewal. To record a key with each renewal would have cost the grant path more.

The leader used to propose `Dismissed` on the first majority of releases. With one unsure member of four, that threw away
the word of a slower one. It now waits up to 10 ms, and only if a member that it hears could still make a majority.

## Six members in the model

A first model kept each member by its number, and had 10 million states with four. This one follows one value, packs each
member in a number, and sorts those. It was still growing past a gigabyte after a minute. Reports are now made only by
members that would mislead, and all at once while the membership stays. That gives 10,062,057 states for four and six
together. A clone or a restart during a change of members is left to the simulator, which restores members but no server
in its seeded runs.
