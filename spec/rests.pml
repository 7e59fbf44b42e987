/* An idle server rests between its renewals, and a member rouses it once somebody waits for it.
 *
 * Time passes in renewal intervals. One message may be lost, and the member may be cut off from all servers, for any time: again and
 * again in a small fleet, and once in a large one, where three short cuts could each take a round. The server may die.
 * It judges no timestamp, since no answer relies on a lease: see confirm.pml. It judges that a live server is never
 * suspected, and that a dead one is suspected soon after somebody waits for it. */

#include "judge.pml"

mtype = {
	granted_rests, /* In a small fleet, a server rests only after a round that the member has granted. */
	known_rests,   /* In a large one it rests after any round, but only once the member has heard of a rest. */
	bears_retries, /* The member then bears the rests that follow lost rounds. */
	deaf_in_rests, /* That the member heard others during a rest does not count against the server. */
	rouses_again,  /* The member repeats its message until the server renews. */
	ends_rest      /* To rouse a server ends its rest, and shortens the silence that is borne. */
};

#define REST   7
#define LONG   6 /* The silence that is borne of an idle server, */
#define ROUSED 3 /* and of one that has been roused. */

bool dead, cut, lost, awaited_before_verdict;
byte sleep; /* The server's intervals until its next renewal. */

/* The member. Others is for how long it has heard a sentinel, since the server's last renewal or since it roused that. */
byte quiet, others, rest, borne = LONG;
bool rousing, suspects, suspected_before_death;
byte waited_before_verdict; /* For a dead server, while the member was not cut off. */

bool arrives, rests, large, expected, healed;

#define RETRIES (large && rest > 0 && kept(bears_retries) -> 2 * REST : 0)

inline transmit() {
	if
	:: cut -> arrives = false
	:: !cut -> arrives = true
	:: !cut && !lost -> arrives = false; lost = true
	fi
}

active proctype world() {
	if :: large = true :: skip fi;
end:	do
	:: atomic {
		!suspects ->
		if :: !healed -> cut = true :: healed = healed || large && cut; cut = false fi;
		if :: dead = true :: skip fi;
		if
		:: !cut && !awaited_before_verdict ->
			awaited_before_verdict = true;
			if
			:: kept(ends_rest) && quiet + ROUSED < rest + LONG + RETRIES -> quiet = 0; others = 0; rest = 0; borne = ROUSED; rousing = true
			:: else
			fi
		:: skip
		fi;
		if
		:: rousing -> transmit(); sleep = (arrives -> 0 : sleep); rousing = kept(rouses_again)
		:: else
		fi;

		if
		:: !dead && sleep == 0 ->
			if :: rests = !awaited_before_verdict :: rests = false fi;
			transmit();
			expected = rests && (arrives || expected || !kept(known_rests));
			sleep = (rests && (arrives || (large -> expected : !kept(granted_rests))) -> REST : 0);
			if
			:: arrives -> quiet = 0; others = 0; rest = (rests -> REST : 0); borne = (awaited_before_verdict -> ROUSED : LONG); rousing = false
			:: else
			fi
		:: else -> sleep = (sleep > 0 -> sleep - 1 : 0)
		fi;

		suspects = quiet >= rest + borne + RETRIES && others >= (kept(deaf_in_rests) -> rest : 0) + borne + RETRIES;
		suspected_before_death = suspects && !dead;
		assert(!suspected_before_death);
		assert(suspects || waited_before_verdict < ROUSED || borne == LONG && quiet >= rest + LONG + RETRIES);
		quiet = min(quiet + 1, 3 * REST + LONG);
		others = min(others + !cut, 3 * REST + LONG);
		waited_before_verdict = min(waited_before_verdict + (dead && awaited_before_verdict && !cut), ROUSED);
		arrives = false; rests = false
	}
	od
}
