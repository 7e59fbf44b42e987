// Package replica keeps one store member's copy of the catalog in step with the others'. It runs Raft, and adds what Raft needs
// to survive members that forget: joining (join.go), restarts of the store (restart.go, eras.go), and the rules for
// clones (clones.go). It also tells the grant path when the member may grant (grants.go).
//
// Other members' messages and encoded commands go in. Applied entries come out, through a StateMachine (apply.go). A replica knows
// nothing of what the commands are for: it judges no server, and proposes nothing by itself.
//
// Its owner begins each event with Advance, and ends it with Settle. Start reading at Step and Tick in this file, and at package
// life, which lists the states of a member.
//
// # A store member starts
//
// Raft assumes that a disk never forgets, but a disk that was restored from an old copy looks like any other. So a
// starting member stays out of Raft until it is proven. core/store/life lists its states, and the files named here are
// in core/store/replica. Usually it joins (join.go): the others commit its random nonce without its help, and send it
// their log. If no leader can be elected without it, the members restart the store from the disks that they have, in a
// new era (restart.go), and dismiss every server. One function decides whether they may, and its comment has the
// argument. A restart stops all grants, so none begins while too few disks could save it (room.go). The starting member
// is then provisional: it catches up in memory with what a majority of the others have applied, and grants leases,
// answers reads and gives routes, but stays out of Raft (provisional.go). A proven member that cannot save grants even
// to the servers that register later (core/store/grant/later.go). If the store restarts without it, it withdraws, and
// becomes provisional too.
//
// One of those disks may be old, so any two majorities share two members, and Raft's own vote finds the other one's
// log. That holds because a store of three or five has a vacant seat, which counts as a dead member. Every count of
// members goes through base/quorum, and Raft has one extra voter that never answers (seats.go).
//
// In case entries are lost all the same, a restart lifts every floor to the horizon. That is a limit on all ceilings
// which depends only on the clock, so disks that know nothing of each other agree on it (core/catalog/horizon.go).
//
// # A store member's memory is cloned
//
// A member that is restored from a snapshot does not start, and so still counts as proven. Any two majorities share
// another member, which outvotes it. But two clones of a leader would write different entries under one term and index,
// and Raft would take them for the same. So a leader appends an entry only once a majority has reserved its place in
// the log, by the entry's hash. A member reserves no place for two entries, and votes for only one log in a term. Nor
// does a read take the leader's word for what is committed: it asks a majority what they have saved. A member that
// finds that it has forgotten something joins again (core/store/reserve, reads and replica/clones.go).
//
// # The whole store goes back
//
// If most members are restored together, none can tell, and they write other entries at the positions that they have
// lost. But their servers can tell. The catalog keeps a trail of digests of its latest entries, and members give each
// server a mark: a recent entry's position and digest, signed with a key that only members have (core/trail). A server
// exchanges its mark for a later one at least once a second, and saves it in a file (core/server/memory.go). A store
// whose history lacks the mark gives no later one, and does not register that server.
//
// The leader confirms a command only once most servers have saved a mark of it, or after 0.5 s
// (core/store/confirmations.go). Within a second of such a command, routine ones wait only for most of a committee of
// nine. A member checks a fresh mark before it calls a tenant unknown (core/store/unknown_tenant.go).
//
// A member that is shown such a mark asks a majority what they have saved, since it may only lag. If they lack the
// entry too, it tells the others and halts: it leaves Raft, and counts as having started with an old disk (halt.go).
// The restart that follows starts every group above the horizon that the mark names. That makes up for any entry but an
// operator's command. If one of those is lost, it waits for a log that has it, or for an operator.
//
// A store that restarts from old disks has the latest term, so a later term does not mean a longer history. The catalog
// and its backups therefore keep a lineage: the digests of the latest commands, and the first entry of each era. One
// file decides by it whether a history contains another, for marks, logs and backups (core/trail/history.go). A member
// whose log has a lost command shows its own mark, as a server would. If the store is serving and no advance is lost,
// it only sets that log aside (only_copy.go). Where the records cannot tell, both copies are kept.
//
// # A store member is half broken
//
// A member with a slow disk or a lossy link can do more harm than a dead one, because it may stay the leader while it
// commits next to nothing. So each member's heartbeats say whether it is healthy: its links are steady, and its disk is
// quick, or not much slower than a majority's. A healthy majority treats the rest as dead. When two members cannot
// reach each other, a third passes their messages on (core/store/peers/links.go). If a majority is far away, a member
// lengthens its timeouts by the round trip (core/store/peers/distance.go), and sends fewer heartbeats. It waits longer
// too if most members keep stalling (core/store/peers/starved.go). A near member that is of no use, such as one
// with a hung disk, does not count toward that majority. While a connection between members lags, or carries a large
// message, the small messages of elections, commits and reads are hedged: a copy goes in datagrams (hedges.go).
//
// # A store member's disk fails
//
// With a zone down, every commit needs all the members that are left. So one member whose save has been stuck for 4 s
// may become diskless: it votes and acknowledges entries from memory (diskless.go). The others first commit a record of
// that without its help. If the member then stops, a restart of the store finds the record, and writes off that disk:
// it needs a majority of the others. A diskless member takes no part in a restart.
//
// A member whose disk is only slow does the same during a failover that needs it, and saves the record itself. No vote waits for
// a disk, except to save a new era (votes.go).
//
// The leader withdraws the record once the member has saved its whole log, or is out of reach. From cluster version 6,
// the first entry of a later era voids it too. While every commit needs the member, the leader records the rest of that
// majority as savers, and counts the member only for what they have all saved. A restart that has two savers then
// writes nothing off (diskless_record.go). A new record names savers too, until it is committed. A new disk counts once
// the member has copied the latest log onto it.
package replica
