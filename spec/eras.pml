/* The store restarts again and again, and goes back to a snapshot of all its members any number of times. Either the clocks are
 * right, and a restart may miss the server. Or they read anything, go back with the disks, and each restart hears the server.
 * A thief with a server's key claims to remember any era.
 *
 * A position is an era and a revision, and whoever holds one takes it to name one history. This model shows that no restart takes
 * an era that the server, or a member that lags, has from another restart. Nor can the thief use the eras up.
 * It assumes that a restart finds the latest log that has not gone back: see quorums.pml. */

#include "judge.pml"

mtype = {
	above_disks, /* A restart takes an era above those on the members' disks. */
	by_clock,    /* It takes none below the clock. */
	avoided,     /* It skips each era that a server remembers. */
	only_skipped /* It does not rise above those eras, since a server may lie. */
};

#define RESTARTS 4
#define WAIT     2 /* The wait before a restart, in era numbers. It is longer than servers can make a restart skip. */
#define LAST_ERA (RESTARTS * (WAIT + 3))

/* Each restart has a name of its own, which only the judge sees. */
typedef Era { byte number, name };
#define copy(to, from)  to.number = from.number; to.name = from.name
#define mistakes(other) (other.number == store.number && other.name != store.name)

Era store, lagging, server, snapshot, lagging_then;
byte clock, clock_then, restarts, claimed, next;
bool right_clocks, heard;
bool down;
bool cluster_serves = true;

init {
	if :: right_clocks = true :: skip fi;
end:
	do
	:: atomic {
		restarts < RESTARTS ->
		if :: heard = true :: right_clocks -> heard = false fi;
		select (claimed : 0 .. LAST_ERA);
		clock = clock + WAIT;
		next = max((kept(by_clock) -> clock : 1), (kept(above_disks) -> store.number + 1 : 1));
		if :: !kept(only_skipped) -> next = max(next, claimed + 1) :: else fi;
		do
		:: kept(avoided) && (next == claimed || heard && next == server.number) -> next++
		:: else -> break
		od;
		restarts++; store.number = next; store.name = restarts;
		down = false; heard = false; claimed = 0; next = 0;
		cluster_serves = !mistakes(server) && !mistakes(lagging) && store.number <= LAST_ERA;
		assert(cluster_serves)
	}
	:: d_step { !down -> copy(server, store) }
	:: d_step { !down -> copy(lagging, store) }

	:: d_step { !down -> copy(snapshot, store); copy(lagging_then, lagging); clock_then = clock }
	:: d_step { /* The store goes back. */
		copy(store, snapshot); copy(lagging, lagging_then); down = true;
		if :: !right_clocks -> clock = clock_then :: else fi
	}
	:: d_step { !right_clocks -> clock = 0 }
	od
}
