/*
 * One ID in three cells. It is created, advanced, deleted, offered, kept after all, and moved. The third cell is linked late. The first
 * is emptied, switched off and removed, in any order. Before that, a cell is restored from any backup. A cell may be silent for any
 * time, since every step that asks it may wait. The ID must never go back, be served twice, or be lost to an unforced removal.
 *
 * A past is an offset here, and numbers of moves come from one counter: cells.pml has the ranks, and inherits.pml a second restore.
 * The restore is told truly, but without the ID, of the advances in its cell.
 */

#include "judge.pml"

mtype = {
	refuses_unasked, /* A create that asked nobody, since the ID was on its way, is refused though that is over when it applies. */
	asks_to_the_end, /* A create waits for every cell that was linked when it began, though that is removed meanwhile. */
	awaits_restored, /* The word of a restored cell counts only once it has heard from the others. */
	tells_forgotten, /* A cell that is asked for an ID gives the bound of those that it has no record of. */
	takes_over,      /* A cell takes over another's pasts before it removes it. */
	counts_tenants,  /* A cell that has a tenant is not empty. */
	counts_leaving,  /* Nor is one whose tenant has left, and not arrived. */
	counts_intents,  /* Nor is one that is creating a tenant. */
	reopens,         /* A cell that asks about a creation no longer counts as emptied. */
	shuns_removed    /* A cell refuses the creations of one that it has removed. */
};

#define ADVANCES 1
#define CREATES 2
#define MOVES 2
#define NONE 3

typedef Record { bool has; byte offset, least, number, to, linked }
typedef Cell {
	Record now;
	byte removed, emptied; /* A bit for each cell, as in linked. */
	byte declared;         /* What a restore of it would be told. */
	bool off, withholding
}
Cell cell[3];
Record backup, nothing;
byte saved = NONE, source = NONE, target = NONE, creator = NONE, unasked, above;
bool decided, objected, adopts, restored, lives = true;
byte advances, creates, moves, numbers, retired = NONE, i;

#define C(c) cell[c].now
#define BIT(c) (1 << c)
#define UP(c) (!cell[c].off && !cell[c].withholding)
#define LINKED(c, d) (C(c).linked & BIT(d))
#define LEFT(c) (C(c).number > 0 && C(c).to != c)
#define PAST(c) max(C(c).offset, C(c).least)
#define COPY(a, b) a.has = b.has; a.offset = b.offset; a.least = b.least; a.number = b.number; a.to = b.to; a.linked = b.linked
#define EMPTY(d) (!(C(d).has && kept(counts_tenants)) && !(decided && source == d && kept(counts_leaving)) && target != d && \
	!(creator == d && kept(counts_intents)))
#define MAY_RETIRE(d) (d == 0)
#define ALL_LINKED (LINKED(0, 2) || cell[0].removed || cell[2].removed)

inline endCreation() { creator = NONE; unasked = 0; above = 0; objected = false; adopts = false }

inline dropBackup() { COPY(backup, nothing); saved = 0; restored = true; for (i : 0 .. 2) { cell[i].declared = 0 }; i = 0 }

inline takeOver(c, d) {
	if
	:: kept(takes_over) && !C(c).has ->
		C(c).offset = max(C(c).offset, (LEFT(d) -> 0 : C(d).offset)); C(c).least = max(C(c).least, C(d).least);
		if :: C(c).to == d && C(d).number >= C(c).number -> C(c).number = C(d).number; C(c).to = (C(d).to == d -> c : C(d).to) :: else fi
	:: else
	fi;
	cell[c].emptied = cell[c].emptied | BIT(d)
}

#define OWN(c) \
	:: d_step { UP(c) && C(c).has -> \
		assert(PAST(c) >= highest); highest = PAST(c); \
		clusters = 0; for (i : 0 .. 2) { clusters = clusters + (UP(i) && C(i).has) }; assert(clusters == 1); clusters = 0; i = 0 } \
	:: d_step { UP(c) && C(c).has && advances < ADVANCES -> advances++; C(c).offset = advances; cell[c].declared = advances } \
	:: d_step { UP(c) && C(c).has -> C(c).has = false; lives = false; if :: source == c -> source = NONE :: else fi } \
	:: d_step { UP(c) && !C(c).has && !LEFT(c) && creator == NONE && creates < CREATES && ALL_LINKED -> \
		creates++; creator = c; objected = target == c; unasked = (objected -> 0 : C(c).linked) } \
	:: d_step { creator == c && (unasked & (kept(asks_to_the_end) -> 7 : C(c).linked)) == 0 -> \
		if \
		:: !C(c).has && !LEFT(c) && target != c && !(objected && kept(refuses_unasked)) -> \
			C(c).has = true; lives = true; C(c).offset = max(C(c).offset, above); cell[c].declared = max(cell[c].declared, above); \
			if :: adopts -> numbers++; C(c).number = numbers; C(c).to = c :: else fi \
		:: else \
		fi; endCreation() } \
	:: d_step { UP(c) && source == c && !decided -> source = NONE } \
	:: d_step { target == c && source == NONE -> target = NONE } \
	:: d_step { UP(c) && c < 2 && saved == NONE && retired == NONE && ALL_LINKED && !(decided && source == c) -> saved = c; COPY(backup, C(c)) } \
	:: d_step { saved == c && !restored && retired == NONE && source == NONE && target == NONE && creator == NONE -> \
		restored = true; COPY(C(c), backup); COPY(backup, nothing); saved = 0; C(c).least = max(C(c).least, cell[c].declared); cell[c].withholding = true; lives = false; \
		for (i : 0 .. 2) { cell[i].emptied = (i == c -> 0 : cell[i].emptied & ~BIT(c)) }; i = 0 } \
	:: d_step { cell[c].withholding -> \
		for (i : 0 .. 2) { \
			if \
			:: C(i).number > C(c).number -> \
				C(c).number = C(i).number; C(c).to = C(i).to; C(c).has = C(i).to == c; C(c).offset = max(C(c).offset, C(i).offset) \
			:: else \
			fi }; \
		i = 0; cell[c].withholding = false } \
	:: d_step { UP(c) && MAY_RETIRE(c) && ALL_LINKED -> \
		retired = c; cell[c].off = true; dropBackup(); if :: creator == c -> endCreation() :: else fi }

#define PAIR(c, d) \
	:: d_step { creator == c && (unasked & BIT(d)) && !cell[d].off && !(cell[d].withholding && kept(awaits_restored)) -> \
		if \
		:: C(d).has || target == d || LEFT(d) && C(d).number > C(c).number || (cell[d].removed & BIT(c)) && kept(shuns_removed) -> endCreation() \
		:: else -> \
			unasked = unasked & ~BIT(d); adopts = true; \
			above = max(above, (kept(tells_forgotten) -> PAST(d) : C(d).offset)); \
			if :: kept(reopens) -> cell[d].emptied = cell[d].emptied & ~BIT(c) :: else fi \
		fi } \
	:: d_step { UP(c) && UP(d) && C(c).has && LINKED(c, d) && LINKED(d, c) && target == NONE && moves < MOVES && !C(d).has -> \
		moves++; source = c; target = d; cell[d].emptied = cell[d].emptied & ~BIT(c) } \
	:: d_step { UP(c) && source == c && target == d && !decided && LINKED(c, d) -> \
		decided = true; C(c).has = false; C(c).offset = PAST(c); numbers++; C(c).number = numbers; C(c).to = d; \
		cell[c].emptied = cell[c].emptied & ~BIT(d) } \
	:: d_step { UP(c) && UP(d) && source == c && target == d && decided -> \
		C(d).has = true; C(d).offset = max(C(d).offset, C(c).offset); C(d).number = C(c).number; C(d).to = d; \
		decided = false; source = NONE; target = NONE } \
	:: d_step { UP(c) && UP(d) && LINKED(c, d) && MAY_RETIRE(d) && ALL_LINKED && EMPTY(d) -> retired = d; dropBackup(); takeOver(c, d) } \
	:: d_step { UP(c) && LINKED(c, d) && (cell[c].emptied & BIT(d)) && !(decided && source == c && target == d) && (cell[d].off || EMPTY(d)) -> \
		if :: !cell[d].off -> takeOver(c, d) :: else fi; \
		C(c).linked = C(c).linked & ~BIT(d); cell[c].removed = cell[c].removed | BIT(d); \
		clusterTakesIt = lives && (C(d).has || decided && source == d) && (cell[3 - c - d].removed & BIT(d)); assert(!clusterTakesIt) }

byte clusters;
bool clusterTakesIt;

active proctype world() {
	d_step { C(0).has = true; C(0).linked = BIT(1); C(1).linked = BIT(0); C(0).to = 0; C(1).to = 1; C(2).to = 2 }
end:
	do
	:: d_step { !ALL_LINKED -> C(0).linked = 6; C(1).linked = 5; C(2).linked = 3 }
	OWN(0) OWN(1) OWN(2)
	PAIR(0, 1) PAIR(0, 2) PAIR(1, 0) PAIR(1, 2) PAIR(2, 0) PAIR(2, 1)
	od
}
