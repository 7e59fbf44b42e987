/* A member of four reads the revoked keys. Its log holds a revocation and then a change of members, and it cannot tell whether
 * they are committed. If the change is, a majority of the new members may have committed a second revocation, which that log
 * lacks. One member, perhaps the reader, may have been restored from a snapshot of its memory, and answers for a shorter log,
 * of which it has applied less. */

#include "judge.pml"

mtype = {
	pending_keys, /* A read counts as revoked the keys of the entries that it passes over. */
	old_members,  /* A majority of the catalog's members must have saved nothing beyond those entries. */
	new_members,  /* If it passes over a change of members, so must some of the new members, */
	enough,       /* so many that they share two with every majority; */
	most_unaware, /* unless it is a removal, and a majority of the catalog's members have not applied it. */
	spread_first  /* No key is revoked after a removal until a majority of the earlier members have applied it. */
};

#define FIRST 1  /* The places of the three entries. */
#define CHANGE 2
#define SECOND 3

#define OLD 15 /* One bit for each member. The reader is member 0. */
byte new;

byte saved[5]; /* How many of the entries each member has saved. */
byte said[5];  /* What it answers. */
byte committed, passed;
bool restored;
byte aware;    /* The members that have applied the change. */
byte unaware;  /* Those that answer that they have not. */
byte j;

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define majority(set) (size(set) / 2 + 1)
#define enoughOf(set) (kept(enough) -> size(set) - majority(set) + 2 : majority(set))
#define holding(n) ((saved[0] >= n) | (saved[1] >= n) << 1 | (saved[2] >= n) << 2 | (saved[3] >= n) << 3 | (saved[4] >= n) << 4)
#define matching ((said[0] <= passed) | (said[1] <= passed) << 1 | (said[2] <= passed) << 2 | (said[3] <= passed) << 3 | (said[4] <= passed) << 4)

active proctype world() {
	byte set;
	if
	:: new = 7  /* Another member is removed, */
	:: new = 14 /* or the reader is, */
	:: new = 31 /* or one is added. */
	fi;
	for (j : 0 .. 4) {
		if :: saved[j] = 0 :: saved[j] = FIRST :: saved[j] = CHANGE :: saved[j] = SECOND fi;
		said[j] = saved[j];
		do
		:: !restored && said[j] > 0 -> said[j]--
		:: break
		od;
		restored = restored || said[j] != saved[j]
	}

	/* Each entry is committed by a majority of the members before it. */
	do
	:: committed < CHANGE && size(holding(committed + 1) & OLD) >= majority(OLD) -> committed++
	:: break
	od;
	for (j : 0 .. 3) {
		if :: committed == CHANGE && saved[j] >= CHANGE -> aware = aware | 1 << j :: true fi;
		if
		:: !has(aware, j) || said[j] != saved[j] -> unaware = unaware | 1 << j
		:: has(aware, j) && !restored -> unaware = unaware | 1 << j; restored = true
		:: has(aware, j)
		fi
	}
	if
	:: committed == CHANGE && size(holding(SECOND) & new) >= majority(new) &&
	   (new > OLD || size(aware) >= majority(OLD) || !kept(spread_first)) -> committed++
	:: true
	fi;
	highest = (committed == SECOND -> 2 : min(committed, 1)); /* How many revocations an operator may have been told of. */

	do
	:: passed < min(said[0], CHANGE) -> passed++
	:: break
	od;
	set = matching & OLD;
	if
	:: size(set) >= majority(OLD) || !kept(old_members) ->
		set = matching & new;
		if
		:: passed < CHANGE || size(set) >= enoughOf(new) || !kept(new_members) ||
		   new < OLD && size(unaware) >= majority(OLD) - !kept(most_unaware) ->
			assert((kept(pending_keys) -> min(passed, 1) : 0) >= highest)
		:: else
		fi
	:: else
	fi
}
