/* Member X is on record as diskless (see diskless.pml), and acknowledges a raise of a ceiling from memory. All members stop, and
 * any majority begins a restart. It may elect a leader, which writes the new era's first entry and then another raise. All stop
 * again, at any moment, and any majority restarts the store. One disk but X's goes back at either stop. */

mtype = {
	first_heeds, /* The first restart does not count X's disk. */
	elected,     /* Only an entry of a later era, in the candidate's own log, voids the record. Having entered that era does not. */
	same_era     /* X skips no save in an era later than the record's. */
}

#include "judge.pml"

#define X 0
#define RECORD 1
#define RAISE 2
#define OPENS 3  /* The first entry of the second era. A disk that has it has the rest of that leader's log. */
#define SECOND 4 /* The raise in that era. */
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define majority(set) (2 * size(set) > members)
#define holding(entry) ((saved[0] >= entry) | (saved[1] >= entry) << 1 | (saved[2] >= entry) << 2 | (saved[3] >= entry) << 3 | (saved[4] >= entry) << 4 | (saved[5] >= entry) << 5)
#define counted(heeds) (present & ~(((heeds) && present & holding(RECORD)) << X))

byte members;
byte saved[6]; /* The last entry on each disk. */
byte ceiling;  /* By the log of the second era's leader, before its raise. Zero if it had none. */
bool aged;
byte present, m;

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

inline age() {
	if
	:: !aged -> aged = true; choose(m, 1, members - 1); choose(present, 0, saved[m]); saved[m] = present; present = 0; m = 0
	:: skip
	fi
}

active proctype store() {
	if :: members = 4 :: members = 6 fi;
	do
	:: atomic { choose(m, 1, members - 1); saved[m] = min(saved[m] + 1, RAISE); m = 0 }
	:: majority(holding(RECORD)) && majority(holding(RAISE) | 1 << X) -> receive(1, 0); break
	od;
	atomic {
		age();
		choose(present, 1, (1 << members) - 1);
		if
		:: majority(counted(kept(first_heeds))) -> ceiling = (present & holding(RAISE) -> 2 : 1)
		:: skip
		fi;
		present = 0
	};
	do
	:: atomic { ceiling -> choose(m, 0, members - 1); saved[m] = (saved[m] < OPENS -> OPENS : SECOND); m = 0 }
	:: atomic { majority(holding(SECOND) | !kept(same_era) << X) -> m = highest; receive(ceiling, m); m = 0; break }
	:: break
	od;
	atomic {
		age();
		choose(present, 1, (1 << members) - 1);
		if
		:: majority(counted(kept(elected) && !(present & holding(OPENS)))) ->
			if
			:: present & holding(OPENS) -> ceiling = ceiling + ((present & holding(SECOND)) != 0)
			:: else -> ceiling = (present & holding(RAISE) -> 2 : 1)
			fi;
			m = highest;
			receive(ceiling, m)
		:: else
		fi;
		present = 0; m = 0
	}
}
