/* The real store changes its members, and advances a tenant at each change. A second store starts from old disks,
 * and may change its own members. A thief has a server's key. One client asks any of them, in any order.
 *
 * This model shows that a client which has taken a value from after a committed change takes none from a store without that
 * change, whatever the thief has told it. It also shows that the real store serves the client once a member has answered it,
 * unless the second store's own change has reached it. The thief's own values are not judged. No rule asks what is revoked. */

#include "judge.pml"

mtype = {
	with_values,  /* Values bring their primary's milestone, so that the client needs no member to learn it. */
	passed_on,    /* A forwarder passes on the primary's milestone, whatever its own view has. */
	lacking,      /* A server whose view lacks the request's milestone issues nothing. */
	checksum,     /* A milestone names a change by its position as well as by its number. */
	late_reply,   /* The reply to a request with an earlier milestone counts only if it has the present one. */
	at_commit,    /* A change is a milestone as soon as it is committed, and not only when it has settled. */
	never_undone, /* No restart of the real store undoes a committed change, since any two quorums share two members. */
	signed,       /* The thief cannot sign a milestone. */
	give_up,      /* The client gives up a milestone that a member finds not to be signed. */
	only_false,   /* It gives up no other, though members lack it. */
	fall_back     /* It then has the one before again. */
};

/* The milestones. Each store's changes are a set of them. */
#define NONE   0
#define FIRST  1 /* The real store's first change. */
#define SECOND 2 /* Its second. */
#define OWN    3 /* The second store's change, if it started from before FIRST. */
#define FALSE  4 /* The thief's. */
#define number(m) (m == OWN -> 1 : m)
#define later(a, b) (number(b) > number(a) -> b : a)

#define REAL 0
#define FORK 1
byte changes[2] = 1 << NONE;
byte settled[2]; /* The last change that has settled. */
byte latest[2];  /* The last change. */
bool forked;
#define passed(store, m) (has(changes[store], m) || !kept(checksum) && number(m) <= number(latest[store]))
#define shown(store) (kept(at_commit) -> latest[store] : settled[store])

/* The client. It keeps the last true milestone, and perhaps the thief's on top. */
byte last;
bool fooled;
#define milestone (fooled -> FALSE : last)
bool asking;
byte asked; /* The milestone of its open request. */

/* The judge. A value is as high as the number of the real store's changes that its store had committed. */
bool followed_fork;
bool cluster_serves = true;
byte value, brought;

inline take(judged) {
	if
	:: asked == milestone || later(asked, brought) == milestone || !kept(late_reply) ->
		assert(!judged || value >= highest);
		highest = max(highest, value);
		if
		:: brought == FALSE -> fooled = true; last = (kept(fall_back) -> last : NONE)
		:: else -> last = later(last, brought)
		fi
	:: else
	fi;
	value = 0; brought = NONE
}

/* A request may be answered many times over: it stands for all that left with the same milestone. */
inline issue(store, forwarded) {
	value = (latest[store] == OWN -> 0 : latest[store]);
	brought = (kept(with_values) && (!forwarded || kept(passed_on)) -> shown(store) : NONE);
	followed_fork = followed_fork || store == FORK && latest[FORK] == OWN;
	take(true)
}

inline ask_member(store) {
	if
	:: passed(store, milestone) ->
		last = later(last, shown(store));
		followed_fork = followed_fork || store == FORK && latest[FORK] == OWN
	:: fooled && kept(signed) && kept(give_up) -> fooled = false
	:: !fooled && !passed(store, last) && !kept(only_false) -> last = NONE
	:: else
	fi
}

#define answers(store) (asking && (store == REAL || forked) && (passed(store, asked) || !kept(lacking)))

init {
end:
	do
	:: d_step { latest[REAL] == settled[REAL] && latest[REAL] < SECOND -> latest[REAL]++; changes[REAL] = changes[REAL] | 1 << latest[REAL] }
	:: d_step { latest[REAL] != settled[REAL] -> settled[REAL] = latest[REAL] }
	:: d_step { latest[REAL] != settled[REAL] && !kept(never_undone) -> changes[REAL] = changes[REAL] & ~(1 << latest[REAL]); latest[REAL]-- } /* A restart. */

	:: d_step { !forked && latest[REAL] != NONE -> forked = true }
	:: d_step { !forked && latest[REAL] == SECOND -> forked = true; changes[FORK] = changes[FORK] | 1 << FIRST; latest[FORK] = FIRST; settled[FORK] = FIRST }
	:: d_step { forked && latest[FORK] == NONE -> changes[FORK] = changes[FORK] | 1 << OWN; latest[FORK] = OWN; settled[FORK] = OWN }

	:: d_step { asking = true; asked = milestone }
	:: atomic { answers(REAL) -> if :: issue(REAL, false) :: issue(REAL, true) fi }
	:: atomic { answers(FORK) -> if :: issue(FORK, false) :: issue(FORK, true) fi }
	:: atomic { ask_member(REAL) }
	:: atomic { forked -> ask_member(FORK) }
	:: atomic { asking -> brought = FALSE; take(false) }

	:: atomic {
		!followed_fork ->
		ask_member(REAL);
		cluster_serves = passed(REAL, milestone);
		assert(cluster_serves)
	}
	od
}
