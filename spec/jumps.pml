/* Wall clocks jump ahead, because their time source is wrong or because their machines thaw. It judges whether timestamps are
 * near real time, and not order.
 *
 * Four members, of which one may be down, and the servers as one clock. Any of them take a wrong time, or any members are frozen
 * with the primary. A wrong time that every member, or most members and the servers, share ends before the store's wait does. */

#include "judge.pml"

mtype = {
	disputed,      /* The store keeps to the old time while another clock shows it, and the servers do not show the new one. */
	wait,          /* It follows any other jump only after a wait. */
	no_time,       /* It gives no time during that wait. */
	timed_majority /* A server issues only once a majority has given it the time. */
};

#define NONE 0
#define OLD  1
#define NEW  2

byte up, jumped;  /* How many members run, and how many of their clocks have jumped. */
bool servers_jumped, thawed, waited;
byte given, highest_time;

#define outvoted (!thawed && 2 * jumped <= up)
#define vouched  (thawed && jumped < up) /* A member that was not frozen shows the new time. */
#define in_doubt (kept(disputed) && !servers_jumped)
#define lasted   (waited || !kept(wait))

active proctype world() {
	select(up : 3 .. 4);
	select(jumped : 1 .. up);
	if
	:: thawed = true; servers_jumped = true
	:: servers_jumped = true
	:: skip
	fi;
	do
	:: thawed || !servers_jumped -> waited = true
	:: atomic {
		if
		:: outvoted -> given = OLD
		:: vouched -> given = NEW
		:: !outvoted && !vouched && in_doubt -> given = OLD
		:: !outvoted && !vouched && !in_doubt && lasted -> given = NEW
		:: !outvoted && !vouched && !in_doubt && !lasted -> given = (kept(no_time) -> NONE : OLD)
		/* Half of the members thaw, and have yet to read any clock. The others have heard no majority, and give no time. */
		:: thawed && jumped <= 2 -> given = (kept(timed_majority) -> NONE : OLD)
		fi;
		highest_time = (thawed -> NEW : OLD);
		assert(given == NONE || given == highest_time)
	}
	od
}
