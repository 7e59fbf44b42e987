/* A server is dismissed while the members of an even store start again and again. A member that cannot be proven becomes
 * provisional, and grants from memory. Either two disks at a time are old, or one member is restored from a snapshot of its memory.
 * No clock is read: the old primary answers whenever a majority grants its round. */

#include "judge.pml"

mtype = {
	ask_others, /* A provisional member grants to no server whose dismissal one of a majority of the others has applied. */
	pass_on,    /* It answers such a question with what it was told. */
	own_log,    /* Nor does it grant to a server whose dismissal its own log holds, */
	others_log  /* or, if it was diskless, the log of one of that majority. */
};

#ifndef MEMBERS
#define MEMBERS 4
#endif
#define MAJORITY (MEMBERS / 2 + 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define with(set, m) set = set | 1 << m
#define without(set, m) set = set & ~(1 << m)

#define DISMISSING 1
#define DISMISSED 2
byte committed;

/* Each of these has one bit for each member. */
byte proven = (1 << MEMBERS) - 1, provisional;
byte saved;   /* Its disk holds Dismissing. */
byte applied; /* Its process has applied that entry or, if it is provisional, was told that another has. */
byte acknowledged; /* It has at some time saved the first entry that is not committed. */
byte released;     /* It has at some time released the server. */
byte old, restored;
byte diskless; /* At most one member, which loses its log whenever it starts. */
byte warned;   /* That member, if it has been told since then that another has saved Dismissing. */

/* One member at a time asks the others, whose answers take any time. */
byte asker = MEMBERS, answered;
bool told;

#define granting (proven & ~applied | provisional & ~(kept(ask_others) -> applied : 0) & ~(kept(own_log) -> saved : 0) & ~(kept(others_log) -> warned : 0))
#define says(m) (has(applied, m) && (has(proven, m) || kept(pass_on)))

inline stop_asking() { asker = MEMBERS; answered = 0; told = false }

inline member(m) {
	if
	:: d_step { has(proven, m) && committed == 0 -> with(saved, m); with(acknowledged, m) }
	:: d_step { has(proven, m) && committed == DISMISSING && size(released) >= MAJORITY -> with(saved, m); with(acknowledged, m) }
	:: d_step { has(proven, m) && committed != 0 -> with(saved, m); with(applied, m) }
	:: d_step { has(proven, m) && has(applied, m) -> with(released, m) }

	/* It starts again, and does not know what its log has committed. One that withdraws over a full disk forgets less. */
	:: d_step {
		without(proven, m); without(provisional, m); without(applied, m); saved = saved & ~(diskless & 1 << m); without(warned, m);
		if :: asker == m -> stop_asking() :: else fi
	}
	:: d_step { !has(proven | provisional, m) && !restored && size(old & ~(1 << m)) < 2 -> with(old, m); without(saved, m) }
	:: d_step {
		!old && !(restored & ~(1 << m)) -> with(restored, m); with(proven, m);
		without(provisional, m); without(saved, m); without(applied, m);
		if :: asker == m -> stop_asking() :: else fi
	}

	/* It joins. Whatever it has acknowledged lies before its nonce, so it is committed by then, or never. */
	:: d_step {
		!has(proven, m) && size(proven) >= MAJORITY && (committed != 0 || !has(acknowledged, m)) ->
		with(proven, m); without(provisional, m); without(old, m); without(restored, m);
		if :: committed != 0 -> with(saved, m); with(applied, m) :: else -> without(saved, m) fi;
		if :: asker == m -> stop_asking() :: else fi
	}

	:: d_step { !has(proven | provisional, m) && asker == MEMBERS -> asker = m }
	:: d_step {
		asker != MEMBERS && has(proven | provisional, m) ->
		with(answered, m); told = told || says(m); warned = warned | diskless & has(saved, m) << asker
	}
	:: d_step { asker == m && size(answered) >= MAJORITY -> with(provisional, m); applied = applied | told << m; stop_asking() }
	fi
}

active proctype world() {
	if :: diskless = 1 :: skip fi;
	do
	:: member(0)
	:: member(1)
	:: member(2)
	:: member(3)
#if MEMBERS == 6
	:: member(4)
	:: member(5)
#endif
	:: d_step { size(acknowledged) >= MAJORITY -> committed++; acknowledged = 0 }
	:: d_step { committed == DISMISSED && highest == 0 -> receive(2, highest) } /* The successor serves, */
	:: d_step { highest != 0 && size(granting) >= MAJORITY -> receive(1, highest) } /* and then the old primary. */
	od
}
