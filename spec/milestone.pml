/* The real store changes its members, and advances a tenant once a change has settled. A second store starts from old disks,
 * and may change its own members. A thief has a server's key until it is revoked. One client asks any of them, in any order.
 *
 * This model shows that a client which has taken a value from after a settled change takes none from a store without that
 * change. It also shows that once the thief is revoked, the real store serves the client unless the second store's own change
 * has reached it. The thief's values are not judged, and nor is a client that the thief has served. */

#include "judge.pml"

mtype = {
	with_values,  /* Values bring their primary's milestone, so that the client needs no member to learn it. */
	passed_on,    /* A forwarder passes on the primary's milestone, whatever its own view has. */
	lacking,      /* A server whose view lacks the request's milestone issues nothing. */
	checksum,     /* A milestone names a change by its position as well as by its number. */
	late_reply,   /* The reply to a request with an earlier milestone counts only if it has the present one. */
	settled_only, /* A change is no milestone while a restart can undo it. */
	believed,     /* A milestone counts only with values from a key that is not revoked. */
	give_up,      /* The client gives up a server's milestone if members refuse it, and list a key that it had not heard of. */
	new_key,      /* It does so only then. */
	forwarder_lag /* A forwarder may pass on the thief's values just after the revocation, which then counts as not heard of. */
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
#define shown(store) (kept(settled_only) -> settled[store] : latest[store])

bool revoked, lagging; /* The real store has revoked the thief; a forwarder has yet to hear of that. */

/* The client. */
byte named, served;
bool cleared; /* It knew of the revocation when values last brought it a milestone. */
#define milestone later(named, served)
bool asking;
byte asked; /* The milestone of its open request. */

/* The judge. A value is as high as the number of the real store's changes that its store had settled. */
bool misled, followed_fork;
bool cluster_serves = true;
byte value, brought;

inline take(judged, forwarded) {
	if
	:: asked == milestone || later(asked, brought) == milestone || !kept(late_reply) ->
		assert(!judged || misled || value >= highest);
		highest = max(highest, value);
		served = later(served, later(asked, brought));
		cleared = revoked && !(forwarded && lagging && kept(forwarder_lag))
	:: else
	fi;
	value = 0; brought = NONE
}

/* A request may be answered many times over: it stands for all that left with the same milestone. */
inline issue(store, forwarded) {
	value = (store == FORK && settled[FORK] == OWN -> 0 : settled[store]);
	brought = (kept(with_values) && (!forwarded || kept(passed_on)) -> shown(store) : NONE);
	followed_fork = followed_fork || store == FORK && latest[FORK] == OWN;
	take(true, forwarded)
}

inline ask_member(store) {
	if
	:: passed(store, milestone) ->
		named = later(named, shown(store));
		followed_fork = followed_fork || store == FORK && latest[FORK] == OWN
	:: !passed(store, milestone) && milestone != named && kept(give_up) && (store == REAL && revoked && !cleared || !kept(new_key)) ->
		served = NONE
	:: else
	fi
}

#define answers(store) (asking && (store == REAL || forked) && (passed(store, asked) || !kept(lacking)))

init {
end:
	do
	:: d_step { latest[REAL] == settled[REAL] && latest[REAL] < SECOND -> latest[REAL]++; changes[REAL] = changes[REAL] | 1 << latest[REAL] }
	:: d_step { latest[REAL] != settled[REAL] -> settled[REAL] = latest[REAL] }
	:: d_step { latest[REAL] != settled[REAL] -> changes[REAL] = changes[REAL] & ~(1 << latest[REAL]); latest[REAL]-- } /* A restart. */

	:: d_step { !forked && settled[REAL] != NONE -> forked = true }
	:: d_step { !forked && settled[REAL] == SECOND -> forked = true; changes[FORK] = changes[FORK] | 1 << FIRST; latest[FORK] = FIRST; settled[FORK] = FIRST }
	:: d_step { forked && latest[FORK] == NONE -> changes[FORK] = changes[FORK] | 1 << OWN; latest[FORK] = OWN; settled[FORK] = OWN }

	:: d_step { !revoked -> revoked = true; lagging = true }
	:: lagging = false

	:: d_step { asking = true; asked = milestone }
	:: atomic { answers(REAL) -> if :: issue(REAL, false) :: issue(REAL, true) fi }
	:: atomic { answers(FORK) -> if :: issue(FORK, false) :: issue(FORK, true) fi }
	:: atomic { ask_member(REAL) }
	:: atomic { forked -> ask_member(FORK) }
	:: atomic { asking && (!revoked || !kept(believed)) -> misled = true; brought = FALSE; take(false, false) }
	:: atomic { asking && lagging -> misled = true; brought = FALSE; take(false, true) }

	:: atomic {
		revoked && !lagging && !followed_fork ->
		ask_member(REAL);
		cluster_serves = passed(REAL, milestone);
		assert(cluster_serves)
	}
	od
}
