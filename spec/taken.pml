/* A failover saves a closing ceiling from what the members remember of the failed server's renewals.
 *
 * One server leads one group, and the store has four or six members. Rounds overlap, and each renewal reaches any members, at any
 * later time, so it does not matter who is asked or who passes it on. One member is restored from snapshots without end: it grants
 * everything, always counts, and says that the server took nothing. Then one of these happens:
 *
 *   - the server's memory is cloned, both clones run, and two members restart;
 *   - any renewal may be in the first layout, which does not say what was taken, and the server's memory is cloned;
 *   - the members change twice: one is replaced, in either order, or two are added, or two removed.
 *
 * Values only rise, so the model follows one value, which either clone may take at any time. If a client receives it, before the
 * failover or after, the closing ceiling must cover it. closing.pml has the floor, and what is done with a closing ceiling. */

#ifndef ROUNDS
#define ROUNDS 3
#endif

mtype = {
	taken,       /* A renewal covers the values that wait for it, and not only those that have left. */
	stopped,     /* A member says what was taken only once it has stopped granting. */
	majority,    /* Those who know must share two members with every majority, and not just one. */
	four_of_six, /* Three are not enough in a larger store. */
	unknown,     /* A member that has restarted does not know, */
	vouched,     /* and learns only from a server that has since had an exclusive round without it. */
	stated,      /* Nor does one whose last grant was to a renewal that did not say. */
	present,     /* Nor does any, until the server has had an exclusive round among the present members. */
	same_members /* What was said under other members does not count. */
}

#ifndef DROP
#define DROP 0
#endif
#define kept(rule) (DROP != rule)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define has(set, n) (((set) >> (n)) & 1)

/* The members that are not restored. They are interchangeable, so each is packed in a number, and the numbers are kept sorted. */
#define HONEST 6
int member[HONEST];
#define get(at, bits) ((member[i] >> (at)) & ((1 << (bits)) - 1))
#define put(at, bits, value) member[i] = member[i] & ~(((1 << (bits)) - 1) << (at)) | ((value) << (at))
#define LINK      0           /* The round that it granted last. */
#define COVERS    2           /* It has granted a renewal that covers the value. */
#define UNSTATED  3           /* The last was in the first layout. */
#define RESTARTED 4
#define STOPPED   5
#define REPORTED  6
#define VOUCHED   7           /* A bit for each round whose renewal names this start of the member. */
#define ACCEPTED(c) (12 + 2 * (c)) /* What each clone knows of it: the last round that it granted while it counted, */
#define FROM(c)     (16 + 3 * (c)) /* and the first to begin after the clone heard of its start. */
#define SEATS     22          /* A bit for each of the three memberships that has it. */

byte size[3], restored_seats, changes;
#define quorum(n) ((size[n] + 1) / 2 + 1)

typedef Clone {
	bool runs, took, sent;
	byte awaits;    /* The first round to begin after it took the value. */
	byte chain;     /* A bit for each round that it remembers. */
	byte exclusive; /* A round. */
	byte view, fenced /* Memberships: of its view, and of its latest exclusive round. */
};
Clone clone[2];
#define s clone[c]

typedef Renewal { bool covers; byte links, its_view, its_fenced };
Renewal renewal[ROUNDS + 1];

byte rounds, restarts;
bool may_clone, may_change, may_omit;
bool value_taken, received, dismissed;
byte i, j, c, r, n; /* These last only for one step. */
int swap;

inline begin() {
	rounds++; s.chain = s.chain | 1 << rounds;
	renewal[rounds].covers = (kept(taken) -> (s.took) : s.sent);
	renewal[rounds].links = s.chain; renewal[rounds].its_view = s.view; renewal[rounds].its_fenced = s.fenced;
	for (i : 0 .. HONEST - 1) {
		put(VOUCHED + rounds, 1, get(FROM(c), 3) && s.exclusive >= get(FROM(c), 3))
	}
}

/* The answer reaches every clone that remembers the round at once. One that is late or lost could only count for less. */
inline grant() {
	put(LINK, 2, r); put(UNSTATED, 1, n); put(COVERS, 1, get(COVERS, 1) || renewal[r].covers && !n);
	for (c : 0 .. 1) {
		if
		:: has(s.chain, r) && get(RESTARTED, 1) && !get(FROM(c), 3) -> put(FROM(c), 3, rounds + 1)
		:: has(s.chain, r) && (!get(RESTARTED, 1) || get(FROM(c), 3) && s.exclusive >= get(FROM(c), 3)) -> put(ACCEPTED(c), 2, r * (r > s.exclusive))
		:: else
		fi
	}
}

inline conclude() {
	n = has(restored_seats, s.view);
	for (i : 0 .. HONEST - 1) { n = n + (get(SEATS + s.view, 1) && get(ACCEPTED(c), 2) >= r) };
	if
	:: n >= quorum(s.view) ->
		for (i : 0 .. HONEST - 1) { put(ACCEPTED(c), 2, get(ACCEPTED(c), 2) * (get(ACCEPTED(c), 2) > r)) }; /* It saves states. */
		s.exclusive = r; s.fenced = renewal[r].its_view;
		received = received || s.took && r >= s.awaits;
		s.sent = !kept(taken) && s.took && r >= s.awaits
	:: else
	fi
}

#define its_last renewal[get(LINK, 2)]
#define remembers (!get(RESTARTED, 1) || get(VOUCHED + get(LINK, 2), 1) || !kept(vouched) && get(LINK, 2) || !kept(unknown))
#define knows (remembers && (!get(UNSTATED, 1) || !kept(stated)) && (its_last.its_fenced == changes || !kept(present)))

/* A report that covers the value can do no harm, so only the others are made. While the members stay the same, a member that reports
 * and stops is like one that hears nothing more, and reports at the very end. So there, all report at once. */
#define misleads (get(SEATS + changes, 1) && knows && !get(COVERS, 1))

inline dismiss() {
	n = has(restored_seats, changes);
	for (i : 0 .. HONEST - 1) { n = n + (may_change -> (get(SEATS + changes, 1) && get(REPORTED, 1)) : received && misleads) };
	dismissed = dismissed || n >= (kept(four_of_six) -> (quorum(changes) - !kept(majority)) : 3)
}

inline step() {
	if
	:: if :: c = 0 :: clone[1].runs -> c = 1 fi;
		if
		:: rounds < ROUNDS -> d_step { begin(); skip }
		:: rounds < ROUNDS && !value_taken -> d_step { value_taken = true; s.took = true; s.awaits = rounds + 1; begin(); skip }
		:: if :: r = 1 :: r = 2 :: r = 3 fi;
			d_step { if :: has(s.chain, r) && r > s.exclusive -> conclude() :: else fi; skip }
		:: s.view + 1 == changes && s.fenced == s.view -> s.view++
		fi
	:: if :: i = 0 :: i = 1 :: i = 2 :: i = 3 :: i = 4 :: i = 5 fi;
		if
		:: !member[i] || i > 0 && member[i] == member[i - (i > 0)]
		:: else ->
			if
			:: if :: r = 1 :: r = 2 :: r = 3 fi; if :: n = 0 :: may_omit -> n = 1 fi;
				d_step {
					if
					:: r <= rounds && r > get(LINK, 2) && (!get(LINK, 2) || has(renewal[r].links, get(LINK, 2))) && !get(STOPPED, 1) &&
						get(SEATS + renewal[r].its_view, 2) && renewal[r].its_view + 1 >= changes -> grant()
					:: else
					fi; skip
				}
			:: restarts > 0 && !get(RESTARTED, 1) -> /* What it has said may still arrive. */
				restarts--; put(LINK, 4, 0); put(RESTARTED, 1, 1)
			:: may_change && !dismissed && misleads -> put(STOPPED, 1, kept(stopped)); put(REPORTED, 1, 1)
			fi
		fi
	:: may_clone && !clone[1].runs ->
		d_step {
			clone[1].runs = true; clone[1].took = clone[0].took; clone[1].sent = clone[0].sent; clone[1].awaits = clone[0].awaits;
			clone[1].chain = clone[0].chain; clone[1].exclusive = clone[0].exclusive;
			for (i : 0 .. HONEST - 1) { put(ACCEPTED(1), 2, get(ACCEPTED(0), 2)); put(FROM(1), 3, get(FROM(0), 3)) }; skip
		}
	:: may_change && changes < 2 && !dismissed ->
		d_step { changes++; for (i : 0 .. HONEST - 1) { put(REPORTED, 1, get(REPORTED, 1) && !kept(same_members)) }; skip }
	fi
}

inline sort() {
	for (j : 1 .. HONEST - 1) {
		for (i : 0 .. HONEST - 1 - j) {
			if
			:: member[i] > member[i + 1] -> swap = member[i]; member[i] = member[i + 1]; member[i + 1] = swap
			:: else
			fi
		}
	};
	i = 0; j = 0; c = 0; r = 0; n = 0; swap = 0
}

/* form makes a store with some members that stay, and up to two that come or go. Any of them is the restored one. */
inline form(staying, first, second) {
	if
	:: restored_seats = 7; n = staying - 1; c = first; r = second
	:: first -> restored_seats = first; n = staying; c = second; r = 0
	:: second -> restored_seats = second; n = staying; c = first; r = 0
	fi;
	may_change = first != 0
}

active proctype world() {
	atomic {
		/* A search without a rule skips the cases in which that rule plays no part. */
		if :: kept(four_of_six) && kept(same_members) -> j = 4 :: j = 6 fi;
		if
		:: j == 6 -> form(4, 1, 3)
		:: form(j - 1, 1, 4)       /* One is removed, and then one added. */
		:: j == 4 -> form(3, 6, 3) /* One is added, and then one removed. */
		:: j == 4 -> form(4, 6, 4)
		:: kept(stated) -> form(j, 0, 0); may_clone = true; restarts = 2
		:: form(j, 0, 0); may_clone = true; may_omit = true
		fi;
		for (i : 0 .. HONEST - 1) { put(SEATS, 3, (i < n -> 7 : (i == n -> c : (i == n + 1 -> r : 0)))) };
		for (j : 0 .. 2) {
			size[j] = has(restored_seats, j);
			for (i : 0 .. HONEST - 1) { size[j] = size[j] + get(SEATS + j, 1) }
		};
		clone[0].runs = true;
		sort()
	};
end:	do
	:: atomic {
		may_clone || kept(unknown) && kept(vouched) && kept(stated) ->
		step();
		d_step { dismiss(); sort(); assert(!(dismissed && received)) }
	}
	od
}
