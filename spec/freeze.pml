/* The primary's clock may stop at any time, for any time, and the primary wakes believing
 * in its lease. The client opts out of confirmation, and checks that clock against its own.
 * The client's clock may stop first, between its requests. No client can detect a later stop of the primary that is about as long,
 * so the model then lets the primary stop only for longer, by more than AGE and DRIFT.
 * One request at a time is enough while earlier_anchor is kept: a leased request then depends only on a confirmed one that ended before it. */

#define MEMBERS   1 /* lease.pml and confirm.pml cover majorities. */
#define SHORT     1
#define LONG      2
#define TOLERANCE(length) (length - 1) /* How long after the lease's end, by the anchor, a request may have been sent. */
#define DRIFT(length)     (length - 1) /* How far the primary's clock can run ahead before an anchor is too old. */
#define AGE(length)       (length)     /* How long after the primary's reading a leased reply may arrive. */
#define MOST_LOST 2                    /* How long the client's clock may stop under one anchor. */
#define MARGIN(length)    (TOLERANCE(length) + DRIFT(length))

#include "judge.pml"
#include "store.pml"

mtype = {
	clock_check,       /* The client checks the clock in a leased reply. */
	own_anchor,        /* The check uses an anchor from the same incarnation. */
	confirmed_anchor,  /* Only a confirmed reply sets an anchor. */
	anchor_at_send,    /* An anchor's c0 is the client's clock when the request was sent. */
	earlier_anchor,    /* The check uses an anchor that was set before the leased request was sent. */
	young_anchor,      /* An anchor is not used once it can have drifted by more than DRIFT. */
	lag_from_reply,    /* TOLERANCE is that of the lease in the reply being checked, not of the lease in the anchor's. */
	age_from_reply,    /* So is DRIFT. */
	fresh_reply,       /* A leased reply counts only within AGE of the reading in it. */
	time_left,         /* Beyond TOLERANCE, the clock may be behind by the time left of the lease, and not by its whole length. */
	granted_length,    /* The lease in a reply is that of the latest granted round, not of the latest round begun. */
	latest_round,      /* A granted round replaces the lease, even if the old lease would have ended later. */
	same_reading       /* A reply carries the same clock reading that was checked against the lease. */
};

#define IDLE     0
#define SENT     1
#define ARRIVED  2
#define ANSWERED 3

byte request = IDLE, before;
bool leased;          /* The request opts out of confirmation. */
bool overtaken;       /* A confirmed request still waits at the primary, while a leased one is under way. */
bool fresh, won;      /* fresh: the open round began after the request arrived. won: a majority granted such a round. */

/* c and s are the client's and the primary's clocks, and c0 and s0 are their readings in the anchor.
 * Only differences between clocks are kept, so time is unbounded. A lag past FAR is
 * understated, which can only make the client accept more. */
#define FAR (LONG + MARGIN(LONG) + 2)
bool anchored;
short lag;   /* (c - c0) - (s - s0) as of now. */
short shown; /* The same, with c a leased request's sending and s the reading in its reply. */
byte gained; /* Ticks that the primary's clock has run ahead since s0. */
byte aged;   /* The same, when a leased request was sent. */
bool old;    /* The reply is older than AGE even if it arrives at once. A delay could only make the client accept less. */
byte lost;   /* Ticks that the client's clock has missed since c0. */
byte asleep; /* Ticks for which the primary must still stay stopped. */

/* The lengths of the primary's lease, and of the leases in the latest reply and in the reply that set the anchor. */
byte held, in_reply, in_anchor;
byte left; /* The whole ticks that were left of the lease in a leased reply. */

#define anchoring (request != IDLE && !leased)
#define past_s0 (anchored || overtaken || anchoring && request >= ARRIVED)
#define past_c0 (anchored || overtaken || anchoring)
#define unread (leased && (request == SENT || !kept(same_reading)))

/* One tick of the members' and the client's clocks is n of the primary's. */
inline tick(n) {
	members_tick();
	holder_ticks(n);
	lag = (past_c0 -> min(lag + 1 - past_s0 * n, FAR) : 0);
	shown = (unread -> max(shown - n, 0) : shown)
}

inline drop_anchor() { anchored = false; lag = 0; gained = 0; lost = 0; asleep = 0; in_anchor = 0 }

inline answer() {
	last++; request = ANSWERED; in_reply = (kept(granted_length) -> held : max(held, asked));
	left = (leased -> (kept(time_left) -> lease : held) - 1 : 0);
	old = leased && lost > 0 && lag > AGE(in_reply) /* The other rules must suffice while the client's clock runs. */
}

inline finish() {
	if
	:: !anchored -> drop_anchor()
	:: else
	fi;
	request = IDLE; before = 0; leased = false; overtaken = false; fresh = false; won = false; shown = 0; aged = 0; old = false; in_reply = 0; left = 0
}

#define kept_pace (shown <= left + TOLERANCE((kept(lag_from_reply) -> in_reply : in_anchor)))
#define young (aged <= DRIFT((kept(age_from_reply) -> in_reply : in_anchor)) || !kept(young_anchor))
#define trusted (kept_pace && young && (!old || !kept(fresh_reply)) && (anchored || !kept(own_anchor)) || !kept(clock_check))

active proctype world() {
	do
	:: store()

	:: d_step { asleep = (asleep > 0 -> asleep - 1 : (lost > 0 -> lost + AGE(LONG) + DRIFT(LONG) : 0)); tick(0) }
	:: d_step { asleep == 0 -> tick(1) }
	:: d_step { request == IDLE && anchored && lag <= 0 && asleep == 0 && lost < MOST_LOST -> tick(1); lag--; lost++ }
	:: d_step { asleep == 0 && gained < (kept(young_anchor) -> DRIFT(LONG) : FAR) -> gained = gained + past_s0; tick(2) }

	:: d_step { begin_round(SHORT); fresh = request == ARRIVED || overtaken }
	:: d_step { begin_round(LONG); fresh = request == ARRIVED || overtaken }
	:: d_step {
		round_won -> round = (kept(latest_round) -> round : max(round, lease));
		held = asked; take_lease(); won = won || fresh; fresh = false
	}

	/* A confirmed request. */
	:: d_step { request == IDLE && last < CEILING -> request = SENT; before = highest; drop_anchor() }
	:: d_step { request == SENT && !leased -> request = ARRIVED }
	:: d_step { request == ARRIVED && won -> answer() }
	:: d_step {
		request == ANSWERED && !leased -> receive(last, before);
		anchored = true; in_anchor = in_reply; lag = (kept(anchor_at_send) -> lag : 0); finish()
	}

	/* A leased request. */
	:: d_step {
		request == IDLE && last < CEILING -> request = SENT; before = highest;
		leased = true; shown = max(lag, 0); aged = gained
	}
	:: d_step {
		request == ARRIVED && !kept(earlier_anchor) -> request = SENT; before = highest;
		leased = true; shown = max(lag, 0); aged = gained; overtaken = true
	}
	:: d_step { overtaken && won -> overtaken = false; anchored = true }
	:: d_step { request == SENT && leased && lease > 0 && asleep == 0 -> answer() }
	:: d_step { request == ANSWERED && leased && trusted -> receive(last, before); finish() }
	:: d_step { request == ANSWERED && !kept(confirmed_anchor) -> drop_anchor(); anchored = true; finish() }

	:: d_step { finish() } /* Refused, lost, or not trusted. */
	:: d_step { request == IDLE -> drop_anchor() }
	od
}
