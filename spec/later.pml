/* A member grants to a server that its catalog lacks, if the server registered later than anything that the member has applied.
 *
 * One incarnation registers, is dismissed, and has its record dropped. Four members apply those entries at any pace, or never, as
 * with full disks. They start again and again on disks of any age. Member 0 is restored from snapshots at will. The store may
 * restart in a new era, having lost any of the entries. No clock is read. In some runs the server is cloned instead, and
 * no member starts after it has registered, since clones.pml covers that. */

#include "judge.pml"

mtype = {
	later_only, /* A member grants to no unknown server whose registration it has passed. */
	proven,     /* Nor to any unless it has been proven since it started. */
	same_era,   /* Nor to one of an earlier era than it has announced. */
	keep_link,  /* It does not forget such a server, as it does others that its catalog lacks. */
	most_enter  /* An era opens once a majority has announced it. It waits for no lease. */
};

/* Positions in the log. */
#define REGISTERED 1
#define DISMISSING 2
#define DISMISSED  3
#define DROPPED    4

byte committed, applied[4];
byte unproven;
byte released = 1, announced = 1; /* The members that have ever said so. Member 0 says anything. */
byte entered;                     /* The members that know that they have announced the new era. */
bool opened;

bool waiting;
byte last[2], before, granted;
bool cloned;
bit clone;    /* Whose round it is. */
byte link[4]; /* 1 + the clone whose link each member has accepted, or 0. */

#define majority(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) >= 3)

inline member(m) {
	if
	:: d_step { applied[m] < committed && !has(unproven, m) -> applied[m]++ }
	:: d_step { applied[m] >= DISMISSING && !has(unproven, m) -> released = released | 1 << m }
	:: d_step { entered = entered | 1 << m; announced = announced | 1 << m }
	:: d_step { /* It starts on an old disk. A restart goes by current heartbeats, so an era that is not open must be announced again. */
		!cloned || committed < REGISTERED ->
		unproven = unproven | 1 << m; applied[m] = 0; entered = entered & ~(1 << m); announced = announced & ~(1 << m)
	}
	:: d_step { has(unproven, m) -> unproven = unproven & ~(1 << m); applied[m] = committed; entered = entered | opened << m }
	:: d_step { applied[m] < REGISTERED && !kept(keep_link) -> link[m] = 0 }
	:: d_step {
		waiting && link[m] != 2 - clone && (!has(unproven, m) || !kept(proven)) && (!has(entered, m) || !kept(same_era)) &&
			(applied[m] <= REGISTERED || applied[m] == DROPPED && !kept(later_only)) ->
		granted = granted | 1 << m; link[m] = cloned * (1 + clone)
	}
	fi
}

active proctype world() {
	if
	:: cloned = true
	:: skip
	fi;
	do
	:: member(1)
	:: member(2)
	:: member(3)
	:: d_step { !opened && committed < DROPPED && (committed != DISMISSING || majority(released)) -> committed++ }
	:: d_step { majority(announced) || !kept(most_enter) -> opened = true }

	:: d_step { cloned && !waiting -> clone = !clone }
	:: d_step { committed >= REGISTERED && !waiting && last[clone] < 2 -> waiting = true; last[clone]++; before = highest; granted = 1 }
	:: d_step { waiting && majority(granted) -> receive(last[clone], before); waiting = false; before = 0; granted = 0 }
	:: d_step { (opened || committed >= DISMISSED) && highest < 3 -> receive(3, highest) } /* The successor serves. */
	od
}
