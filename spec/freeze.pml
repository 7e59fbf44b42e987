/* The primary's clock may stop at any time, for any time, and the primary wakes believing
 * in its lease. The client opts out of confirmation, and checks that clock against its own. */

#define MEMBERS   1 /* lease.pml and confirm.pml cover majorities. */
#define LEASE     2
#define TOLERANCE 1 /* How far the client lets the primary's clock fall behind its own. */
#define DRIFT     1 /* How far the primary's clock can run ahead before an anchor expires. */
#define MARGIN    (TOLERANCE + DRIFT)

#include "judge.pml"
#include "store.pml"

mtype = {
	clock_check,       /* The client checks the clock in a leased reply. */
	own_anchor,        /* The check uses an anchor from the same incarnation. */
	confirmed_anchor,  /* Only a confirmed reply sets an anchor. */
	anchor_at_send,    /* An anchor's c0 is the client's clock when the request was sent. */
	young_anchor,      /* An anchor is dropped before it can have drifted by more than DRIFT. */
	same_reading       /* A reply carries the same clock reading that was checked against the lease. */
};

#define IDLE     0
#define SENT     1
#define ARRIVED  2
#define ANSWERED 3

byte request = IDLE, before;
bool leased;          /* The request opts out of confirmation. */
bool fresh, won;      /* fresh: the open round began after the request arrived. won: a majority granted such a round. */

/* c and s are the client's and the primary's clocks, and c0 and s0 are their readings in the anchor.
 * Only differences between clocks are kept, so time is unbounded. A lag past FAR is
 * understated, which can only make the client accept more. */
#define FAR (LEASE + MARGIN + 2)
bool anchored;
short lag;   /* (c - c0) - (s - s0) as of now. */
short shown; /* The same, with c a leased request's sending and s the reading in its reply. */
byte gained; /* Ticks that the primary's clock has run ahead since s0. */

#define anchoring (request != IDLE && !leased)
#define past_s0 (anchored || anchoring && request >= ARRIVED)
#define past_c0 (anchored || anchoring)
#define unread (leased && (request == SENT || !kept(same_reading)))

/* One tick of the members' and the client's clocks is n of the primary's. */
inline tick(n) {
	members_tick();
	holder_ticks(n);
	lag = (past_c0 -> min(lag + 1 - past_s0 * n, FAR) : 0);
	shown = (unread -> max(shown - n, 0) : shown)
}

inline drop_anchor() { anchored = false; lag = 0; gained = 0 }

inline finish() {
	if
	:: !anchored -> drop_anchor()
	:: else
	fi;
	request = IDLE; before = 0; leased = false; fresh = false; won = false; shown = 0
}

#define trusted (shown <= TOLERANCE && (anchored || !kept(own_anchor)) || !kept(clock_check))

active proctype world() {
	do
	:: store()

	:: d_step { tick(0) }
	:: d_step { tick(1) }
	:: d_step { gained < (kept(young_anchor) -> DRIFT : FAR) -> gained = gained + past_s0; tick(2) }

	:: d_step { begin_round(); fresh = request == ARRIVED }
	:: d_step { round_won -> take_lease(); won = won || fresh; fresh = false }

	/* A confirmed request. */
	:: d_step { request == IDLE && last < CEILING -> request = SENT; before = highest; drop_anchor() }
	:: d_step { request == SENT && !leased -> request = ARRIVED }
	:: d_step { request == ARRIVED && won -> last++; request = ANSWERED }
	:: d_step {
		request == ANSWERED && !leased -> receive(last, before);
		anchored = true; lag = (kept(anchor_at_send) -> lag : 0); finish()
	}

	/* A leased request. */
	:: d_step { request == IDLE && last < CEILING -> request = SENT; before = highest; leased = true; shown = max(lag, 0) }
	:: d_step { request == SENT && leased && lease > 0 -> last++; request = ANSWERED }
	:: d_step { request == ANSWERED && leased && trusted -> receive(last, before); finish() }
	:: d_step { request == ANSWERED && !kept(confirmed_anchor) -> drop_anchor(); anchored = true; finish() }

	:: d_step { finish() } /* Refused, lost, or not trusted. */
	:: d_step { request == IDLE -> drop_anchor() }
	od
}
