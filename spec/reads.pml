/* A member of four reads the revoked keys. Its log holds a revocation and then a change of members, and it cannot tell whether
 * they are committed. If the change is, a majority of the new members may have committed a second revocation, which that log
 * lacks. One member, perhaps the reader, may have been restored from a snapshot of its memory, and answers for a shorter log. */

#include "judge.pml"

mtype = {
	pending_keys, /* A read counts as revoked the keys of the entries that it passes over. */
	old_members,  /* A quorum of the catalog's members must have saved nothing beyond those entries. */
	vacant_seat   /* That quorum shares two members with any of the new members', so they need not be asked. */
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
byte j;

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define majority(set) ((size(set) + kept(vacant_seat)) / 2 + 1)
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
	if
	:: committed == CHANGE && size(holding(SECOND) & new) >= majority(new) -> committed++
	:: true
	fi;
	highest = (committed == SECOND -> 2 : min(committed, 1)); /* How many revocations an operator may have been told of. */

	do
	:: passed < min(said[0], CHANGE) -> passed++
	:: break
	od;
	set = matching & OLD;
	if
	:: size(set) >= majority(OLD) || !kept(old_members) -> assert((kept(pending_keys) -> min(passed, 1) : 0) >= highest)
	:: else
	fi
}
