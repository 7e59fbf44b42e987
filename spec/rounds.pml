/* Rounds that overlap or are gathered, in a store of four whose members have several lanes. No clock is read.
 *
 * Every round stays open. Its renewal may reach any member at any time, on any lane, or never, as when a round goes to a bare
 * majority. Every grant may reach either clone of the server at any time, or never. The server's memory is cloned once, and both
 * clones run on. Member 0 is restored from snapshots at will, so it grants and releases whatever it is asked. The tenant gets a
 * new issuer by a dismissal or by a seal. clones.pml has members that restart.
 *
 * A round may also reach a member as an offer, in a gatherer's bundle. Any member may be the gatherer, member 0 included. So it
 * may pass on any offer that was ever made, and any receipts that were ever given, in any combination and at any time.
 *
 * The model lets a value leave once a majority has each accepted some later link. The code also waits for a majority's grants
 * of one round, or for its receipts in one datagram, and so allows less. */

#include "judge.pml"

mtype = {
	after_take,    /* A round that was on its way when a value was taken does not confirm it. */
	by_link,       /* A grant counts by its link, and not by its round's number, which both clones use. */
	follow,        /* A member grants only a renewal that holds the last link that it accepted. */
	one_record,    /* It keeps one link for a server, whichever lane brings the renewal. */
	stop_all,      /* Dismissing stops its grants on all lanes. */
	follow_offer,  /* Each member checks an offer's links itself, and does not rely on the gatherer. */
	stop_offers,   /* Dismissing stops its receipts too. */
	keep_link,     /* A renewal that an offer has overtaken is granted, but leaves the later link in place. */
	one_place,     /* A receipt counts only for the member that gave it, since all have one roster. */
	three_grant,   /* Three members must grant, though each may grant a different round. */
	three_release, /* Three members must release. */
	fence_round,   /* A seal is reported only once rounds that began after it was seen have won. */
	one_restored   /* An assumption: only one member is restored. */
};

#define REQUESTS 2
#define ROUNDS   3

/* A link is one bit, so a set of links is a byte. */
byte drawn;
byte holds[ROUNDS]; /* The links that each round's renewal holds: all of its history. */

byte link[8];    /* The last that member m has accepted. Without one_record, the second lane has its own, at 4 + m. */
byte granted[4]; /* The links that each member has ever granted. Member 0 needs none. */
byte stopped;    /* The members that have applied Dismissing, and released the server. */
bool cloned;

#define SEAL  REQUESTS

typedef Server {
	byte last;    /* The allocator. */
	byte history; /* Its links. */
	byte waits;   /* One bit for each request that it holds, and for a seal that it has seen. */
	byte later[REQUESTS + 1] /* For each of those, the links that it has drawn since. */
};
Server s[2];

byte requests, value[REQUESTS], before[REQUESTS];
hidden byte i, j;

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define vacant (highest <= REQUESTS)
#define runs(c) (c == 0 || cloned)
#define grants(links) ((links != 0) + ((granted[1] & links) != 0) + ((granted[1 + kept(one_place)] & links) != 0) + ((granted[3] & links) != 0))
#define won(c, w) (grants(s[c].later[w]) >= (kept(three_grant) -> 3 : 2))
#define record(m, lane) link[m + (kept(one_record) -> 0 : 4 * lane)]
#define forgets(m) (m == 2 && !kept(one_restored))

/* Only to shrink the search: forget the grants that nothing waits for, since nothing ever will. */
inline tidy() {
	j = (kept(after_take) && kept(by_link) -> 0 : 255);
	for (i : 0 .. SEAL) { j = j | s[0].later[i] | s[1].later[i] }
	for (i : 0 .. 3) { granted[i] = granted[i] & j }
	j = 0
}

inline grant(m, r, lane) {
	r < drawn && (!has(stopped, m) || lane && !kept(stop_all) || forgets(m)) &&
		(record(m, lane) == 0 || holds[r] & record(m, lane) || !kept(follow) || forgets(m)) ->
	record(m, lane) = 1 << r;
	granted[m] = granted[m] | 1 << r; tidy()
}

/* Unlike a renewal, an offer cannot begin a chain. */
inline accept(m, r) {
	r < drawn && (!has(stopped, m) || !kept(stop_offers)) && (holds[r] & link[m] || !kept(follow_offer)) ->
	link[m] = 1 << r;
	granted[m] = granted[m] | 1 << r; tidy()
}

/* A grant or a receipt for an overtaken round repeats the member's last link. */
inline overtaken(m, r) {
	!has(stopped, m) && link[m] > 1 << r ->
	link[m] = (kept(keep_link) -> link[m] : 1 << r);
	granted[m] = granted[m] | link[m]; tidy()
}

inline renewal(r) {
	if
	:: d_step { accept(1, r) }
	:: d_step { accept(2, r) }
	:: d_step { accept(3, r) }
	:: d_step { overtaken(1, r) }
	:: d_step { overtaken(2, r) }
	:: d_step { overtaken(3, r) }
	:: d_step { grant(1, r, 0) }
	:: d_step { grant(2, r, 0) }
	:: d_step { grant(3, r, 0) }
	:: d_step { grant(1, r, 1) }
	:: d_step { grant(2, r, 1) }
	:: d_step { grant(3, r, 1) }
	fi
}

inline await(c, w) { s[c].waits = s[c].waits | 1 << w }
inline drop(c, w) { s[c].waits = s[c].waits & ~(1 << w); s[c].later[w] = 0; tidy() }

/* Clones that both hold a request have the same caller, who takes one answer. */
inline answer(c, q) {
	q < requests && won(c, q) -> receive(value[q], before[q]); drop(0, q); drop(1, q); value[q] = 0; before[q] = 0
}

inline server(c) {
	if
	:: d_step {
		runs(c) && !has(s[c].waits, SEAL) && requests < REQUESTS ->
		s[c].last++; value[requests] = s[c].last; before[requests] = highest; await(c, requests);
		s[c].later[requests] = (kept(after_take) || drawn == 0 -> 0 : s[c].history & 1 << (drawn - 1));
		requests++
	}
	:: d_step {
		runs(c) && drawn < (kept(one_record) -> ROUNDS : 2) -> /* A second record multiplies the states. */
		s[c].history = s[c].history | 1 << drawn; holds[drawn] = s[c].history; j = 1 << drawn;
		for (i : 0 .. ROUNDS - 1) { j = j | (!kept(by_link) && size(holds[i]) == size(holds[drawn])) << i }
		for (i : 0 .. SEAL) { s[c].later[i] = s[c].later[i] | (has(s[c].waits, i) && (i != SEAL || vacant)) * j }
		drawn++
	}
	:: d_step { answer(c, 0) }
	:: d_step { answer(c, 1) }
	fi
}

/* The next issuer serves, above the ceiling. The members stop at the last moment, since to stop sooner only rules out grants. */
inline succeed(stopping) { stopped = stopping; receive(REQUESTS + 1, highest); s[0].later[SEAL] = 0; tidy() }

active proctype world() {
	do
	:: server(0)
	:: server(1)
	:: renewal(0)
	:: renewal(1)
	:: renewal(2)
	:: d_step {
		!cloned -> cloned = true;
		for (i : 0 .. SEAL) { s[1].later[i] = s[0].later[i] }
		s[1].last = s[0].last; s[1].history = s[0].history; s[1].waits = s[0].waits
	}
	:: d_step { await(0, SEAL) } /* The clones are alike, so only one need see a seal. */
	:: d_step { vacant && (won(0, SEAL) || has(s[0].waits, SEAL) && !kept(fence_round)) -> succeed(0) }
	:: d_step { vacant -> succeed(1 << 1 | 1 << 2) } /* Member 0 releases too. */
	:: d_step { vacant -> succeed(1 << 1 | 1 << 3) }
	:: d_step { vacant -> succeed(1 << 2 | 1 << 3) }
	:: d_step { vacant && !kept(three_release) -> succeed(1 << 1) }
	od
}
