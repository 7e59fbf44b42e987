/* A thief has a server's key, and speaks in the name of the incarnation that the real server runs. It lacks only that
 * incarnation's secret. No client asks the thief.
 *
 * The real server issues, skips ahead, and stops with a report or fails. The thief sends any report at any time. One record
 * stands for what a majority of members has granted, which taken.pml justifies. Restarts may empty it. */

#include "judge.pml"

mtype = {
	secret_report, /* A member passes on a departure, or the confirmation of a seal, only with the secret. */
	secret_passed, /* The same goes for how far the groups have passed. */
	secret_renewal /* Only a renewal with the secret tells a member that it has missed nothing. */
};

#define CEILING 3

byte last, recorded, passed, start;
bool sure = true, stopped, replaced, served;

inline close(ceiling) { start = ceiling; replaced = true }

active proctype world() {
	byte before;
	do
	:: d_step { /* A round confirms a value, which must also be above the minimum that the store gives. */
		!stopped && !replaced && last < CEILING ->
		last++; recorded = last; sure = true;
		before = (passed > highest -> passed : highest); receive(last, before); before = 0
	}
	:: d_step { !stopped && !replaced && last < CEILING -> last++; passed = last }
	:: d_step { !replaced -> stopped = true; close(last) }
	:: d_step { recorded = 0; sure = false }
	:: d_step { !replaced && sure -> close(recorded) } /* The server is dismissed. */
	:: d_step { !replaced && !sure -> close(CEILING) }

	:: d_step { !kept(secret_report) && !replaced -> close(0) }
	:: d_step { !kept(secret_passed) -> passed = CEILING }
	:: d_step { !kept(secret_renewal) -> sure = true }

	:: d_step { replaced && !served -> served = true; receive(start + 1, highest) }
	od
}
