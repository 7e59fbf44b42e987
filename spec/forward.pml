/* As in confirm.pml the primary's clock may stop at any time, for any time, but now requests pass through a forwarder,
 * which combines two callers' requests into one. It reads no clock, so to stop it is only to delay its messages. */

#define MEMBERS 1

#include "judge.pml"
#include "store.pml"

mtype = {
	confirm_forwarded, /* The primary confirms a forwarder's request like any other. */
	ask_after_call     /* A caller does not join a request that the forwarder has already sent. */
};

/* Where the forwarder's request is. */
#define IDLE     0
#define SENT     1
#define ARRIVED  2
#define ANSWERED 3

byte hop = IDLE, value;
byte callers, before[2]; /* Those that wait for it. Each calls at the last moment, which is the worst case. */
bool fresh, won;         /* fresh: the open round began after the request arrived. won: a majority granted such a round. */

inline join() { before[callers] = highest; callers++ }

inline finish() { hop = IDLE; value = 0; callers = 0; before[0] = 0; before[1] = 0; fresh = false; won = false }

active proctype world() {
	do
	:: store()

	:: d_step { begin_round(); fresh = hop == ARRIVED }
	:: d_step { round_won -> take_lease(); won = won || fresh; fresh = false }

	:: d_step { callers < 2 && (hop == IDLE || hop < ANSWERED && !kept(ask_after_call)) -> join() }
	:: d_step { hop == IDLE && callers > 0 -> hop = SENT }
	:: d_step { hop == SENT -> hop = ARRIVED }
	:: d_step {
		hop == ARRIVED && (won || !kept(confirm_forwarded) && lease) && last + callers <= CEILING ->
		value = last + 1; last = last + callers; hop = ANSWERED
	}
	:: d_step {
		hop == ANSWERED -> receive(value, before[0]);
		if
		:: callers == 2 -> receive(value + 1, before[1])
		:: else
		fi;
		finish()
	}
	:: d_step { finish() } /* The request is refused, or lost. */
	od
}
