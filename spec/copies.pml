/* An advance is confirmed on a majority of four members, while most of three servers run, or after they have outlived the
 * copies and stopped. After a blackout, any of the members' directories are copies, of any age, and one may be empty.
 * Any members start, and any servers, with or without their files.
 *
 * This model shows that the store does not restart without the advance. It assumes that every old disk is seen to be a copy. */

#include "judge.pml"

mtype = {
	one_copy,    /* Until servers vouch for them, only one copy counts toward the majority of a restart. */
	marked,      /* A server without a mark vouches for nothing. */
	most_marks,  /* It takes the marks of most of the servers. */
	none_later,  /* No mark vouches while one lies beyond every log. */
	empty_waits, /* An empty member copies no log while copies are in doubt, since it would then count as an original. */
	lasting      /* A directory counts as a copy until its member is proven, however often that starts. */
};

#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define EMPTY 3
#define shown_old (kept(none_later) && (outlived & files) != 0 && advanced == 0)
#define vouched (count(files) >= (kept(most_marks) -> 2 : 1) && !shown_old || !kept(marked))
#define in_doubt (kept(one_copy) && !vouched && count(present & ~copied) + 1 < 3)

byte advanced, copied, old, present; /* Members. */
byte remember, outlived, files;      /* Servers. The last start with their files. */

init {
	select(advanced : 0 .. 15);
	select(present : 0 .. 15);
	select(outlived : 0 .. 7);
	select(remember : 0 .. 7);
	if
	:: count(advanced) >= 3 && count(present) >= 3 && count(outlived) >= 2 && (remember & ~outlived) == 0 ->
		select(copied : 0 .. 15);
		select(old : 0 .. 15);
		select(files : 0 .. 7);
		highest = 1;
		advanced = advanced & ~(old & copied) & present;
		if :: !kept(lasting) -> copied = 0 :: skip fi;
		if
		:: !has(present | copied, EMPTY) && !(kept(empty_waits) && in_doubt) -> present = present | 1 << EMPTY
		:: skip
		fi;
		if
		:: (remember & files) != 0 && advanced == 0 /* A server is a witness. */
		:: in_doubt
		:: else -> assert((advanced != 0) >= highest)
		fi
	:: else
	fi
}
