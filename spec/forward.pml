/* As in freeze.pml the primary's clock may stop at any time, for any time, but now requests pass through a forwarder.
 * The forwarder reads no clock, so to stop it is only to delay its messages, which may take any time.
 * It has two callers. The client checks the primary's clock end to end, and may also ask the primary directly, for an anchor.
 * The plain caller checks nothing. freeze.pml covers drift, a client whose clock stops, and an anchor that overtakes a request. */

#define MEMBERS 1
#define SHORT   1
#define LONG    2
#define TOLERANCE(length) (length - 1)
#define MARGIN(length)    TOLERANCE(length)

#include "judge.pml"
#include "store.pml"

mtype = {
	forwarded_check,   /* The client checks the clock in the reply to a leased request, though a forwarder sent that reply. */
	primarys_clock,    /* The forwarder passes on the primary's clock, and not its own. */
	primarys_lease,    /* It passes on the tolerance and the time left of the primary's lease, and not of its own. */
	primarys_anchor,   /* The check uses an anchor from the incarnation that issued. */
	same_kind,         /* A caller that needs confirmation shares no leased request. */
	end_to_end_flag,   /* A leased request without that flag, such as one to a standby, is forwarded confirmed. */
	confirmed_anchor,  /* Only the reply to a confirmed request sets an anchor. */
	ask_after_call     /* A caller does not join a request that the forwarder has already sent. */
};

/* Where a request is. */
#define IDLE     0
#define SENT     1
#define CARRIED  2 /* The forwarder has sent a request for it. */
#define ARRIVED  3 /* At the primary, where it waits to be confirmed. */
#define ANSWERED 4

/* The kinds of the client's request. The first two set an anchor. */
#define DIRECT    1
#define CONFIRMED 2
#define LEASED    3 /* And flagged as end to end. */
#define STANDBY   4 /* Leased only in case the standby is promoted. A forwarded reply to it is not checked. */

byte request = IDLE, kind, before, value;
bool plain;        /* The plain caller waits for the forwarder's request. */
byte plain_before;

byte hop = IDLE;   /* The request that goes to the primary: the forwarder's, or the client's direct one. */
bool hop_leased;
bool fresh, won;   /* fresh: the open round began after that request arrived. won: a majority granted such a round. */

/* c, s, c0 and s0 are as in freeze.pml. */
#define FAR (LONG + MARGIN(LONG) + 2)
bool anchored;
short lag;    /* (c - c0) - (s - s0) as of now. */
short shown;  /* The same, with c a leased request's sending and s the reading in its reply. */
byte held;    /* The length of the primary's lease. */
byte allowed; /* The tolerance plus the time left, in the latest reply. */

#define anchoring (kind == DIRECT || kind == CONFIRMED)
#define past_c0 (anchored || anchoring)
#define past_s0 (anchored || anchoring && request >= ARRIVED)
#define aboard (request == CARRIED || request == ARRIVED)

/* One tick of the members' and the client's clocks is n of the primary's. */
inline tick(n) {
	members_tick();
	holder_ticks(n);
	lag = (past_c0 -> min(lag + 1 - past_s0 * n, FAR) : 0);
	shown = (request < ANSWERED -> max(shown - n, 0) : shown)
}

inline drop_anchor() { anchored = false; lag = 0 }

inline send(k) { request = SENT; kind = k; before = highest }

inline finish() {
	lag = (anchored -> lag : 0);
	request = IDLE; kind = 0; before = 0; value = 0; shown = 0; allowed = 0
}

/* A request leaves for the primary, with the client's call or the plain caller's or both. */
inline ask(with_client, with_plain, as_leased) {
	hop = SENT; hop_leased = as_leased;
	request = (with_client -> CARRIED : request);
	plain = with_plain; plain_before = (with_plain -> highest : 0)
}

inline end_hop() { hop = IDLE; hop_leased = false; fresh = false; won = false; plain = false; plain_before = 0 }

#define may_lease (kind == LEASED || kind == STANDBY && !kept(end_to_end_flag))
#define trusted ((shown <= allowed || !kept(primarys_clock)) && (anchored || !kept(primarys_anchor)) || !kept(forwarded_check))

active proctype world() {
	do
	:: store()

	:: d_step { tick(0) }
	:: d_step { tick(1) }

	:: d_step { begin_round(SHORT); fresh = hop == ARRIVED }
	:: d_step { begin_round(LONG); fresh = hop == ARRIVED }
	:: d_step { round_won -> held = asked; take_lease(); won = won || fresh; fresh = false }

	/* The client. */
	:: d_step { request == IDLE && hop == IDLE -> send(DIRECT); drop_anchor(); ask(true, false, false) }
	:: d_step { request == IDLE -> send(CONFIRMED); drop_anchor() }
	:: d_step { request == IDLE -> send(LEASED); shown = lag }
	:: d_step { request == IDLE -> send(STANDBY) }
	:: d_step { request == ANSWERED && (kind != LEASED || trusted) -> receive(value, before); anchored = past_c0; finish() }
	:: d_step { request == ANSWERED && kind == LEASED && !kept(confirmed_anchor) -> drop_anchor(); anchored = true; finish() }
	:: d_step { finish() } /* Refused, lost, or not trusted. */
	:: d_step { request == IDLE -> drop_anchor() }

	/* The forwarder. The plain caller calls at the last moment, which is the worst case. */
	:: d_step { hop == IDLE && request == SENT -> ask(true, false, may_lease) }
	:: d_step { hop == IDLE -> ask(false, true, false) }
	:: d_step { hop == IDLE && request == SENT && (!may_lease || !kept(same_kind)) -> ask(true, true, may_lease) }
	:: d_step { hop != IDLE && !hop_leased && !plain && !kept(ask_after_call) -> plain = true; plain_before = highest }
	:: d_step { hop != IDLE && !aboard -> end_hop() }

	/* The primary. */
	:: d_step { hop == SENT && !hop_leased -> hop = ARRIVED; request = (aboard -> ARRIVED : request) }
	:: d_step {
		(hop == SENT && hop_leased && lease > 0 || hop == ARRIVED && won) && last + aboard + plain <= CEILING ->
		if
		:: aboard ->
			last++; value = last; request = ANSWERED;
			allowed = (kind != LEASED -> 0 : (kept(primarys_lease) -> TOLERANCE(held) + lease - 1 : TOLERANCE(LONG) + LONG - 1))
		:: else
		fi;
		if
		:: plain -> last++; receive(last, plain_before)
		:: else
		fi;
		end_hop()
	}
	od
}
