/* One raise covers all of a server's groups, and lists none. Its answer names no group either.
 *
 * A group is handed back and forth between two servers, whose views lag. Server 0 asks for raises, which the store applies at any
 * later time, and whose answers are late or repeated. The store's time is any of four values at each entry. It judges order, and the
 * minimum of bounds.pml. */

#include "judge.pml"

mtype = {
	earlier_epochs, /* A server applies an answer only to the epochs that began before its entry. */
	stays_sealed,   /* A server that has confirmed a seal issues nothing, whatever its ceiling becomes. */
	least_of_all,   /* A raise that servers share has the least of their views, and of what they have passed. */
	known_epochs    /* The store takes a server's word on what it has passed only for the epochs that its view had. */
};

#define TOP 4

/* The catalog. Server 0 leads the odd epochs. */
byte epoch, floor, ceiling = 1, passed;
bool sealed, fenced;

/* Server 0, and its allocator. */
byte known, last, limit;
bool stopped;

byte asked_at, asked_passed; /* A raise on its way: 1 + the epoch in its server's view, and what the server's groups had passed. */
byte answer, answer_at;      /* An answer: the blanket ceiling, and the catalog's epoch at its entry. */
byte now;

#define leads(e) ((e) % 2 == 1)

inline promote() {
	epoch++; floor = ceiling; ceiling = floor + 1; passed = max(passed, floor); sealed = false; fenced = false
}

inline serve(value) {
	highest = max(highest, passed);
	receive(value, highest);
	received = 0
}

active proctype world() {
end:	do
	/* Server 1 serves, at its ceiling, and hands the group over. */
	:: d_step { !leads(epoch) && ceiling > highest -> serve(ceiling) }
	:: d_step { !leads(epoch) && epoch < 3 -> promote() }

	:: d_step { leads(epoch) && !sealed -> sealed = true }
	:: d_step { sealed && known == epoch -> stopped = true; fenced = true }
	:: d_step { fenced -> promote() }

	:: d_step { known != epoch -> known = epoch; last = floor; limit = floor + 1; stopped = sealed }
	:: d_step { leads(known) && (!stopped || !kept(stays_sealed)) && last < limit -> last = limit; serve(last) }

	/* Its other groups have passed any value. */
	:: d_step { asked_at = 1 + known; asked_passed = (leads(known) -> last : TOP) }
	/* The leader joins the raise with that of a server which rests too, and whose word may be higher or lower. */
	:: d_step { asked_at != 0 && !kept(least_of_all) -> asked_at = 1 + epoch; asked_passed = TOP }
	:: asked_at > 1 -> asked_at--
	:: asked_passed > 0 -> asked_passed--
	:: atomic {
		asked_at != 0 -> select(now : 1 .. TOP);
		if
		:: leads(epoch) ->
			passed = max(passed, (epoch < asked_at || !kept(known_epochs) -> min(asked_passed, ceiling) : 0));
			ceiling = max(ceiling, now)
		:: else
		fi;
		answer = now; answer_at = epoch; now = 0
	}
	:: d_step { leads(known) && (known <= answer_at || !kept(earlier_epochs)) -> limit = max(limit, answer) }
	od
}
