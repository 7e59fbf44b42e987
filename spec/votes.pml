/* Members vote from memory. Member 0 leads one term and raises a ceiling, while member 1 campaigns for the next. The other four start
 * again and again, and each time forget their terms and votes. Calls and votes may be late by any time. */

#include "judge.pml"

mtype = {
	joins,           /* A member that starts takes no part until it has joined, whatever its disk holds. */
	committed_nonce, /* It has joined only once the others have committed its nonce. */
	nonce_counts     /* The nonce is an entry, so nobody who has it votes for a log that lacks it. */
}

#define LEADER 0
#define CANDIDATE 1
#define ENTRIES 4
#define majority(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5) >= 4)
#define committed(entry) ((acked[0] >= entry) + (acked[1] >= entry) + (acked[2] >= entry) + (acked[3] >= entry) + (acked[4] >= entry) + (acked[5] >= entry) >= 4)

byte last[6], acked[6]; /* Where each log ends, and where the leader believes that it does. */
byte nonce[6];          /* The entry for which a member waits, or zero if it is proven. */
byte raise;             /* Its place in the log, or zero. */
byte moved_on, votes;   /* Who remembers the second term, and who has ever voted in it. */
bool served[2];

inline append() { last[LEADER]++; acked[LEADER] = last[LEADER] }

#define leads (!has(moved_on, LEADER))
#define is_behind(m) (kept(nonce_counts) -> last[CANDIDATE] < last[m] : raise && last[CANDIDATE] < raise && last[m] >= raise)

inline member(m) {
	if
	:: d_step { !nonce[m] && !has(moved_on, m) && last[m] < last[LEADER] -> last[m] = last[LEADER]; acked[m] = last[m] }
	:: d_step { !nonce[m] && (votes || m == CANDIDATE) && !is_behind(m) -> moved_on = moved_on | 1 << m; votes = votes | 1 << m }
	:: d_step { m > CANDIDATE && leads && last[LEADER] < ENTRIES -> append(); nonce[m] = last[LEADER] * kept(joins); moved_on = moved_on & ~(1 << m) }
	:: d_step { nonce[m] && (committed(nonce[m]) || !kept(committed_nonce)) -> last[m] = max(last[m], nonce[m]); nonce[m] = 0 }
	fi
}

active proctype store() {
end:	do
	:: member(0)
	:: member(1)
	:: member(2)
	:: member(3)
	:: member(4)
	:: member(5)
	:: d_step { leads && !raise && last[LEADER] < ENTRIES -> append(); raise = last[LEADER] }
	:: d_step { raise && committed(raise) && !served[LEADER] && highest < 2 -> served[LEADER] = true; receive(1, 0) }
	:: d_step {
		majority(votes) && !served[CANDIDATE] -> served[CANDIDATE] = true;
		if :: raise && last[CANDIDATE] >= raise -> receive(2, 0) :: else -> receive(1, 0) fi
	}
	od
}
