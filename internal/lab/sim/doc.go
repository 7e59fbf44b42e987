// Package sim runs the product's own cores, unchanged, on a simulated network, disks
// and clocks. A core is a state machine without I/O, and a shell is the code that feeds it
// events and carries out its effects: package node in production, and this package in tests.
// Nothing here reads a real clock or shared randomness, so a seed replays exactly and seeds
// can run in parallel.
//
// A World can be driven by hand, as the scenarios in the folders here are. [Run]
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
//     a restored backup, and the lead that two machines' wall clocks have had at once. One fast clock counts only in a
//     restart that could not outvote it; see walls.go.
//   - No planned change moves a group over 50 ms ahead, nor does a failover if a majority knows what the server took (steps.go).
//   - No timestamp is a second behind while the store can save for its server, or 50 ms behind under a new primary (lag.go).
//   - No committed entry is lost, and no confirmed create or delete is undone, except as allowed below.
//   - No restart elects a log, and no new cluster forms or takes an init, while a process in reach remembers more. No process
//     goes over to a store that lacks a change of members which it has seen settled (witnesses.go).
//   - The record of a diskless member follows the loss of that member, or of a minority, within 2 s (failed_disk.go).
//   - Catalogs are equal at equal positions and pass Verify, and nothing panics.
//   - Service returns within 10 s, as set out below.
//
// # When answers must be right
//
// Always: whatever is lost, repeated, reordered, delayed, cut, paused, killed or switched
// off, whatever the wall clocks read, and though commands arrive late or repeat an ID (late.go). Seeded runs assume only the following.
//
//  1. Monotonic clocks run within 4% of each other. Any of them may freeze during a pause.
//  2. A disk counts as "forgotten" from when it is emptied, damaged or swapped for an older one
//     until its member is proven again. At least one disk has not forgotten.
//  3. A disk is "old" if it has forgotten but still reads as a log, which damage to its last
//     record also causes. A restart may lose confirmed commands if a disk is old, another has forgotten too (in a strict
//     store, a majority has), and no process in reach remembers them. Timestamps still do not go back,
//     provided that no more than one machine's wall clock is set back. Later values may be below those of a lost advance (undone.go).
//  4. If a disk is old while a majority have forgotten, every copy of an entry may be gone.
//     Timestamps still do not go back, provided also that --lease is not changed.
//  5. One run in four changes the store's members (members.go). In such a run one disk at most has forgotten at a time.
//  6. Two forgotten disks of an earlier membership may start a second store while no process in reach knows better (plots.go). A call
//     is not judged if a server of such a store gave its values. Nor is an answer without values, if such a store answered its client
//     during the call.
//  7. Some runs restore members from snapshots of their memory (snapshots.go). No other member has then
//     forgotten anything, until a new process has been proven on the restored machine. The members may change meanwhile.
//     With Size.Restores, every run does so throughout (restores.go).
//
// # When service is owed
//
// Every call of a seeded run is timed, during faults as well as after them. No call may wait for 10 s while its client,
// one majority of the store and one member of its tenant's group stay up and linked to one another. reach.go has the
// exact definition.
//
// A run has up to four phases, which put that rule to the test.
//
//  1. Random faults strike any machine, for some seconds.
//  2. In one run of a hundred, the last faults then stay in place for one to five minutes.
//  3. One member of each group is healed, with as few store members as can vouch for the log, and old and new clients ask
//     for every tenant. Every other machine is left dead, paused, flapping, slow, lossy or partly cut off, and may be
//     struck again each time that it is given a group or elected, unless the lease is over 1 s. The store must then commit an operation within 10 s.
//  4. Everything is healed, for the calls that still wait.
//
// # What is left out
//
// Sockets, the HTTP, gRPC and PD protocols, load shedding and the file system
// are not simulated: the tests in test/ run them for real.
// Events take no time here, so a machine is overloaded only if a scenario gives it a
// [Capacity], or a member a [Processor]. A disk that fails saves is modelled as a hung one. One run in four gives each log a fixed room.
// plumbing.go has the rest of what real shells do. Only a test in the folder simulator makes every log and delta large.
package sim
