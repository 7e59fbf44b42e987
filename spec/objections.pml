/* Most members go back to old disks, whose saved commit index may lag their last entry. The true history may hold an advance. Its
 * witness is in reach: a server with a mark, or a member with the true disk. The witness, the others or both start again at any time,
 * and forget every objection. The old disks may have restarted once unseen, and so have a later term than the witness.
 *
 * This model shows that the store never serves without the advance, and needs no operator if it has it. A tick is the time in which
 * a message is answered. It leaves out lost ceilings (see marks.pml). */

#include "judge.pml"

mtype = {
	by_history,  /* A restart compares histories, since a later term makes up for nothing. */
	whole_log,   /* It looks for the command in every saved entry, and not only up to the commit index. */
	unaided,     /* It waits for no operator if it has the command, whatever other entries it lacks. */
	asks_first,  /* A waiting member asks at once for a log of a later era, and compares it with its own. */
	repeats,     /* It repeats its objection for as long as that log is in reach. */
	listens      /* Members that start listen for long enough for both, before they restart. */
};

#define ENTRIES 3

byte advanced_at;     /* The revision of the advance, or zero. */
byte saved, commit;   /* Of the old disks. */
bool later_term, of_member;

bool compared, told;  /* The witness's memory. */
bool objected;        /* The others'. */
byte listened;
bool cluster_restarts;

#define known   (kept(whole_log) -> saved : commit)
#define lacking (known < (kept(unaided) -> advanced_at : ENTRIES) && (!later_term || kept(by_history)))

inline start_witness() { compared = false; told = false }
inline start_others() { objected = false; listened = 0 }

init {
	atomic {
		select(advanced_at : 0 .. ENTRIES);
		select(saved : 0 .. ENTRIES);
		select(commit : 0 .. saved);
		if
		:: skip
		:: later_term = true; commit = saved
		:: later_term = true; commit = saved; of_member = true /* Under an earlier term, that member's log would simply win. */
		fi;
		highest = advanced_at > 0
	}
end:
	do
	:: d_step { /* A tick. A server needs no log to show its mark. */
		if
		:: !of_member -> objected = lacking
		:: of_member && compared && (!told || kept(repeats)) -> objected = lacking; told = true
		:: else
		fi;
		compared = compared || kept(asks_first);
		listened = min(listened + 1, 2);
		cluster_restarts = !objected || saved < advanced_at;
		assert(cluster_restarts)
	}
	:: d_step { !objected && (listened == 2 || !kept(listens)) -> assert((advanced_at <= saved) >= highest) }
	:: d_step { start_others() }
	:: d_step { listened == 2 -> start_witness() } /* Any sooner, and it would be down while the others listen. */
	:: d_step { start_others(); start_witness() }
	od
}
