/*
 * A tenant moves among cells, which are clusters with stores and clocks of their own.
 *
 * All that a cell keeps of the tenant is the latest move that it knows: its number, its destination, the bound and the offset. The
 * cell that it names holds the tenant. The source offers a move and goes on serving. The destination reserves the ID, and says what
 * its clock reads. The source then deletes the tenant and records the move, in one entry, which is the decision.
 *
 * Every message may come at any later time, again and again, or never. Each step is one entry of one cell's log, so the death of a
 * leader, of a command or of a whole cell is only a delay. A cell may be restored from any backup, and then asks the others what they know.
 * Deletion with a bound and creation above a value are taken from transfer.pml and offsets.pml. That a restore starts above every
 * value of its groups is taken from horizon.pml, and that the replaced cluster has stopped from successor.pml.
 *
 * internal/core/cells builds this. Its tests add what is left out here: many tenants, of which two may have one ID, the order of calls,
 * and backups that are older than the link between two cells.
 */

#include "judge.pml"

mtype = {
	stops_first,    /* The source serves nothing once it has recorded the move. */
	awaits_place,   /* The source decides only once the destination has reserved the ID. */
	own_offer,      /* The source decides only on its open offer. A delete or another offer ends that one. */
	reserves,       /* A cell that has reserved the ID, or knows a move, creates no tenant of that ID. */
	keeps_place,    /* A reservation ends only by its own move, or by the source's word that the offer has ended without one. */
	later_only,     /* A cell takes only a move that is later than the one that it knows. */
	above_bound,    /* The destination lifts the tenant's group until its timestamps pass the bound. */
	fixed_offset,   /* The source fixes the offset in the move, and so a restored destination takes the same one again. */
	asks_all,       /* A restored cell serves nothing, and takes part in no move, until every other cell has answered it. */
	asks_again,     /* If it hears meanwhile that another cell has been restored, it asks them all again. */
	fences,         /* A cell that has heard of a restore takes no word from the cluster that was replaced. */
	outranks,       /* What a restored cell holds from then on counts as moved there later than any move from before the restore. */
	only_arrived,   /* A backup holds a move from its cell only once the destination has confirmed it. */
	hands_on,       /* A restored cell that has asked all the others gives a move to a destination that lacks it. */
	keeps_moves     /* A delete keeps the record of the move. */
};

#define CELLS 3
#define OFFERS 3
#define RESTORES 3
#define FAULTS 4  /* Offers and restores together. */
#define ANSWERS 2
#define SKEW 3    /* How far the first cell's clock is ahead. */
#define LIFT 1    /* How far an arrival may lift a group. */
#define CREATION 1 /* The first move, from nowhere. Zero is none. */

typedef Move {
	byte from, to, number;
	byte offered_by; /* Which of the source's clusters. Each restore makes a new one. */
	byte placed_by;  /* The destination's clusters that have said that they reserve the ID, as bits. */
	byte clock;      /* What the first of them read. */
	byte bound, offset;
	bool decided, ended, confirmed
}
Move move[CREATION + OFFERS + 1];
byte moves = CREATION;

typedef Cell {
	byte known, before; /* Moves. The second is the one by which the tenant had come, while the first is unconfirmed. */
	byte number, rank;  /* The number under which it knows that move, and the least for a tenant that it holds. */
	byte offer, reserved;
	byte now, offset;
	bool deleted, namesake;
	byte knows[CELLS]; /* Which cluster each cell is. */
	byte unasked; /* Cells, as bits. */
	byte backups[CREATION + OFFERS + 1] /* For each move that a backup may hold, one more than the number there. */
}
Cell cell[CELLS];

byte offers, restores, answers, latest;
bool forgotten; /* Restores have taken a move that was used from every cell. Then clocks alone keep order. */
byte clusters_serving, some_cluster_will_serve;

#define KNOWN(c) move[cell[c].known]
#define READY(c) (cell[c].unasked == 0)
#define HOLDS(c) (cell[c].known && KNOWN(c).to == c)
#define LEFT(c) (cell[c].before && cell[c].known != cell[c].before)
#define SERVES(c) (READY(c) && !cell[c].deleted && (HOLDS(c) || !kept(stops_first) && LEFT(c)))
#define HEEDS(c, m) (READY(c) && (cell[c].knows[move[m].from] == move[m].offered_by || !kept(fences)))
#define LATER(c, m) (move[m].number > cell[c].number)
#define KNOWS_MORE(c, d) (cell[c].number > cell[d].number)
#define OTHERS(c) ((1 << CELLS) - 1 & ~(1 << c))
#define CLUSTER(c) cell[c].knows[c]
#define ALL(test) (test(0) && test(1) && test(2))
#define ANY(test) (test(0) || test(1) || test(2))

/* The tenant is on its way to a cell that will take it. */
#define OWES(c) (kept(hands_on) && CLUSTER(c) && READY(c) && !cell[c].before && KNOWS_MORE(c, KNOWN(c).to))
#define COMING(c) (OWES(c) || cell[c].known && cell[KNOWN(c).to].reserved == cell[c].known && HEEDS(KNOWN(c).to, cell[c].known) && !cell[KNOWN(c).to].namesake)
#define DELETED(c) (cell[c].deleted)
#define REMEMBERS(c) (cell[c].number >= latest)

inline end_offer(c) { move[cell[c].offer].ended = cell[c].offer != 0; cell[c].offer = 0 }

/* The rank holds for all that a cell has once it is ready, even for later arrivals, so that it needs no write for each tenant. */
#define OUTRANK(c) \
	cell[c].number = (READY(c) && HOLDS(c) -> max(cell[c].number, cell[c].rank) : cell[c].number); \
	cell[c].backups[cell[c].known] = cell[c].number + 1

inline learn(c, m, under) {
	cell[c].number = under; cell[c].known = m; cell[c].before = 0; cell[c].deleted = false; cell[c].offer = 0;
	OUTRANK(c);
	if
	:: move[m].to == c ->
		cell[c].offset = (kept(fixed_offset) -> move[m].offset : max(move[m].bound - cell[c].now, 0));
		cell[c].now = (kept(above_bound) -> max(cell[c].now, move[m].bound - cell[c].offset) : cell[c].now)
	:: else
	fi
}

/* Cell c hears from cell d which cluster is cell e. */
inline meet(c, d, e) {
	if
	:: cell[d].knows[e] > cell[c].knows[e] ->
		cell[c].knows[e] = cell[d].knows[e];
		if :: cell[c].reserved && move[cell[c].reserved].from == e -> cell[c].reserved = 0 :: else fi;
		if :: cell[c].unasked && kept(asks_again) -> cell[c].unasked = OTHERS(c) :: else fi
	:: else
	fi
}

inline stay(c) {
	cell[c].rank = (cell[c].knows[0] + cell[c].knows[1] + cell[c].knows[2]) * (CREATION + OFFERS + 1);
	OUTRANK(c)
}

inline judge() {
	clusters_serving = SERVES(0) + SERVES(1) + SERVES(2);
	assert(clusters_serving <= 1);
	some_cluster_will_serve = clusters_serving > 0 || ANY(COMING) || ANY(DELETED) || !ALL(READY);
	assert(some_cluster_will_serve)
}

/* The steps of cell c, with cell d. */
#define STEPS_WITH(c, d) \
	:: d_step { offers < OFFERS && offers + restores < FAULTS && SERVES(c) && HOLDS(c) -> \
		end_offer(c); \
		offers++; moves++; move[moves].from = c; move[moves].to = d; move[moves].number = cell[c].number + 1; move[moves].offered_by = CLUSTER(c); \
		cell[c].offer = moves } \
	:: d_step { cell[c].unasked & 1 << d -> /* c has been restored, and asks d. Each names the clusters that it knows. */ \
		meet(d, c, c); meet(d, c, 3 - c - d); meet(c, d, d); meet(c, d, 3 - c - d); \
		if :: KNOWS_MORE(d, c) -> learn(c, cell[d].known, cell[d].number) :: else fi; \
		cell[c].unasked = (kept(asks_all) -> cell[c].unasked & ~(1 << d) : 0); \
		if :: READY(c) && kept(outranks) -> stay(c) :: else fi; judge() }

/* The steps of a move's two cells. */
#define SOURCE(m) cell[move[m].from]
#define TARGET(m) cell[move[m].to]
#define STEPS_OF(m) \
	:: d_step { move[m].from != move[m].to && HEEDS(move[m].to, m) && LATER(move[m].to, m) && !TARGET(m).namesake && \
			(!TARGET(m).reserved || !kept(keeps_place)) && TARGET(m).reserved != m -> \
		TARGET(m).reserved = m; \
		move[m].clock = (move[m].placed_by -> move[m].clock : TARGET(m).now); \
		move[m].placed_by = move[m].placed_by | 1 << CLUSTER(move[m].to); judge() } \
	:: d_step { move[m].from != move[m].to && !move[m].decided && READY(move[m].from) && \
			(SOURCE(m).offer == m || !kept(own_offer)) && \
			(move[m].placed_by & 1 << SOURCE(m).knows[move[m].to] || !kept(awaits_place)) -> \
		move[m].decided = true; move[m].bound = SOURCE(m).now + SOURCE(m).offset; \
		move[m].offset = max(SOURCE(m).offset, move[m].bound - move[m].clock - LIFT); \
		SOURCE(m).before = SOURCE(m).known; SOURCE(m).known = m; SOURCE(m).number = move[m].number; SOURCE(m).offer = 0; \
		SOURCE(m).backups[m] = (kept(only_arrived) -> 0 : move[m].number + 1); judge() } \
	:: d_step { move[m].decided && HEEDS(move[m].to, m) && (LATER(move[m].to, m) || !kept(later_only)) && !TARGET(m).namesake -> \
		learn(move[m].to, m, move[m].number); TARGET(m).reserved = 0; move[m].confirmed = true; judge() } \
	:: d_step { move[m].confirmed && SOURCE(m).known == m && SOURCE(m).before -> learn(move[m].from, m, move[m].number) } \
	:: d_step { move[m].ended && TARGET(m).reserved == m -> TARGET(m).reserved = 0; judge() }

#define RESTORE_AS(c, m, n) \
	:: d_step { restores < RESTORES && offers + restores < FAULTS && cell[c].backups[m] -> \
		restores++; CLUSTER(c)++; cell[c].knows[(c + 1) % CELLS] = 0; cell[c].knows[(c + 2) % CELLS] = 0; \
		cell[c].reserved = 0; cell[c].rank = 0; cell[c].unasked = OTHERS(c); \
		learn(c, m, n); forgotten = forgotten || !ANY(REMEMBERS); judge() }

/* From the latest backup with a move, or from one that is older than any rank. */
#define RESTORE(c, m) RESTORE_AS(c, m, cell[c].backups[m] - 1) RESTORE_AS(c, m, move[m].number)

#define STEPS(c) \
	STEPS_WITH(c, (c + 1) % CELLS) \
	STEPS_WITH(c, (c + 2) % CELLS) \
	RESTORE(c, 0) RESTORE(c, 1) RESTORE(c, 2) RESTORE(c, 3) RESTORE(c, 4) \
	:: d_step { OWES(c) && READY(KNOWN(c).to) -> learn(KNOWN(c).to, cell[c].known, cell[c].number); judge() } \
	:: d_step { SERVES(c) && answers < ANSWERS -> \
		answers++; cell[c].now++; assert(cell[c].now + cell[c].offset > highest || forgotten); \
		highest = cell[c].now + cell[c].offset; latest = cell[c].number } \
	:: d_step { SERVES(c) && HOLDS(c) -> \
		cell[c].deleted = true; end_offer(c); \
		cell[c].known = (kept(keeps_moves) -> cell[c].known : 0); cell[c].number = (kept(keeps_moves) -> cell[c].number : 0); judge() } \
	:: d_step { c == 1 && READY(c) && !cell[c].namesake && !cell[c].known && (!cell[c].reserved || !kept(reserves)) -> cell[c].namesake = true; judge() }

active proctype world() {
	d_step {
		move[CREATION].number = 1;
		learn(0, CREATION, 1); cell[0].now = SKEW; cell[1].backups[0] = 1; cell[2].backups[0] = 1
	}
end:
	do
	STEPS(0) STEPS(1) STEPS(2)
	STEPS_OF(2) STEPS_OF(3) STEPS_OF(4)
	od
}
