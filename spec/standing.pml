/* A primary keeps what it has found out about a tenant, its standing, and answers by that until it voids it. Requests wait for
 * their rounds meanwhile. confirm.pml shows what a round is for; here every round is granted, since nobody is dismissed. */

#include "judge.pml"

mtype = {
	void_on_delta, /* A delta that names a group voids the standings of its tenants. One for other groups and tenants need not. */
	void_on_stop,  /* So does the primary's stop. */
	own_tenant     /* An entry that another tenant has left in the slot is not used. */
};

#define CEILING 3
#define CLIENTS 2

#define EMPTY 0
#define OURS  1 /* The slot has the tenant that is judged. */
#define OTHER 2 /* It has another, which is not sealed. */

bool sealed, stopped; /* By the primary's view and incarnation. */
bool carried;         /* The primary has told the store of either, and the tenant has a new issuer. */
byte last;            /* The primary's allocator. */

byte slot;
bool servable; /* What the slot says. */

byte taken[CLIENTS], before[CLIENTS]; /* The value of each client's waiting request, or zero. */

inline look_up() {
	if
	:: slot == OURS || slot == OTHER && !kept(own_tenant)
	:: else -> slot = OURS; servable = !sealed && !stopped
	fi
}

inline client(c) {
	if
	:: d_step {
		taken[c] == 0 && last < CEILING -> look_up();
		if
		:: servable -> last++; taken[c] = last; before[c] = highest
		:: else
		fi
	}
	:: d_step {
		taken[c] != 0 -> look_up();
		if
		:: servable -> receive(taken[c], before[c])
		:: else
		fi;
		taken[c] = 0; before[c] = 0
	}
	fi
}

active proctype world() {
	do
	:: client(0)
	:: client(1)
	:: d_step { slot = OTHER; servable = !stopped }

	:: d_step { slot == OTHER -> slot = EMPTY } /* A delta names only the other tenant, or its group. */
	:: d_step { !sealed -> sealed = true; slot = (kept(void_on_delta) -> EMPTY : slot) }
	:: d_step { !stopped -> stopped = true; slot = (kept(void_on_stop) -> EMPTY : slot) }
	/* The new issuer serves from just above the closing ceiling. */
	:: d_step { (sealed || stopped) && !carried -> carried = true; receive(last + 1, highest) }
	od
}
