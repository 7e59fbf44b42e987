/* A tenant's offset is announced in one entry, and put in use by a Saved entry. This model shows that
 * every restart of the store finds each offset that was ever used, either in use or still announced.
 * offsets.pml assumes just that.
 *
 * Three members elect leaders, lose entries that were not committed, and restart from old disks.
 * From horizon.pml the model takes that a group's value rises across any restart. */

#define ENTRIES 7 /* Each election, restart, announcement, withdrawal and Saved entry takes one. */
#define OFFSETS 2

#include "judge.pml"

mtype = {
	every_member,     /* A Saved entry waits for enough members, which of three is all, and not for a majority. */
	own_term,         /* Each member must also have saved an entry of the leader's own term. */
	raise_waits,      /* When an announcement is raised, the wait begins again. */
	only_raised,      /* An announcement is never lowered. */
	own_withdrawn,    /* Only the leader that made an announcement withdraws it. */
	waits_anew,       /* Having saved a withdrawn announcement does not count for the next. */
	first_counts,     /* A leader that raises an earlier announcement has not made it. */
	best_log,         /* A restart elects the best log among those that take part. */
	one_old_disk,     /* A disk goes back in time only if every other old disk has taken a leader's log since. */
	not_left_out,     /* A restart that finds only the announcement does not serve the tenant without it. */
	not_used          /* Such a restart does not put the offset in use either. */
};

#define MEMBERS 3
#define NONE    3

/* Every log that there has ever been, as the tenant's record after its last entry. Terms and eras only
 * rise, so Raft's order of logs is the order in which they were made: the higher index is the better log. */
typedef Log {
	byte in_use, announced; /* They are equal unless an announcement waits. */
	bool suspended
};
Log log[ENTRIES + 1];
byte last; /* The leader's log. */
byte first, inherited; /* The first log of the leader's term, and the log with which it was elected. */
bool own; /* The waiting announcement was made in the leader's term. */
byte withdrawn; /* The log that ends in this leader's last withdrawal, or zero. */
byte committed;
byte era;  /* The first log of the latest restart. */

byte disk[MEMBERS]; /* The log that each member has saved. Member 0 is the leader: an election renumbers them. */
byte old = NONE;    /* The member whose disk has gone back in time. That member takes part only in a restart. */

byte m, n, k; /* These last only for one step. */

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

inline append(parent) {
	log[last + 1].in_use = log[parent].in_use;
	log[last + 1].announced = log[parent].announced;
	log[last + 1].suspended = log[parent].suspended;
	last++; disk[0] = last
}

inline elect(winner) {
	inherited = disk[winner]; disk[winner] = disk[0];
	old = (old == winner -> NONE : (old == 0 -> winner : old));
	append(inherited); first = last; own = false; withdrawn = 0
}

inline suspend() {
	if
	:: kept(not_used) -> log[last].suspended = log[last].announced > log[last].in_use && kept(not_left_out)
	:: else -> log[last].in_use = log[last].announced
	fi
}

/* Members m and n are a majority. An election that loses the Restart entry is another restart. */
inline election() {
	if
	:: m != n && m != old && n != old && disk[m] >= disk[n] && disk[m] >= era -> elect(m)
	:: else
	fi
}

/* First a disk may go back to any log at all. Doing so earlier would only keep its member out for longer. */
inline restart() {
	if
	:: skip
	:: old == NONE || old == n || !kept(one_old_disk) -> old = n; choose(disk[n], 0, last)
	fi;
	m = (disk[m] >= disk[n] && kept(best_log) -> (m) : n);
	elect(m);
	era = last; suspend()
}

#define waiting (log[last].announced > log[last].in_use)
#define needed  (kept(raise_waits) -> (log[last].announced) : log[last].in_use + 1)
#define follows(member) (member != old && (disk[member] >= first || !kept(own_term) && disk[member] == inherited))
#define saved(member)   (follows(member) && disk[member] >= withdrawn && log[disk[member]].announced >= needed)

inline entry() {
	if
	:: log[last].announced < OFFSETS ->
		own = own || !waiting || !kept(first_counts);
		append(last); choose(log[last].announced, log[last - 1].announced + 1, OFFSETS)
	:: log[last].announced > log[last].in_use + 1 && !kept(only_raised) -> append(last); log[last].announced--
	:: waiting && (own || !kept(own_withdrawn)) ->
		append(last); log[last].announced = log[last].in_use; log[last].suspended = false;
		own = false; withdrawn = last * kept(waits_anew)
	:: waiting && saved(1) + saved(2) >= 1 + kept(every_member) ->
		append(last); log[last].in_use = log[last].announced; log[last].suspended = false; own = false
	:: choose(m, 0, 2); choose(n, 0, 2); election()
	:: choose(m, 0, 2); choose(n, 1, 2); n = (m + n) % MEMBERS; restart()
	fi
}

/* A follower saves the leader's log. Within an era it may get only the entries of earlier terms at first. */
inline replicate() {
	choose(m, 1, 2);
	if
	:: disk[m] = last; old = (old == m -> NONE : old)
	:: m != old && disk[m] >= era && disk[m] < first && inherited >= era && log[disk[m]].announced < log[inherited].announced ->
		disk[m] = inherited
	fi
}

/* The primary serves from each log k that is committed. The group's value is k, and an offset outweighs any such value.
 * Requests come one after another, so a value that is above the highest is no duplicate either. */
inline serve() {
	k = max(disk[1] * (old != 1), disk[2] * (old != 2));
	if
	:: k >= first && k > committed ->
		committed = k;
		if
		:: !log[k].suspended -> receive(log[k].in_use * ENTRIES + k, highest); received = 0
		:: else
		fi
	:: else
	fi
}

/* The two followers are alike, so the search needs only one order of them. */
inline sort_followers() {
	if
	:: disk[1] < disk[2] -> k = disk[1]; disk[1] = disk[2]; disk[2] = k; old = (old == NONE -> NONE : 3 - old)
	:: else
	fi
}

active proctype world() {
end:	do
	:: atomic {
		if
		:: last < ENTRIES -> entry()
		:: replicate()
		fi;
		serve(); sort_followers();
		m = 0; n = 0; k = 0
	}
	od
}
