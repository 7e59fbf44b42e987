/* How soon a restart may follow one that it knows nothing of. horizon.pml assumes that the clock has passed the earlier one's floor.
 *
 * A tick is 200 ms, and two values. At tick zero three members of four have restarted the store, by the fastest clock that
 * counts as right. Any of them then start again on disks from before that, and one at a time is restored from
 * a snapshot of its memory. A second restart goes by the slowest such clock, and hears no witness. */

#include "judge.pml"

mtype = {
	long_wait,   /* A restart that lacks a member waits 2 s, unless the next two rules hold. */
	one_disk,    /* It is quick only if all but one of its majority have kept running, */
	steady_links /* and those have heard each other for a second. A restore breaks its member's links. */
};

#define SKEW     5
#define LISTEN   2
#define ABSENT   10
#define STEADY   5
#define ELECTION 1

#define floor_at(ticks) (2 * (ticks) + 1) /* A group has room for one value above its floor. */

byte clock;
byte knows;    /* The members that have the first restart's entry. */
byte started;  /* Those that have started since, and are not proven. */
byte restored; /* Those whose memory has gone back. */
byte age[4];   /* Ticks since each started or was restored. */
byte absent, m, newcomers, oldest, unsteady;

inline forget(who) {
	knows = knows & ~(1 << who); age[who] = 0
}

inline member(who) {
	if
	:: d_step { forget(who); started = started | 1 << who; restored = restored & ~(1 << who) }
	:: d_step { !has(started, who) && (restored & ~(1 << who)) == 0 -> forget(who); restored = 1 << who }
	fi
}

inline restart() {
	newcomers = 0; oldest = 0; unsteady = 0;
	for (m : 0 .. 3) {
		if
		:: m != absent && has(started, m) -> newcomers++; oldest = max(oldest, age[m])
		:: m != absent && has(restored, m) && age[m] < STEADY -> unsteady++
		:: else
		fi
	}
	if
	:: newcomers > 0 && (knows & ~(1 << absent)) == 0 && (
		oldest >= (kept(long_wait) -> ABSENT : LISTEN) ||
		oldest >= LISTEN && (newcomers == 1 || !kept(one_disk)) && (unsteady == 0 || !kept(steady_links))) ->
		assert(floor_at(clock + ELECTION) + 1 > highest)
	:: else
	fi;
	m = 0; newcomers = 0; oldest = 0; unsteady = 0
}

active proctype world() {
	knows = 7; /* Member 3 has missed the first restart, and still runs. */
	receive(floor_at(SKEW) + 1, 0);
end:	do
	:: d_step {
		clock <= ABSENT -> clock++;
		for (m : 0 .. 3) {
			age[m] = min(age[m] + has(started | restored, m), ABSENT)
		}
		m = 0
	}
	:: member(0)
	:: member(1)
	:: member(2)
	:: member(3)
	:: atomic { select(absent : 0 .. 3); restart(); absent = 0 }
	od
}
