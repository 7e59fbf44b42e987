/* A confirmed request needs no clock on the primary: here that clock may stop at any
 * time, for any time, whatever the members' clocks and the client's do. */

#define MEMBERS 3

#include "judge.pml"
#include "store.pml"

mtype = {
	confirm,        /* A request waits for a round, even under a lease. */
	round_after,    /* The round must have begun after the request arrived. */
	stop_then_leave /* The primary stops for good before it sends Leave. */
};

#define IDLE     0
#define SENT     1
#define ARRIVED  2
#define ANSWERED 3

byte request = IDLE, before;
bool fresh, won; /* fresh: the open round began after the request arrived. won: a majority granted such a round. */
bool left;       /* The primary has sent Leave. */

inline finish() { request = IDLE; before = 0; fresh = false; won = false }

active proctype world() {
	do
	:: store()

	:: d_step { begin_round(); fresh = request == ARRIVED }
	:: d_step { round_won -> take_lease(); won = won || fresh; fresh = false }
	:: left = true
	:: d_step { left -> committed = DISMISSED }

	:: d_step { request == IDLE && last < CEILING -> request = SENT; before = highest }
	:: d_step { request == SENT -> request = ARRIVED; fresh = !kept(round_after) }
	:: d_step {
		request == ARRIVED && (won || !kept(confirm) && lease) && !(left && kept(stop_then_leave)) ->
		last++; request = ANSWERED
	}
	:: d_step { request == ANSWERED -> receive(last, before); finish() }
	:: d_step { finish() } /* The request is refused, or lost. */
	od
}
