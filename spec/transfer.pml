/* One tenant moves between two groups, is handed over, deleted and created again,
 * while servers are dismissed and answer from views of any age. Group 0 starts far ahead.
 *
 * About leases, this model assumes only what the other models show: a server gives
 * nothing to a request that was sent after it was Dismissed. */

#define OPERATIONS  3
#define DISMISSALS 2
#define RAISES      1

#include "judge.pml"

mtype = {
	saved_ceiling,        /* An allocator stays at or below a ceiling that is saved. */
	own_epoch,            /* Only the current epoch can raise a ceiling. */
	promote_lifts,        /* A new primary's floor is the old ceiling. */
	carry_lifts,          /* A group that is given a tenant lifts its floor to the source's ceiling. */
	ceiling_at_carry,     /* The carry uses the ceiling as it stands at the carry, not at the seal. */
	floor_is_state,       /* A running allocator takes its floor from whatever view it sees. */
	delete_lifts,         /* A delete lifts the watermark to the group's ceiling, and a new tenant starts above the watermark. */
	heed_seal,            /* A sealed tenant is not served. */
	fence,                /* Nothing is carried before the fence. */
	fence_by_primary,     /* Only the source's primary can confirm. */
	fence_by_revision,    /* A confirmation is for the current seal, and not one that was undone. */
	dismissing_is_no_fence, /* A primary that is only Dismissing may still serve. */
	promoted_since_seal   /* A primary needs no fence only if it was named since the seal. */
};

#define SERVERS 3
#define NONE    3 /* No server, or no group. */

/* The catalog. */
byte dismissing, dismissed; /* Sets of servers. Dismissed ones are in both. */
byte primary[2] = {0, 1};
byte floor[2] = {8, 0};
byte ceiling[2] = {9, 1};
byte epoch[2];
byte owner = 0;
byte watermark; /* Cleared once used, to save states: the next delete lifts it higher anyway. */

#define MOVE     1 /* A merge or a split is the same to one tenant. */
#define HANDOVER 2
#define DELETE   3
byte kind, source, target; /* The transfer under way. A handover's target is a server. */
bool sealed;

/* Any violation involves two answers, so two requests are enough. Each is answered from one view,
 * which is copied while it is current and used at any later time. That stands for
 * every lag, by deltas or by snapshot, with no need to keep the log. */
typedef Request {
	bool viewed;
	byte issuer, group, its_epoch, above, upto; /* Whom the view lets serve, and with which allocator. */
	bool since_seal;                      /* The view is no older than the latest seal. */
};
Request request[2];
byte answers;
/* Sending early only lets more servers answer. So both requests are sent at the very start,
 * or else the second is sent the moment that the first is received. */
byte before, unreachable; /* The highest timestamp, and the Dismissed servers, at that moment. */
byte last, last_group, last_epoch; /* The allocator that gave the first answer. */

byte operations = OPERATIONS, dismissals = DISMISSALS, raises = RAISES;

/* These last only for one step. */
byte i, j, value;
bool confirmed, promoted[2];

/* Only broken rules keep these. */
byte first_floor[2] = {8, 0};
byte ceiling_at_seal;
bool undone;

#define live(s) (s != NONE && !has(dismissing, s))

inline choose(v, most) {
	v = 0;
	do
	:: v < most -> v++
	:: break
	od
}

inline lift(lifted, to) {
	floor[lifted] = max(floor[lifted], to);
	ceiling[lifted] = max(ceiling[lifted], floor[lifted] + 1)
}

inline promote(g, successor) {
	primary[g] = successor; promoted[g] = true; epoch[g]++;
	lift(g, ceiling[g] * kept(promote_lifts));
	first_floor[g] = (kept(floor_is_state) -> (first_floor[g]) : floor[g])
}

/* Any live server may be the successor, or for now none. */
inline fail_over(orphan) {
	if
	:: primary[orphan] == NONE || has(dismissed, primary[orphan]) ->
		choose(j, NONE);
		if
		:: live(j) -> promote(orphan, j)
		:: else -> primary[orphan] = NONE
		fi
	:: else
	fi
}

#define welcome (kind == MOVE && live(primary[target]) || kind == HANDOVER && live(target) || kind == DELETE)
#define fenced (confirmed || primary[source] == NONE || promoted[source] \
	|| !kept(fence) || !kept(dismissing_is_no_fence) && !live(primary[source]))

inline seal() {
	sealed = true;
	request[0].since_seal = request[0].since_seal && undone;
	request[1].since_seal = request[1].since_seal && undone;
	ceiling_at_seal = ceiling[source] * !kept(ceiling_at_carry)
}

inline end_transfer() {
	kind = 0; source = 0; target = 0; sealed = false; confirmed = false; undone = false; ceiling_at_seal = 0
}

inline carry() {
	value = (kept(ceiling_at_carry) -> (ceiling[source]) : ceiling_at_seal);
	if
	:: kind == MOVE -> lift(target, value * kept(carry_lifts)); owner = target
	:: kind == HANDOVER -> promote(source, target)
	:: kind == DELETE -> watermark = value * kept(delete_lifts); owner = NONE
	fi;
	end_transfer()
}

inline submit() {
	operations--;
	if
	:: owner != NONE -> kind = MOVE; source = owner; target = 1 - owner
	:: owner != NONE -> kind = DELETE; source = owner
	:: owner != NONE -> kind = HANDOVER; source = owner; choose(target, SERVERS - 1)
	:: owner == NONE -> choose(owner, 1); lift(owner, watermark); watermark = 0
	fi
}

/* The catalog takes every step that it can in the entry that allows it,
 * and a queued operation may begin in the entry that ends the one before. */
inline advance_transfers() {
	do
	:: sealed && !welcome -> sealed = false; confirmed = false; undone = !kept(fence_by_revision)
	:: sealed && welcome && fenced -> carry()
	:: !sealed && welcome -> seal()
	:: !kind && operations > 0 -> submit()
	:: !sealed && !welcome || sealed && welcome && !fenced -> break
	od;
	promoted[0] = promoted[0] && !kept(promoted_since_seal);
	promoted[1] = promoted[1] && !kept(promoted_since_seal)
}

inline forget_view(q) {
	q.viewed = false; q.issuer = 0; q.group = 0; q.its_epoch = 0; q.above = 0; q.upto = 0; q.since_seal = false
}

/* Server i has confirmed the seal, and never goes back to a view from before it. */
inline pass_seal(p) {
	if
	:: p.issuer == i && !p.since_seal -> forget_view(p)
	:: else
	fi
}

inline answer(a) {
	value = max(a.above, (last_group == a.group && last_epoch == a.its_epoch) * last) + 1;
	if
	:: value <= a.upto ->
		if
		:: skip
		:: value = a.upto + !kept(saved_ceiling) /* The primary's time is ahead. */
		fi;
		last = value; last_group = a.group; last_epoch = a.its_epoch;
		receive(value, before); answers++; forget_view(a);
		if
		:: skip
		:: before = highest; unreachable = dismissed
		fi
	:: else
	fi
}

inline serve(r, n) {
	if
	:: answers <= n && !r.viewed && owner != NONE && primary[owner] != NONE && !(sealed && kept(heed_seal)) ->
		r.viewed = true; r.since_seal = true;
		r.issuer = primary[owner]; r.group = owner; r.its_epoch = epoch[owner]; r.upto = ceiling[owner];
		r.above = (kept(floor_is_state) -> (floor[owner]) : first_floor[owner])
	:: r.viewed && r.upto < ceiling[r.group] && (r.its_epoch == epoch[r.group] && primary[r.group] != NONE || !kept(own_epoch)) ->
		r.upto = ceiling[r.group] /* The primary hears that a raise was saved. */
	:: answers == n && r.viewed && !has(unreachable, r.issuer) -> answer(r)
	fi
}

inline entry() {
	if
	:: !kind && operations > 0 -> submit()
	:: kind && !sealed -> end_transfer() /* The queued transfer times out. */
	:: raises > 0 -> raises--; choose(i, 1); ceiling[i]++
	:: sealed ->
		if
		:: i = primary[source]
		:: !kept(fence_by_primary) -> choose(i, SERVERS - 1)
		fi;
		pass_seal(request[0]); pass_seal(request[1]); confirmed = true
	:: choose(i, SERVERS - 1);
		if
		:: live(i) && dismissals > 0 -> dismissals--; dismissing = dismissing | 1 << i
		:: !live(i) -> dismissed = dismissed | 1 << i; fail_over(0); fail_over(1) /* Or, again, Adopt. */
		:: else
		fi
	fi;
	advance_transfers()
}

active proctype world() {
	do
	:: atomic {
		answers < 2 ->
		if
		:: entry()
		:: serve(request[0], 0)
		:: serve(request[1], 1)
		fi;
		i = 0; j = 0; value = 0
	}
	:: answers == 2 -> break
	od
}
