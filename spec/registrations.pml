/* A member may say that it has forgotten nothing of a server only if no earlier process of that member has granted to it. The
 * member starts again and again, with a disk of any age. It learns of the log entry by entry, or from snapshots that skip any
 * number of entries. One server registers at any time.
 *
 * This model shows that the member never says so wrongly. spec/clones.pml and spec/taken.pml rely on that. */

#include "judge.pml"

mtype = {
	proven,  /* A registration counts as new only if the member was proven before it took the entry or the snapshot. */
	nonce,   /* A member is proven only by an entry that was committed after it started. */
	unknown  /* A registration counts as new only if the member's earlier catalog lacked it. */
};

#define ENTRIES 6
#define STARTS 3

byte committed;    /* The length of the log. */
byte registration; /* The server's entry, or zero. */

byte starts, applied;
byte own_nonce; /* The entry that proves this start, or zero. */
bool from_new, granted_before, granted_now;

#define is_proven (own_nonce != 0 && applied >= own_nonce || !kept(nonce))
#define has_server(upto) (registration != 0 && upto >= registration)

/* The member's catalog becomes that of a later entry: the next, or a snapshot's. */
inline advance(to) {
	from_new = from_new || has_server(to) && (!has_server(applied) || !kept(unknown)) && (is_proven || !kept(proven));
	applied = to
}

init {
	byte to;
	do
	:: committed < ENTRIES -> committed++
	:: d_step { committed < ENTRIES && registration == 0 -> committed++; registration = committed }
	:: d_step { committed < ENTRIES && own_nonce == 0 -> committed++; own_nonce = committed }
	:: applied < committed -> to = applied + 1; do :: to < committed -> to++ :: break od; advance(to); to = 0
	:: is_proven && has_server(applied) -> granted_now = true; assert(!(from_new && granted_before))
	:: starts < STARTS ->
		starts++; granted_before = granted_before || granted_now; granted_now = false; from_new = false; own_nonce = 0;
		do :: applied > 0 -> applied-- :: break od
	:: break
	od
}
