/* A server is sent the floor and the seal only of a group that it leads.
 *
 * A tenant is deleted and created, and its group fails over, while one server follows the log at any pace, and skips any entries
 * that a brief delta may join. It may be sent the brief that was made for another. Another primary serves whenever it may. */

#include "judge.pml"

mtype = {
	own_records, /* A server takes no brief that was made for another. */
	new_floor    /* The delta that names a primary is never brief, and has the floor. */
};

#define ENTRIES 7

/* The catalog after each entry. */
bool exists[ENTRIES + 1], sealed[ENTRIES + 1], ours[ENTRIES + 1];
byte floor[ENTRIES + 1];
byte top;
byte past; /* The deleted tenant's closing ceiling. */
bool confirmed;

/* The server. Its lease ends with a failover, which confirm.pml covers, so it serves only while the group is its own. */
byte view, last;
bool has_tenant = true, has_seal, leads;
byte to;

inline append() {
	top++; exists[top] = exists[top - 1]; sealed[top] = sealed[top - 1]; ours[top] = ours[top - 1]; floor[top] = floor[top - 1]
}

inline serve(value) {
	receive(value, highest);
	received = 0
}

active proctype world() {
	exists[0] = true;
end:	do
	:: d_step { top < ENTRIES && exists[top] && !sealed[top] -> append(); sealed[top] = true; confirmed = false }
	:: d_step {
		top < ENTRIES && sealed[top] && (confirmed || !ours[top]) ->
		append(); sealed[top] = false; exists[top] = false; past = highest + 1 /* Elsewhere it may be served up to there. */
	}
	:: d_step { !exists[top] && highest < past -> serve(past) }
	:: d_step { top < ENTRIES && !exists[top] -> append(); exists[top] = true; floor[top] = max(floor[top], past) }
	:: d_step { top < ENTRIES && !ours[top] && !sealed[top] -> append(); ours[top] = true; floor[top] = max(floor[top], highest) }
	:: d_step { !ours[top] && exists[top] && !sealed[top] && highest < 3 -> to = max(highest, floor[top]) + 1; serve(to); to = 0 }

	:: d_step { /* The delta that makes it the primary. */
		view < top && ours[view + 1] && !leads ->
		view++; leads = true; has_seal = false; last = floor[view] * kept(new_floor)
	}
	:: atomic { /* A brief. */
		view < top && ours[view + 1] == leads -> to = view + 1;
		do
		:: to < top && ours[to + 1] == leads -> to++
		:: break
		od;
		if
		:: leads -> last = max(last, floor[to]); has_seal = sealed[to]
		:: !leads || !kept(own_records)
		fi;
		view = to; has_tenant = exists[to]; to = 0
	}
	:: d_step { leads && sealed[view] && sealed[top] && view == top -> confirmed = true }
	:: d_step { leads && has_tenant && !has_seal && last < 6 -> last++; serve(last) }
	od
}
