/*
 * What three cells do about one ID where they have no record of it. Cells 0 and 1 may each have a tenant of that ID. Cell 0's may be
 * advanced, deleted and forgotten, or move to cell 2. Cell 1 may create the ID, with an answer or by force. Cell 0 is restored from any
 * backup, or goes back to an earlier log, perhaps before it can ask the others.
 *
 * The ID must not go back, a tenant must not return beside its successor or be dropped for a namesake, and cell 1 must not vouch falsely.
 * Comparisons are one step here: common.pml has their races. A header is sent at once, and a cell is silent only after that.
 */

#include "judge.pml"

mtype = {
	tells_advances, /* A forced create starts above what the silent cell has said of its advances. */
	drops_replaced, /* A restored cell drops a tenant whose ID another has made sure to be alone with. */
	keeps_doubted,  /* It drops none that its backup was unsure of. */
	awaits_trust,   /* It waits for a cell that does not trust it yet. */
	waiver_asks,    /* A cell that gives up entries as lost asks the others, as a restored one does. */
	doubts_spread,  /* An ID that is in doubt toward one cell is in doubt toward all. */
	doubt_follows   /* A comparison that hears of a move doubts the ID toward the other cells. */
};

#define NOWHERE 3

byte home = 0, savedHome = NOWHERE; /* Of cell 0's tenant, as that cell believes. */
bool arrived, second, namesakes;    /* Cell 2 has that tenant; cell 1 has one; and it is not that one's successor. */
bool doubts0, doubts2, savedDoubt;  /* Cell 1's toward the others, and what cell 0's backup held. */
bool saved, restored, withholding, trusted = true, deleted;
byte offset0, offset1;
bool clustersAgree;

#define SERVED0 (home == 0 && !withholding)

active proctype world() {
	if
	:: second = true; namesakes = true; doubts0 = true
	:: skip
	fi;
end:
	do
	:: d_step { SERVED0 && !restored && !namesakes -> offset0 = 1; highest = 1 }
	:: d_step { SERVED0 && !restored -> home = NOWHERE; deleted = true }
	:: d_step { SERVED0 && !restored -> home = 2; arrived = true }
	:: d_step { home == NOWHERE && !second && !restored -> second = true; offset1 = offset0 }
	:: d_step { home == NOWHERE && !second && !restored -> second = true; offset1 = (kept(tells_advances) -> offset0 : 0); doubts0 = true }
	:: d_step { second && !namesakes -> assert(offset1 >= highest) }

	:: d_step { doubts0 && !withholding -> doubts0 = home == 0; doubts2 = doubts2 || home == 2 && kept(doubt_follows) }
	:: d_step { doubts2 -> doubts2 = arrived }
	:: d_step { second && !restored && !doubts2 && !(doubts0 && kept(doubts_spread)) -> clustersAgree = !arrived; assert(clustersAgree) }

	:: d_step { !restored -> saved = true; savedHome = home; savedDoubt = doubts0 }
	:: d_step { saved && !restored && !doubts0 -> restored = true; home = savedHome; withholding = true; trusted = false }
	:: d_step { saved && !restored && !doubts0 -> restored = true; home = savedHome; withholding = kept(waiver_asks) }
	:: d_step { !trusted -> trusted = true }
	:: d_step { withholding && !trusted && !kept(awaits_trust) -> withholding = false }
	:: d_step { withholding && trusted ->
		withholding = false;
		if
		:: home == 0 && arrived -> home = 2
		:: home == 0 && !arrived && second && kept(drops_replaced) && !(savedDoubt && kept(keeps_doubted)) ->
			home = NOWHERE; clustersAgree = deleted && !namesakes; assert(clustersAgree)
		:: else
		fi }
	:: d_step { SERVED0 -> clustersAgree = !arrived && (!second || namesakes); assert(clustersAgree) }
	od
}
