/* Wall clocks jump ahead one by one, because their time source is wrong or because their machines thaw. It judges whether
 * timestamps are near real time, and not order.
 *
 * Four members, of which one may be down, and the servers as one clock. Any of them take a wrong time, or any members are frozen
 * with the primary. One member judges, and may restart while another goes on. A wrong time that most members share with the
 * servers ends within the store's wait. */

#include "judge.pml"

mtype = {
	opposition,     /* The store keeps to the old time while other clocks show it, and the servers do not show the new one. */
	own_time,       /* The old time is the store's last, and is not worked out from one member's jump. */
	told,           /* A member that starts learns the old time from the others. */
	told_early,     /* They tell it also while the clocks that have jumped are outvoted. */
	wait,           /* The store follows an unopposed jump only after a wait. */
	whole_wait,     /* The wait begins when the opposition ends, and not at the first jump. */
	no_time,        /* The store gives no time during that wait. */
	timed_majority, /* A server issues only once a majority has given it the time. */
	reached,        /* A member follows at once to where the store's time would be, had it not gone back. */
	logged,         /* One that has restarted since follows at once to where its log has been, */
	log_ahead,      /* if that is ahead of its old time, */
	near_log,       /* and no further than a small jump beyond it. */
	counted         /* The log counts the time that passes while the clocks are set back. */
};

#define NONE 0
#define OLD  1
#define NEW  2

byte up, jumped;    /* How many members run, and how many of their clocks have jumped. */
bool first_was_off; /* The first clock to jump did not show the store's time before. */
bool servers_jumped, thawed, waited, forgot;
byte received_time; /* The time in the timestamp that a client gets. */

#define outvoted (!thawed && 2 * jumped <= up)
#define vouched  (thawed && jumped < up) /* A member that was not frozen shows the new time. */
#define opposed  (kept(opposition) && !servers_jumped && (kept(own_time) || !first_was_off))

proctype world() {
	select(up : 3 .. 4);
	select(jumped : 1 .. up);
	if
	:: thawed = true; servers_jumped = true
	:: first_was_off = true
	:: skip
	fi;
	do
	:: !thawed && jumped < up -> jumped++
	:: servers_jumped = true
	:: thawed -> waited = true
	:: outvoted || !servers_jumped -> waited = (!kept(whole_wait) || !outvoted && !opposed)
	:: !outvoted -> forgot = !kept(told); waited = false
	:: outvoted -> forgot = !kept(told_early); jumped++ /* Its own clock has jumped meanwhile. */
	:: atomic {
		if
		:: received_time = (outvoted -> OLD :
			(vouched || forgot -> NEW :
			(opposed -> OLD :
			(waited || !kept(wait) -> NEW :
			(kept(no_time) -> NONE : OLD)))))
		/* Half of the members thaw, and have yet to read any clock. The others have heard no majority, and give no time. */
		:: thawed && jumped <= 2 -> received_time = (kept(timed_majority) -> NONE : OLD)
		fi;
		assert(received_time == NONE || received_time == (thawed -> NEW : OLD))
	}
	od
}

#define SMALL 2 /* A small jump. */
#define START 6

/* Clocks may be set back, and then jump ahead to any time, while others oppose them. A member that has restarted
 * knows their return for what it is only by its log. */
proctype setback() {
	byte real = START, log_time = START, back, wall, received_wall;
	bool restarted, uncounted;
	select(back : 0 .. START);
	do
	:: real < 2 * START -> real++; log_time = max(log_time, real - back * !kept(counted))
	:: real < 2 * START -> real++; uncounted = true /* The store saves nothing. */
	:: restarted = true
	:: break
	od;
	wall = real - back + 1;
	do
	:: wall < 3 * START -> wall++
	:: break
	od;
	received_wall = (kept(reached) && !restarted && wall <= real ||
		kept(logged) && (log_time > real - back || !kept(log_ahead)) && (wall <= log_time + SMALL || !kept(near_log)) -> wall : real - back);
	assert(received_wall <= real + (back > 0 -> SMALL : 0));
	assert(received_wall == real || wall != real || back == 0 || restarted && uncounted && (real > log_time + SMALL || log_time <= real - back))
}

init {
	if
	:: run world()
	:: run setback()
	fi
}
