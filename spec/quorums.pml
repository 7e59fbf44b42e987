/* Any two quorums share two members, also one change of members apart, so one disk at a time may be old.
 *
 * A quorum is a majority of the seats, and an odd number of members leaves one seat vacant: 3 of 3 or 4, and 4 of 5.
 * The same quorum commits, confirms, elects and restarts. Wall clocks read anything. Members are added and removed.
 *
 * Leaders are elected within an era as well as in a restart, and several may believe that they lead. An acknowledgement
 * may be counted after the disk that gave it has gone back. The votes of one election are cast in one step. An empty disk
 * is an old one, which here may even vote. */

mtype = {
	vacant_seat,       /* An odd store counts as the next even one with a dead member. */
	one_change,        /* An entry adds or removes one member, and swaps none. */
	proven_half,       /* A further disk is empty. It copies the latest log of half of the seats only if that half is proven. */
	era_above_seen,    /* A new era is above every era that the disks at hand have entered. */
	latest_log,        /* Nobody votes for a log that is earlier than its own. */
	one_old_disk       /* No disk goes back while another old one has yet to take a committed log. */
}

#include "judge.pml"

#define ADDRESSES 5
#ifndef ENTRIES
#define ENTRIES 2 /* One more election or restart follows. */
#endif
#define TERMS 8 /* In an era. */

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define each(test) (test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3 | test(4) << 4)
#define seats(all) (size(all) + (kept(vacant_seat) -> size(all) % 2 : 0))
#define majority(set, all) (2 * size((set) & (all)) > seats(all))

/* Every log that there has ever been, by its last entry. Each entry is both a command and a raised ceiling. */
typedef Log {
	byte term;
	unsigned entries : 5;  /* Those that it holds. */
	unsigned members : 5;
	unsigned known : 5;    /* The members as of the last entry that was known to be committed when this one was made. */
	unsigned acked : 5;    /* The members that have told its leader that they have saved it. */
	unsigned ceiling : 4;
	unsigned above : 4     /* The highest timestamp that had been received when it was made. */
};
Log log[ENTRIES + 1];
byte last, commits, confirmed_before;
byte idle; /* The entries that are neither. */

byte disk[ADDRESSES], term[ADDRESSES];
byte sure;    /* The addresses that know that their last entry is committed. */
byte leading;
byte old;     /* Those whose disks have gone back. They are not proven until they have taken a committed log. */

#define applied(m) (has(sure, m) -> log[disk[m]].members : log[disk[m]].known)
#define settled (applied(m) == log[disk[m]].members)
#define rank(m) (log[disk[m]].term * 8 + size(log[disk[m]].entries))

/* These last only for one step. */
byte m, n, k, set, clock, started, twins;
hidden byte i, top, was_disk, was_term, was_sure, was_old;

#define taken_in_order(v) (!has(twins, v) || v - 1 == m)

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

inline append(its_members, floor) {
	last++;
	log[last].term = term[m]; log[last].entries = log[disk[m]].entries | 1 << last;
	log[last].members = its_members; log[last].known = applied(m); log[last].acked = 1 << m;
	log[last].ceiling = max(log[disk[m]].ceiling + 1, floor); log[last].above = highest;
	disk[m] = last; sure = sure & ~(1 << m)
}

/* The members in set make m their leader. */
inline elect(its_term, floor) {
	for (i : 0 .. ADDRESSES - 1) {
		term[i] = (has(set, i) -> its_term : term[i])
	}
	leading = leading & ~set | 1 << m;
	if
	:: !settled -> append(log[disk[m]].members, 0); log[last].ceiling--; idle = idle | 1 << last
	:: else -> append(log[disk[m]].members, floor)
	fi
}

inline highest_term() {
	top = 0;
	for (i : 0 .. ADDRESSES - 1) {
		top = (has(set, i) -> max(top, term[i]) : top)
	}
}

#define accepts(v) ((rank(v) <= rank(m) || !kept(latest_log)) && has(applied(m) | log[disk[m]].members, v))
#define in_era(v) (term[v] / TERMS <= log[disk[m]].term / TERMS) /* Until a log has an entry of an era, its elections are restarts. */
#define restarters each(accepts)
#define electors (each(accepts) & each(in_era) & ~started)
#define wins (has(set, m) && majority(set, applied(m)))

/* With its copy, the empty member completes a majority for m. */
#define may_be_copied (settled && has(set & applied(m), m) && \
	2 * size(set & ~(kept(proven_half) -> old : 0) & applied(m)) >= seats(applied(m)))

/* True time is the number of entries that have been made, so a right clock is above every ceiling. */
#define right_time (last + 1)

/* Member n starts from a disk that holds any log at all, and perhaps says that it is committed. */
#define may_go_back ((!(old & ~(1 << n)) || !kept(one_old_disk)) && (has(commits, k / 2) || k % 2 == 0))
inline go_back() {
	disk[n] = k / 2; term[n] = log[k / 2].term; sure = sure & ~(1 << n) | (k % 2) << n;
	old = old | 1 << n; started = 1 << n
}

inline remember() { was_disk = disk[n]; was_term = term[n]; was_sure = sure; was_old = old }
inline put_back() { disk[n] = was_disk; term[n] = was_term; sure = was_sure; old = was_old }

#define NO_RESTART 255
inline try_election() {
	if
	:: n < ADDRESSES -> remember(); go_back()
	:: else -> n = 0; remember()
	fi;
	highest_term();
	if
	:: clock == NO_RESTART && !(set & ~electors) && wins -> elect(top + 1, 0)
	:: clock != NO_RESTART && !(set & ~restarters) && wins ->
		top = (kept(era_above_seen) -> max(clock, top / TERMS + 1) : clock); elect(top * TERMS, clock)
	:: else -> put_back()
	fi;
	n = 0
}

/* A disk that goes back matters only to an election that it takes part in, so it goes back just before, and only then. */
inline election() {
	if
	:: n = ADDRESSES
	:: choose(n, 0, ADDRESSES - 1); choose(k, 0, 2 * last + 1)
	fi;
	choose(set, 3, 31);
	if
	:: has(set, m) && !(set & twins & ~(set << 1)) && (n == ADDRESSES || has(set, n) && taken_in_order(n) && may_go_back) ->
		if
		:: clock = NO_RESTART
		:: clock = right_time
		:: clock = 0
		:: clock = right_time + 3
		fi;
		d_step { try_election() }
	:: else
	fi
}

/* A leader that could be elected could also commit its log, and issue from just above its ceiling. */
inline judge_leader() {
	assert(!(confirmed_before & ~log[disk[m]].entries));
	assert(log[disk[m]].ceiling + 1 > highest)
}

inline judge_elections() {
	for (m : 0 .. ADDRESSES - 1) {
		set = electors;
		if
		:: wins -> judge_leader()
		:: else
		fi;
		set = restarters;
		if
		:: wins || may_be_copied -> judge_leader()
		:: else
		fi
	}
}

/* This tries every election that could come next, with each old disk in turn, and puts the disks back as they were. */
inline judge() {
	judge_elections();
	for (n : 0 .. ADDRESSES - 1) {
		remember();
		for (k : 0 .. 2 * last + 1) {
			if
			:: may_go_back -> go_back(); judge_elections()
			:: else
			fi
		}
		put_back()
	}
}

#define follows(v) (term[v] == term[m])

inline replicate() {
	choose(n, 0, ADDRESSES - 1);
	if
	:: n != m && taken_in_order(n) && has(log[disk[m]].members | applied(m), n) && term[n] <= term[m] ->
		disk[n] = disk[m]; term[n] = term[m]; sure = sure & ~(1 << n) | has(sure, m) << n;
		log[disk[m]].acked = log[disk[m]].acked | 1 << n;
		leading = leading & ~(1 << n); old = old & ~(has(sure, m) << n)
	:: else
	fi
}

#define head log[disk[m]]

inline commit() {
	if
	:: !has(idle, disk[m]) -> receive(head.ceiling, head.above)
	:: else
	fi;
	sure = sure | 1 << m; commits = commits | head.entries; old = old & ~(1 << m)
}

/* The leader confirms as soon as it may, since doing so later allows nothing more. */
inline confirm() {
	if
	:: has(sure, m) -> confirmed_before = confirmed_before | head.entries & ~idle
	:: else
	fi
}

/* A newcomer has caught up before it is added. A leader does not remove itself. */
inline change() {
	choose(n, 0, ADDRESSES - 1);
	if
	:: n != m && taken_in_order(n) && size(head.members ^ 1 << n) >= 2 && majority(each(follows), applied(m)) ->
		if
		:: !has(head.members, n) ->
			disk[n] = disk[m]; term[n] = term[m]; sure = sure | 1 << n; leading = leading & ~(1 << n)
		:: else
		fi;
		set = head.members ^ 1 << n;
		if
		:: !kept(one_change) && !has(head.members, n) -> choose(k, 0, ADDRESSES - 1); set = set & ~(1 << k) | 1 << m
		:: else
		fi;
		append(set, 0)
	:: else
	fi
}

/* Neighbours in the same state can stand for each other, so a step takes the lower one first. */
#define like(x) ~((x) ^ (x) << 1)
#define same(v) (v > 0 && disk[v] == disk[max(v - 1, 0)] && term[v] == term[max(v - 1, 0)])
inline find_twins() {
	twins = each(same) & like(sure) & like(old) & like(leading);
	for (i : 0 .. last) {
		twins = twins & like(log[i].members) & like(log[i].known) & like(log[i].acked)
	}
}

/* Acknowledgements are of no more use once their leader has gone on, or has confirmed the entry. */
#define awaits(v) (has(leading, v) && disk[v] == i)
inline forget_acks() {
	for (i : 0 .. last) {
		log[i].acked = (each(awaits) && !has(confirmed_before, i) -> log[i].acked : 0)
	}
}

inline clear() { twins = 0; m = 0; n = 0; k = 0; set = 0; clock = 0; started = 0 }

active proctype store() {
	atomic {
		if :: set = 7 :: set = 15 :: set = 31 fi;
		log[0].entries = 1; log[0].members = set; log[0].known = set;
		commits = 1; confirmed_before = 1; sure = 31; leading = 1; set = 0
	};
end:	do
	:: d_step { judge(); clear() }
	:: atomic {
		d_step { find_twins() }; choose(m, 0, ADDRESSES - 1);
		if
		:: has(leading, m) -> replicate(); confirm()
		:: has(leading, m) && !has(sure, m) && majority(head.acked, applied(m)) -> commit(); confirm()
		:: has(leading, m) && has(sure, m) && last < ENTRIES -> set = head.members; append(set, 0)
		:: has(leading, m) && has(sure, m) && last < ENTRIES -> change()
		:: last < ENTRIES && !has(twins, m) -> election()
		:: else
		fi;
		d_step { forget_acks(); clear() }
	}
	od
}
