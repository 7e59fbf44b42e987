/* The disk of member X saves nothing, and X acknowledges entries from memory. The log has the record that it may. Then come, in either
 * order, an entry that raises a ceiling, and one that withdraws the record or names its savers. All members then stop, X's disk
 * is mended or replaced, one other disk may be old, and any majority restarts the store. Or the record itself names savers, and
 * the change drops them. X's disk may then be only slow, and save the record itself. */

mtype = {
	record_first,   /* X acknowledges from memory only once a majority of disks have saved the record. */
	written_off,    /* A restart that finds the record does not count X's disk, */
	two_savers,     /* unless two savers are present. */
	savers_first,   /* A leader whose log names savers counts X only for what they have all saved. */
	own_record,     /* A slow disk counts toward that majority only once it has saved the record. */
	stop_short,     /* X acknowledges nothing from memory from the withdrawal on. */
	savers_dropped, /* A restart trusts no savers if it finds an entry that drops them, committed or not. */
	proven_half     /* X's new disk counts once X has copied the latest log of half of the members, if none of those is old. */
}

#include "judge.pml"

#define X 0
#define RECORD 1
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define majority(set) (2 * size(set) > members)
#define holding(entry) ((saved[1] >= entry) << 1 | (saved[2] >= entry) << 2 | (saved[3] >= entry) << 3 | (saved[4] >= entry) << 4 | (saved[5] >= entry) << 5)
#define skips(entry) ((majority(holding(RECORD) | slow << X) || !kept(record_first)) && (savers || entry < change || !kept(stop_short)))
#define counts(entry) (skips(entry) && ((drops -> committed >= change : entry < change) || !(savers & ~holding(entry)) || !kept(savers_first)))

byte members;
byte raise, change; /* The places of the two entries in the log. */
byte savers;        /* Those that the change names. With none it is a withdrawal. */
bool drops;         /* The record names the savers instead, and the change drops them. */
bool slow;
byte saved[6];      /* The last entry on each disk. */
byte committed, present, old, m;

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

active proctype store() {
	atomic {
		if :: members = 4 :: members = 6 fi;
		if :: raise = 2; change = 3 :: change = 2; raise = 3 fi;
		if :: savers = (members == 4 -> 6 : 14) :: skip fi; /* One short of a majority. The other members are all alike. */
		if
		:: savers -> drops = true; choose(m, members / 2 + 1, members - 1); savers = (2 << m) - 2; m = 0
		:: savers -> drops = true; slow = true
		:: skip
		fi
	};
	do
	:: atomic { choose(m, 1, members - 1); saved[m] = min(saved[m] + 1, 3); m = 0 }
	:: atomic {
		choose(m, 1, 3);
		present = holding(m) | counts(m) << X;
		committed = (majority(present) -> max(committed, m) : committed);
		present = 0; m = 0
	}
	:: committed >= raise -> receive(1, 0); break
	od;
	do /* The log goes on. */
	:: atomic { choose(m, 1, members - 1); saved[m] = 3; present = holding(3) | counts(3) << X; committed = (majority(present) -> 3 : committed); present = 0; m = 0 }
	:: break
	od;
	atomic { choose(m, 1, members - 1); choose(present, 0, saved[m]); old = (present < saved[m]) << m; saved[m] = present; present = 0; m = 0 };
	atomic {
		choose(present, 1, (1 << members) - 1);
		m = present & holding(change) && committed >= change; /* The restart knows that the change is committed. */
		if
		:: !drops && m && (!savers || size(present & savers) >= 1 + kept(two_savers))
		:: drops && !(kept(savers_dropped) && present & holding(change)) && size(present & savers) >= 2
		:: 2 * size(present & ~(1 << X | (kept(proven_half) -> old : 0))) >= members
		:: present = present & ~((kept(written_off) && present & (holding(RECORD) | (slow && kept(own_record)) << X)) << X)
		fi;
		if
		:: majority(present) -> m = highest; receive((present & holding(raise) -> 2 : 1), m)
		:: else
		fi;
		present = 0; m = 0
	}
}
