/* Member 0's key has been revoked, and a thief has it. The thief says whatever it likes, and decides whom others hear.
 * A process starts, and a client judges a reply. Whichever believes the thief gives a timestamp twice. */

#include "judge.pml"

mtype = {
	saved,      /* A majority without the revoked member has saved the revocation. */
	vacant_seat,/* That majority counts a vacant seat, so one disk may have forgotten it. */
	undisputed, /* None of a credible group lists another as revoked. */
	majority,   /* The group is a majority of the members. */
	two_words,  /* It is so by the word of two of the group. */
	two_vouch,  /* Two members vouch for a client's ticket. */
	two_clear,  /* Two members clear the server that answers on a stream. */
	current,    /* A member vouches only if the leader has confirmed its list. */
	same_list,  /* And only if the ticket's list is its own. */
	other_name  /* An error or a change counts only if another member, which is current, does not list its sender. */
};

#define THIEF 0
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))

byte size;   /* Of the store. */
byte knows;  /* The members that list the thief. */
byte heard;  /* The group that the process weighs, or the members that answer the client. */
byte i, agreeing;

inline choose(set, from) {
	for (i : from .. size - 1) {
		if
		:: set = set | 1 << i
		:: skip
		fi
	}
}

init {
	receive(1, 0);
	select(size : 2 .. 6);
	choose(knows, 1);
	if
	:: kept(saved) && 2 * count(knows) <= size + size % 2 * kept(vacant_seat) -> goto done
	:: else
	fi;
	if
	:: select(i : 1 .. size - 1); knows = knows & ~(1 << i)
	:: skip
	fi;
	choose(heard, 0);
	if
	:: /* The process. The thief's own word is always that the group is a majority, and that nobody is revoked. */
		agreeing = has(heard, THIEF) + ((2 * count(heard) > size || !kept(majority)) -> count(heard & ~1) : 0);
		if
		:: has(heard, THIEF) && agreeing >= (kept(two_words) -> 2 : 1) && ((heard & knows) == 0 || !kept(undisputed)) -> receive(1, 1)
		:: else
		fi
	:: /* The client. A ticket whose keys the thief knows does not list the thief, and a current member does. */
		agreeing = has(heard, THIEF) + (kept(current) -> 0 : count(heard & ~knows & ~1)) + (kept(same_list) -> 0 : count(heard & knows));
		if
		:: agreeing >= (kept(two_vouch) -> 2 : 1) -> receive(1, 1)
		:: else
		fi
	:: /* The client, on a stream to a server whose revoked key the thief has too. A current member lists that key. */
		agreeing = has(heard, THIEF) + (kept(current) -> 0 : count(heard & ~knows & ~1));
		if
		:: agreeing >= (kept(two_clear) -> 2 : 1) -> receive(1, 1)
		:: else
		fi
	:: /* A client or a command, to which the thief has said that a tenant is unknown, or that an advance is made. */
		agreeing = (kept(other_name) -> 0 : has(heard, THIEF)) + (kept(current) -> 0 : count(heard & ~knows & ~1));
		if
		:: agreeing > 0 -> receive(1, 1)
		:: else
		fi
	fi;
done:
	skip
}
