/* An advance is confirmed on a majority of four members. After a blackout, any of their directories are copies, of any age. Any members
 * start. A server that remembers the advance may be in reach, and so may one that has lost its file.
 *
 * This model shows that the store does not restart without the advance. It assumes that every old disk is seen to be a copy. */

#include "judge.pml"

mtype = {
	one_copy, /* Without a server's mark, only one copy counts toward the majority of a restart. */
	marked,   /* A server without a mark vouches for nothing. */
	lasting   /* A directory counts as a copy until its member is proven, however often that starts. */
};

#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))

byte advanced, copied, old, present;
bool remembered;

init {
	select(advanced : 0 .. 15);
	select(copied : 0 .. 15);
	select(old : 0 .. 15);
	select(present : 0 .. 15);
	if :: remembered = true :: skip fi;
	if
	:: count(advanced) >= 3 && count(present) >= 3 ->
		highest = 1;
		advanced = advanced & ~(old & copied) & present;
		if :: !kept(lasting) -> copied = 0 :: skip fi;
		if
		:: remembered && advanced == 0 /* The server is a witness. */
		:: !remembered && kept(marked) && kept(one_copy) && count(present & ~copied) + 1 < 3
		:: else -> assert((advanced != 0) >= highest)
		fi
	:: else
	fi
}
