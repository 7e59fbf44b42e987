/* A design that is NOT BUILT: see journal/decisions/diskless-voter.md. The disk of member X saves nothing, and X acknowledges
 * entries from memory. Then all members stop, X's disk may be mended, one other disk may be old, and any majority restarts the store.
 *
 * With both rules no entry is lost. But with -DOWED the model also demands what is promised today, that every majority of disks
 * which work can restart the store, and finds a counterexample. */

mtype = {
	record_first,  /* X acknowledges from memory only once a majority of disks have saved a record that it may. */
	disk_left_out  /* A restart that finds the record does not count X's disk. */
}

#include "judge.pml"

#define X 0
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define majority(set) (2 * size(set) > members)

byte members;
byte recorded, raised; /* The disks that hold the record, and the later entry that raises a ceiling. */
byte acknowledged, present, m;
bool went_back;

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

active proctype store() {
	if :: members = 4 :: members = 6 fi;
	do
	:: atomic { choose(m, 1, members - 1); recorded = recorded | 1 << m; m = 0 }
	:: atomic { choose(m, 1, members - 1); raised = raised | recorded & 1 << m; acknowledged = acknowledged | raised; m = 0 }
	:: majority(recorded) || !kept(record_first) -> acknowledged = acknowledged | 1 << X
	:: majority(acknowledged) && highest == 0 -> receive(1, 0)
	:: break
	od;
	atomic {
		acknowledged = 0;
		if
		:: choose(m, 1, members - 1); went_back = true; raised = raised & ~(1 << m);
			if :: recorded = recorded & ~(1 << m) :: skip fi; m = 0
		:: skip
		fi
	};
	atomic {
		choose(present, 1, (1 << members) - 1);
		if
		:: majority(present & ~((kept(disk_left_out) && present & recorded) << X)) ->
			m = highest; receive((present & raised -> 2 : 1), m)
		:: else ->
#ifdef OWED
			assert(!majority(present) || went_back);
#endif
			skip
		fi;
		present = 0; m = 0
	}
}
