/* The whole store goes back to an earlier log, any number of times, and writes other entries at the same revisions. Its clocks
 * are of no help. One server remembers a mark, and restarts. Another remembers nothing. A thief has a server's key.
 *
 * This model shows that the first server's values never go back, and that the second serves nobody under a store that has heard
 * the first object. It also shows that a store halts only for an entry that it has lost, and has not waived, and that
 * its maximum, and its word that a tenant is unknown, are true if the first server answers it.
 * It assumes that a store which goes back costs every server its registration (see clones.pml), and that a mark's limit covers
 * what its server issues until the next mark. */

#include "judge.pml"

mtype = {
	checked,   /* The store registers no server whose mark it lacks. */
	digest,    /* A mark names its entry by a digest of the log, as well as by its revision. */
	exchanged, /* A server gets a new mark only from a store that has its old one. */
	filed,     /* A server that restarts has its mark again. */
	halts,     /* A store that is shown a mark which it lacks serves nobody. */
	signed,    /* The thief cannot make a mark up. */
	lifted,    /* The restart that waives a loss lifts the floors to the mark's limit. */
	commands,  /* Without an operator, it waives no loss of a command. An operator waives no advance. */
	fetched,   /* A member gives a maximum only if it has the entry of a mark that it has fetched since the request. */
	denied,    /* Likewise before it calls a tenant unknown. */
	waived     /* It also records the waiver, so that the same mark halts nothing again. */
};

#define ENTRIES 3
#define WRITES  5

/* The store. Each entry has a name of its own, and raises the ceiling by one. It may also advance the tenant. */
byte length, written;
byte name[ENTRIES + 1], ceiling[ENTRIES + 1], offset[ENTRIES + 1];
byte forgiven; /* The names of the marks that are waived. */
bool halted;

/* The first server. */
byte mark_at, mark_name, mark_limit, mark_offset;
bool registered;
byte last;

/* The judge. */
bool objected; /* The store has been shown a mark that it lacks. */
bool accepted; /* The store has waived the loss of the server's mark. */
bool cluster_serves = true;

#define lost   (mark_at > length || name[mark_at] != mark_name)
#define admits (mark_at <= length && (name[mark_at] == mark_name || !kept(digest)) || has(forgiven, mark_name))

init {
end:
	do
	:: atomic {
		!halted && length < ENTRIES && written < WRITES -> written++; length++; name[length] = written;
		ceiling[length] = ceiling[length - 1] + 1;
		if :: offset[length] = offset[length - 1] :: offset[length] = 8 fi
	}
	:: d_step { /* The store goes back. It may forget that it had halted, and what was waived. */
		length > 0 -> name[length] = 0; ceiling[length] = 0; offset[length] = 0; length--;
		registered = false; halted = false; objected = false; forgiven = 0; accepted = false
	}

	:: d_step { !halted && !registered && (admits || !kept(checked)) -> registered = true; last = ceiling[length] }
	:: d_step { !halted && (admits || !kept(exchanged)) -> mark_at = length; mark_name = name[length]; mark_limit = ceiling[length]; mark_offset = offset[length]; accepted = false }
	:: d_step { !halted && registered && last < min(ceiling[length], mark_limit) -> last++; receive((last + mark_offset), highest) }
	:: d_step { registered = false; if :: !kept(filed) -> mark_at = 0; mark_name = 0; mark_limit = 0; mark_offset = 0 :: else fi }

	:: d_step { /* The server shows its mark. */
		!admits -> halted = kept(halts); objected = true;
		cluster_serves = lost && !accepted;
		assert(cluster_serves)
	}
	:: d_step { !kept(signed) -> cluster_serves = lost; assert(cluster_serves) } /* The thief shows one. */
	:: d_step { objected && !halted -> assert(ceiling[length] >= highest) }      /* The other server starts above the ceiling. */
	:: d_step { /* A member that the first server answers gives a maximum. */
		!halted && (admits || !kept(fetched)) -> assert(ceiling[length] + offset[length] >= highest)
	}
	:: d_step { /* Or it calls a tenant unknown, which the entry that advances may as well have created. */
		!halted && (admits || !kept(denied)) && offset[length] == 0 -> assert(highest < 8)
	}

	:: d_step { /* The store restarts, and waives the loss. */
		halted && length < ENTRIES && written < WRITES && (offset[length] >= mark_offset || !kept(commands)) ->
		written++; length++; name[length] = written; offset[length] = offset[length - 1];
		ceiling[length] = (kept(lifted) -> max(ceiling[length - 1], mark_limit) : ceiling[length - 1]);
		forgiven = (kept(waived) -> forgiven | 1 << mark_name : 0);
		halted = false; objected = false; accepted = true; registered = false
	}
	od
}
