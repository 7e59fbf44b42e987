// Package peers is what a store member knows of the other members: whom it hears and by which path, how far away they are, and
// which of them are healthy. Heartbeats and probes go in. Counts of majorities and next hops come out.
//
// The evidence about a member is its heartbeats and probes, which it sends every 50 ms.
//
//	signal          threshold                                            action
//	--------------  -------------------------------------------------    --------------------------------------
//	stale           a heartbeat echoes nothing that the receiver sent    ignore the heartbeat
//	                in the last 500 ms (but see distance.go), or has
//	                been overtaken
//	unreachable     no fresh heartbeat for 500 ms                        drop its Raft messages; do not count
//	                                                                     it as a voter or toward a restart
//	not heard       no fresh heartbeat for 200 ms                        ignore its suspects; count it as
//	lately                                                               unhealthy
//	late            a Raft message, except a snapshot, was sent 1 s      drop the message
//	                before its sender's latest heartbeat
//	broken link     no direct heartbeat, or no probe, for 200 ms         detour through a third member
//	unsteady        within the last 1 s, the link was broken for longer  do not count the link toward health;
//	                than a save takes                                    hedge small messages in datagrams
//	unhealthy       a save takes 300 ms, or it lacks steady links both   if a healthy majority can elect
//	                ways with a majority, or it leads and is stalled     another, neither follow nor elect it,
//	                                                                     and do not wait for it to save an
//	                                                                     advance
//	stalled         entries have waited 1.5 s and none was applied       report CanCommit as false, so that
//	                                                                     servers and joining members look
//	                                                                     elsewhere
//	hung            the leader is stalled, and a save takes it 1.5 s     the leader sends no Raft messages
//	                (up to 2 s if the voters' disks are slow too)
//
// The thresholds for silence, lateness and stalls grow with the distance. While a large message crosses a link, its probes may be
// late, and the store is not stalled for up to 4 s more. Beyond a distance of 200 ms small messages are always hedged, and a
// leader that commits is followed through 3 s of poor links, unless a failover waits.
//
// A half-broken member does more harm than a dead one. As leader it gets enough Raft heartbeats through to keep
// its place, and commits next to nothing. As the last vote of a majority it makes the store look able to accept
// a joining member. So each member reports whether it is healthy, and a majority of healthy members acts as
// if the rest were dead. When there is no healthy majority, every member counts.
//
// Ignoring a member cannot break a lease or Raft's safety, since any message may be lost anyway.
package peers
