/* A primary that may pause between any two steps, and whose clock runs slow
 * within a bound, answers from its lease while the store replaces it. */

#define MEMBERS 3
#define SHORT   1
#define LONG    2
#define MARGIN(length) 1

#include "judge.pml"
#include "store.pml"

mtype = {
	check_lease,        /* The primary issues only under its lease. */
	read_after_arrival, /* The lease is checked against a clock reading taken after the request arrived. */
	stop_then_leave     /* The primary stops for good before it sends Leave. */
};

byte punctual; /* Ticks until the primary's clock may lose another tick. The clock loses at most one tick in a LONG lease. */
bool left;     /* The primary has sent Leave. */

#define IDLE     0
#define SENT     1
#define READ     2
#define ANSWERED 3

byte request = IDLE, before;
bool inside; /* The primary's reading lay inside its lease. */

inline finish() { request = IDLE; before = 0; inside = false }

active proctype world() {
	do
	:: store()

	:: d_step { members_tick(); holder_ticks(1); punctual = max(punctual - 1, 0) }
	:: d_step { punctual == 0 -> members_tick(); punctual = LONG }

	:: d_step { begin_round(SHORT) }
	:: d_step { begin_round(LONG) }
	:: d_step { round_won -> take_lease() }
	:: left = true
	:: d_step { left -> committed = DISMISSED }

	:: d_step { request == IDLE && last < 2 -> request = SENT; before = highest }
	:: d_step { request == IDLE && !kept(read_after_arrival) -> inside = lease > 0 }
	:: d_step {
		request == SENT -> request = READ;
		inside = (kept(read_after_arrival) -> lease > 0 : inside)
	}
	:: d_step {
		request == READ && (inside || !kept(check_lease)) && !(left && kept(stop_then_leave)) ->
		last++; request = ANSWERED; inside = false
	}
	:: d_step { request == ANSWERED -> receive(last, before); finish() }
	:: d_step { finish() } /* The request is refused, or lost. */
	od
}
