/* A tenant is advanced, and the store's members are changed, at any time. The store goes back to old disks or to a snapshot, and may
 * then change its members again. A second store starts from disks that lack a change. One server holds a mark of either store.
 *
 * This model shows that a change of members hides no lost advance from that server, that a lost change counts as a lost command,
 * and that a second store's mark does not halt the real one. It assumes that a store which goes back to a snapshot of memory loses no
 * restart, and leaves out digests (see marks.pml): a mark's advance is simply there or not. */

#include "judge.pml"

mtype = {
	later_era, /* A mark that lacks a change is a second store's only if its era began after that change. */
	seconds,   /* Such a mark is no evidence against the store. */
	settled    /* A store with fewer changes than a mark has lost a command. */
};

#define CHANGES 2
#define ERAS    4

byte eras = 1;
byte era = 1, offset, changes, changed_in[CHANGES]; /* The store. */
byte old_era = 1, old_offset, old_changes;          /* Its copy, which is of its own past. */
byte mark_era, mark_offset, mark_changes;
bool of_second; /* Only the judge knows this. */
bool cluster_right;

#define lacks_change (mark_changes < changes)
#define of_another   (kept(seconds) && lacks_change && (mark_era > changed_in[mark_changes] || !kept(later_era)))
#define has_entry    (!of_second && mark_offset <= offset && (mark_changes <= changes || !kept(settled)))

inline go_back() { offset = old_offset; changes = old_changes }

init {
end:
	do
	:: d_step { offset < 2 -> offset++ }
	:: d_step { changes < CHANGES -> changed_in[changes] = era; changes++ }
	:: d_step { eras < ERAS -> eras++; era = eras }
	:: d_step { old_era = era; old_offset = offset; old_changes = changes }
	:: d_step { !of_second && eras < ERAS -> go_back(); eras++; era = eras }
	:: d_step { !of_second && old_era == era -> go_back() }
	:: d_step { /* The server loses its file, and follows a second store. */
		old_changes < changes && eras < ERAS -> eras++;
		highest = 0; of_second = true; mark_era = eras; mark_offset = old_offset; mark_changes = old_changes
	}
	:: d_step { /* The server shows its mark to the real store, and serves under it unless that halts. */
		if
		:: of_another || has_entry ->
			assert(offset >= highest);
			cluster_right = mark_changes <= changes;
			highest = offset; of_second = false; mark_era = era; mark_offset = offset; mark_changes = changes
		:: else -> cluster_right = !of_second
		fi;
		assert(cluster_right)
	}
	od
}
