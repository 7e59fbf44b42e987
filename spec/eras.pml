/* Under --trust-clocks a bare majority restarts, so two restarts may share only one member, whose disk is old. This model
 * shows that they never open the same era, which would make Raft take two different logs for one. The clock reads
 * anything, so it is left out of an era's number, but for a jump ahead. */

mtype = {
	second,         /* Nobody is elected in an era until a member other than its proposer has seconded it. */
	name_proposer,  /* The era names its proposer. */
	name_seconder,  /* It names its seconder too. */
	above_heard,    /* A member that has started enters Raft only in an era of its own, above those of a majority. */
	tell_opening,   /* A member that follows another into an era learns whether that one knows it to be open. */
	one_old_disk    /* Only one member's disk goes back, however often. */
}

#include "judge.pml"

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef PICKS
#define PICKS 4
#endif

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define majority(set) (2 * size(set) > MEMBERS)

/* An era is its number, its proposer and its seconder. A rule that is dropped leaves the same name for everybody. */
#define era_of(number, proposer) ((number) * 64 + (kept(name_proposer) -> (proposer) + 1 : 1) * 8)
#define unseconded(e) ((e) % 8 == 0 && kept(second))
short era[MEMBERS];
short opened_before; /* One era that has been opened. The search tries each. */

byte in_raft;
byte knows;    /* The members that know their era to be open. They elect no log that lacks its entries. */
byte old;
byte picks;
byte all = (1 << MEMBERS) - 1;

/* These last only for one step. */
byte m, n, set;
short top;
hidden byte i;

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

inline enter(e, known) { era[m] = e; knows = knows & ~(1 << m) | (known) << m }

inline pick() {
	choose(set, 1, all);
	if
	:: has(set, m) && (majority(set) || !kept(above_heard)) ->
		for (i : 0 .. MEMBERS - 1) {
			top = (has(set, i) -> max(top, era[i] / 64) : top)
		}
		if :: top++ :: top = top + 2 fi;
		top = era_of(top, m); enter(top, 0); in_raft = in_raft | 1 << m; picks++
	:: else
	fi
}

/* A majority that is in one era, and knows nothing of its entries, elects a leader that opens it. */
inline open() {
	choose(set, 1, all);
	for (i : 0 .. MEMBERS - 1) {
		set = (era[i] == era[m] -> set : set & ~(1 << i))
	}
	if
	:: majority(set) && !(set & (knows | ~in_raft)) && !unseconded(era[m]) ->
		assert(era[m] != opened_before);
		if :: opened_before == 0 -> opened_before = era[m] :: skip fi;
		knows = knows | set
	:: else
	fi
}

active proctype store() {
end:	do
	:: atomic {
		choose(m, 0, MEMBERS - 1); choose(n, 0, MEMBERS - 1);
		if
		:: n == m && !has(in_raft, m) && picks < PICKS -> pick()
		:: n == m && has(in_raft, m) -> open()
		:: n == m -> in_raft = in_raft & ~(1 << m)
		:: n == m && (!(old & ~(1 << m)) || !kept(one_old_disk)) -> enter(0, 0); in_raft = in_raft & ~(1 << m); old = old | 1 << m
		:: has(in_raft, m) && has(in_raft, n) && era[n] > era[m] ->
			if
			:: unseconded(era[n]) -> top = era[n] + (kept(name_seconder) -> m + 1 : 1); enter(top, 0)
			:: else -> set = has(knows, n) && kept(tell_opening); enter(era[n], set)
			fi
		:: else
		fi;
		m = 0; n = 0; set = 0; top = 0
	}
	od
}
