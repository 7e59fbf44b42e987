/* The store's members change while a server holds a lease and the store dismisses it. A lease needs a majority of the
 * members in the server's view, and a dismissal needs a majority of the members in the leader's catalog. The two
 * majorities are sure to share a member only if the two memberships are at most one change apart.
 *
 * Members apply the log at their own pace, and the server's view lags as far as it likes. No clock is read: a member releases the server
 * at once, and the server answers if a majority grants a round that began after the request arrived. */

#define ADDRESSES 5
#define CHANGES   3

#include "judge.pml"

mtype = {
	one_member,       /* A change adds one member or removes one. */
	current_view,     /* A member grants no round that began from an earlier membership than the member has applied. */
	members_grant,    /* A server counts only the grants of the members in its view, and not those of a newcomer. */
	members_release,  /* A leader counts only the releases of the members in its catalog. */
	majority_applied, /* The next change waits until a majority of the new members has applied this one. */
	wait_afresh       /* A new leader begins that wait again. */
};

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define majority(set, all) (2 * size((set) & (all)) > size(all))

byte members[CHANGES + 1]; /* Each membership that has been committed, as a set of addresses. */
byte latest;               /* The index of the last of them. */
byte applied[ADDRESSES];   /* The membership that each process has applied. */

#define NOT_YET 255
byte dismissing = NOT_YET; /* The membership under which Dismissing was committed. */
byte stopped;            /* The processes that have applied Dismissing. */
bool dismissed;

byte grants; /* The processes that have granted the open round. */

/* The server. */
byte view;
byte round = NOT_YET; /* The view from which the open round began. */

/* The leader's wait before the next change. */
#define SPREADING 0
#define READY     1
byte wait = READY;

byte m, set; /* These last only for one step. */

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

/* The addresses are alike, so the search adds them in order, and removes the lowest. */
inline add() { m = 0; do :: has(set, m) || set >> m -> m++ :: else -> break od; set = set | (m < ADDRESSES) << m }
inline remove() { set = (size(set) > 2 -> set & (set - 1) : set) }

inline change() {
	set = members[latest];
	if
	:: add()
	:: remove()
	:: !kept(one_member) -> add(); remove()
	fi;
	latest++; members[latest] = set; wait = SPREADING
}

inline process() {
	if
	:: applied[m] < latest && (applied[m] < dismissing || has(stopped, m)) -> applied[m]++
	:: applied[m] == dismissing -> stopped = stopped | 1 << m
	:: round != NOT_YET && !has(stopped, m) && (round >= applied[m] || !kept(current_view)) ->
		grants = grants | 1 << m
	:: else
	fi
}

#define up_to_date(m) ((applied[m] == latest) << m)
#define spread majority(up_to_date(0) | up_to_date(1) | up_to_date(2) | up_to_date(3) | up_to_date(4), members[latest])
#define enough(set, all, rule) (kept(rule) -> majority(set, all) : 2 * size(set) > size(all))

active proctype world() {
	members[0] = 7;
end:	do
	:: atomic { choose(m, 0, ADDRESSES - 1); process(); m = 0 }
	:: atomic { latest < CHANGES && wait == READY -> change(); m = 0; set = 0 }
	:: d_step { wait == SPREADING && (spread || !kept(majority_applied)) -> wait = READY }
	:: d_step { wait = (kept(wait_afresh) -> SPREADING : READY) } /* Another leader is elected. */

	:: d_step { dismissed && round == NOT_YET -> round = view } /* Only a round that begins this late can do harm. */
	:: d_step { view < latest && view < dismissing -> view++ }

	:: d_step { dismissing == NOT_YET -> dismissing = latest }
	:: d_step { enough(stopped, members[latest], members_release) -> dismissed = true }
	/* The successor serves one client, and then the old primary serves another. */
	:: d_step { round != NOT_YET && enough(grants, members[view], members_grant) -> receive(2, highest); receive(1, highest) }
	od
}
