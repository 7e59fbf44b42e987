// Package sim runs the product's own cores, unchanged, on a simulated network, disks
// and clocks. A core is a state machine without I/O, and a shell is the code that feeds it
// events and carries out its effects: package node in production, and this package in tests.
// Nothing here reads a real clock or shared randomness, so a seed replays exactly and seeds
// can run in parallel.
//
// A World can be driven by hand, as the scenarios in this package's tests are. [Run]
// instead draws a cluster, a workload, operators' commands and faults from a seed. Start reading
// at world.go for the event loop, and at sim.go for the course of a seeded run.
//
// # What is judged
//
//   - No tenant gets a duplicate or a backward timestamp (package history).
//   - A tenant is called unknown only if it did not exist at some moment of the call,
//     and is not served by a call that began after its deletion.
//   - A call that begins after an advance was confirmed gets a value beyond it.
//   - No timestamp is over 7.5 s ahead of true time, beyond that tenant's own advances, the lead of
//     a restored backup, and the lead that two machines' wall clocks have had at once.
//   - No committed entry is lost, and no confirmed create or delete is undone, except as allowed below.
//   - Catalogs are equal at equal positions and pass Verify, and nothing panics.
//   - Service returns within 10 s, as set out below.
//
// # When answers must be right
//
// Always: whatever is lost, repeated, reordered, delayed, cut, paused, killed or switched
// off, and whatever the wall clocks read. Seeded runs assume only the following.
//
//  1. Monotonic clocks run within 4% of each other. One may freeze during a pause if all
//     run within 200 ppm, or if clients ask for confirmed replies. A client's own clock
//     freezes only if it asks for confirmed replies.
//  2. A disk counts as "forgotten" from when it is emptied, damaged or swapped for an older one
//     until its member is proven again. At least one disk has not forgotten.
//  3. A disk is "old" if it has forgotten but still reads as a log, which damage to its last
//     record also causes. A restart of the store may lose committed entries if a disk is old,
//     and the store is not strict or a majority of disks have forgotten. Timestamps still do
//     not go back, provided that no more than one machine's wall clock is set back,
//     no advance is forced, and --lease is not changed.
//  4. If a disk is old while a majority have forgotten, every copy of an entry may be gone.
//     Timestamps still do not go back, provided also that no tenant has been advanced.
//
// # When service is owed
//
// Service is "owed" when the product guarantees an answer within 10 s.
// When the faults end, only some machines are healed: they run, have working disks, and
// reach one another and the clients. They are one member of each group, and as few store
// members as meet these conditions.
//
//  1. They include a majority of the store whose disks are not empty. A disk that no
//     entry has reached yet is empty.
//  2. If any of their disks has forgotten, one of them holds the last committed entry.
//  3. If the store is strict, or none of their disks has saved the cluster's ID, they are all the members.
//
// Every other machine is left dead, paused, flapping, slow, lossy or partly cut off. Within
// 10 s each tenant must then be served to old clients and to new ones: at once, and again when
// every earlier lease has run out. If a server is left lossy or flapping, one more client asks
// throughout, so that no outage may last longer. A flapping server fails afresh, so the second calls then get 10 s of their own.
// Nothing is owed to a tenant if a change of members has meanwhile left its group with a running
// primary and no healed member. After that the store has another 10 s to commit an operation.
// Leases are of any length that --lease accepts, and between healed machines a message takes 6 ms at most and a sync 30 ms.
//
// One tenant may wait for longer: one whose unconfirmed advance a restart of the store has found, while an unhealed member
// lacks the log, is not running, or has a bad link. Those members are healed last, and that tenant is then owed service within 10 s.
//
// # What is left out
//
// Sockets, the HTTP, gRPC and PD protocols, load shedding, the fallback on TCP and the file system
// are not simulated: the tests in test/ run them for real.
// Events take no time here, so a machine is overloaded only if a scenario gives it a
// [Capacity]. A full disk is modelled as a hung one.
package sim
