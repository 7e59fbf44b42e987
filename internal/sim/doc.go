// Package sim runs the product's own cores, unchanged, on a simulated network, disks
// and clocks. It is a second shell beside package node. Nothing in it reads a real
// clock or shared randomness, so a seed replays exactly and seeds run side by side.
//
// A World can be driven by hand, as the stories in this package's tests are. Run
// gives one to a seed, which draws a cluster, a workload, operators and faults.
//
// # What is judged
//
//   - No tenant gets a duplicate or a backward timestamp (package history).
//   - A tenant is called unknown only if it did not exist at some moment of the call,
//     and is not served by a call that began after its deletion.
//   - A call that begins after an advance was confirmed gets a value beyond it.
//   - Unless most of the store's wall clocks were wrong at once, no timestamp is over ten
//     minutes ahead of both true time and what an operator asked for.
//   - No committed entry or confirmed operation is lost, except as allowed below.
//   - Catalogs are equal at equal positions and pass Verify, and nothing panics.
//   - Service returns within 10 s, as set out below.
//
// # When right answers are owed
//
// Always: whatever is lost, repeated, reordered, delayed, cut, paused, killed or switched
// off, and whatever the wall clocks read. The seeds keep to these conditions only.
//
//  1. Monotonic clocks run within 4% of each other. One may freeze during a pause if all
//     run within 200 ppm, or if clients ask for confirmed replies. A client's own clock
//     freezes only if it asks for confirmed replies.
//  2. A disk has forgotten from when it is emptied, damaged or swapped for an older one
//     until its member is proven again. At least one disk has not forgotten.
//  3. A disk is old if it has forgotten but still reads as a log, which damage to its last
//     record also causes. A restart of the store may lose committed entries if a disk is old,
//     and the store is not strict or a majority of disks have forgotten. Timestamps still do
//     not go back, provided that no store member's wall clock is set back (one that ran ahead
//     alone may be put right), no advance is forced, and --lease is not changed.
//  4. If a disk is old while a majority have forgotten, every copy of an entry may be gone.
//     Timestamps still do not go back, provided also that no tenant has been advanced.
//
// # When service is owed
//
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
// every earlier lease has run out. If a server is left lossy or flapping, the second calls get
// 10 s of their own, and one more client asks throughout, so that no outage may last longer.
// Nothing is owed to a tenant if a change of members has meanwhile left its group with a running
// primary and no healed member. After that the store has another 10 s to commit an operation.
// Leases are 150 ms to 3 s, and between healed machines a message takes 6 ms at most and a sync 30 ms.
//
// There is one excuse for a miss: a majority of disks hold a restart that has begun with a leap announced and not
// made, and an unhealed member lacks that restart's log, is not running, or has a bad link to another. The 10 s then run
// from when that was last so. If it still is at the miss, the unhealed members are healed, and nothing more is excused.
//
// # What is left out
//
// Sockets, doors, load shedding, the fallback on TCP and the file system: the tests in test/ run
// those for real. Events take no time here, so a machine is overloaded only if a story gives it a
// [Capacity]. A full disk is a hung one.
package sim
