/* After a blackout one member has the only log with an advance, on a copy of its directory. The other three have old copies. An
 * operator overrules the first member again and again, at any moment, while members start, stop and hear each other. Its directory
 * may come to pass for an original. The old members act as one, since any that doubts holds the restart up.
 *
 * This model shows that no such command loses the advance, by a restart or by the member's giving up its log. */

#include "judge.pml"

mtype = {
	only_vouches, /* To overrule a member on a copy only vouches for that copy, whether or not it is in doubt. */
	reinstates,   /* An overruling that came before the member was heard ends once it is known to be on a copy. */
	in_reach,     /* The operator's word counts only while the log that was vouched for is in reach. */
	never_hidden  /* No overruling hides a log that can be fetched. */
};

#define in_doubt (!(vouched && (up || !kept(in_reach))))
#define vouches (heard_copy && (kept(only_vouches) || in_doubt))

bool up, copy = true; /* Of the member with the advance. */
bool heard, heard_copy, vouched, overruled; /* What the others hold. */

init {
	highest = 1;
	do
	:: !up -> up = true; if :: copy = false :: skip fi
	:: up -> up = false
	:: heard = false; heard_copy = false; vouched = false; overruled = false /* The others start afresh. */
	:: up -> heard = true; heard_copy = copy; overruled = overruled && !(copy && kept(reinstates))
	:: vouches -> vouched = vouched || up /* The command has one of these two effects. */
	:: !vouches -> overruled = true
	:: !in_doubt -> /* The store restarts from the latest log that counts. */
		assert((up && (!overruled || kept(never_hidden))) >= highest)
	:: up && heard_copy -> /* The others have elected a log of their own, and the member objects, unless that is waived. */
		assert((!overruled) >= highest)
	od
}
