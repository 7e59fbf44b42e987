/*
 * One ID in a cell that is lost in the end. Before that it is created there without asking, advanced, deleted and sent away, while a
 * second cell takes over the first's pasts, removes it, or adds it again. Other IDs are advanced too, and the cell may be too old to send
 * a summary. Afterwards the second or a third removes it. The ID is then created in the second, or in a cell that has heard only the
 * second. Or it comes back by a restore of the second, from a backup that is older than the first's link. It must not go back.
 * Nor may the second answer under the first's ID while that has a tenant.
 *
 * A past is an offset, as in pasts.pml. The cell is lost only once the second or the third has heard its last header, and an operator's
 * word is true. Without that header no rule can help: see journal/bugs/emptied-for-good.md.
 *
 * The promise has two exceptions. A cell declines it to one whose promise it has. And a cell that is too old, or is asked by one that
 * has had no part in a move, agrees without promising. The product then lacks the rule excused_is_unbound, which is the known issue VA8.
 */

#include "judge.pml"

mtype = {
	silent_is_lost,  /* A cell that cannot be asked is removed only as lost, though it was empty when it was last heard. */
	believes_losses, /* Another cell's summary of a lost one counts, whatever this cell knew of that. */
	asks_for_bound,  /* If a lost cell has sent no summary, the operator gives one. */
	shares_summary,  /* A header carries the summaries of other cells. */
	heeds_losses,    /* A restored cell puts its tenants above the summary of a cell that has been lost since the backup. */
	stays_retired,   /* A cell that has promised it takes no tenant. */
	needs_promise,   /* Only that promise, or its loss, lets another answer under its ID. */
	awaits_new_link, /* Only a later add ends the promise, and no late header does. */
	declined_is_unbound,   /* A cell that has declined is not answered for. */
	excused_is_unbound,    /* Nor is one that has agreed without promising. */
	lost_heir_has_witness, /* The first takes its heir for lost only if a third cell has removed that too. */
	same_promise,          /* A restored heir asks the first, unless that has kept the very promise of the backup. */
	binds_later_heirs /* The promise extends to each cell that the first hears of meanwhile. */
};

#define MOST 2

bool tells, cluster_has, off, moved, heard = true; /* Of the first cell. */
byte offset, others, reopensAt;
bool emptied, removed, runsOn, retired, lost, told; /* What the second knows of it. */
byte inherited, summary, addedAt;
bool thirdLost, thirdTold;                 /* And the third. */
byte thirdSummary;
bool laterAnswers, awaitsLater; /* A cell that is linked later answers under the first's ID, and has its promise. */
bool heirGone;
byte savedPromise, savedInherited; /* In a backup of the second. */

#define SUMMARY (tells -> max(offset, others) : 0)
#define GUESS (lost -> summary : 0)

active proctype world() {
	if :: tells = true :: skip fi;
end:
	do
	:: d_step { !off && !cluster_has && !(reopensAt > 0 && kept(stays_retired)) && !awaitsLater -> cluster_has = true }
	:: d_step { !off && cluster_has && offset < MOST -> offset++; highest = offset; heard = false }
	:: d_step { !off && !removed && others < MOST -> others++ }
	:: d_step { !off && cluster_has -> cluster_has = false }
	:: d_step { !off && cluster_has -> cluster_has = false; moved = true }
	:: d_step { !off -> heard = true; summary = SUMMARY; told = tells }
	:: d_step { !off -> heard = true; thirdSummary = SUMMARY; thirdTold = tells }
	:: d_step { kept(shares_summary) -> summary = max(summary, thirdSummary) }
	:: d_step { !off && !cluster_has -> inherited = offset; emptied = true }
	:: atomic { !off && !heirGone -> /* The second removes it while it answers. */
		if
		:: !cluster_has && moved && tells -> reopensAt = addedAt + 1; retired = true
		:: !cluster_has -> retired = reopensAt > 0 && retired || !kept(declined_is_unbound)
		:: !cluster_has -> retired = reopensAt > 0 && retired || !kept(excused_is_unbound)
		:: cluster_has -> retired = !kept(needs_promise)
		fi;
		inherited = offset; removed = true; emptied = !cluster_has; runsOn = cluster_has }
	:: d_step { removed && retired && savedPromise == 0 -> savedPromise = addedAt + 1; savedInherited = inherited }
	:: d_step { !off && savedPromise > 0 && reopensAt > 0 && (reopensAt == savedPromise || !kept(same_promise)) -> assert(savedInherited >= highest) }
	:: d_step { !laterAnswers -> heirGone = true; savedPromise = 0; retired = false }
	:: d_step { !off && (heirGone || !kept(lost_heir_has_witness)) -> reopensAt = 0 }
	:: d_step { !off && addedAt < MOST -> addedAt++; removed = false; runsOn = false; retired = false }
	:: d_step { !off && (!removed && addedAt >= reopensAt || !kept(awaits_new_link)) -> /* It hears a header of the second. */
		awaitsLater = awaitsLater || reopensAt > 0 && laterAnswers && kept(binds_later_heirs); reopensAt = 0 }
	:: d_step { removed && retired && moved -> laterAnswers = true } /* The later cell hears the second. */
	:: d_step { !off && laterAnswers -> laterAnswers = false; awaitsLater = false } /* It adds the first. */
	:: d_step { !off && heard -> off = true }
	:: d_step { off -> /* The second removes it now. */
		if :: !told && kept(asks_for_bound) -> summary = offset; told = true :: else fi;
		lost = lost || !emptied || kept(silent_is_lost); removed = true; runsOn = false;
		if :: thirdSummary <= summary -> assert(max(inherited, GUESS) >= highest) :: else fi }
	:: d_step { off -> /* The third does. */
		if :: !thirdTold && kept(asks_for_bound) -> thirdSummary = offset; thirdTold = true :: else fi; thirdLost = true }
	:: d_step { thirdLost && removed -> /* The second hears the third, and the ID is created. */
		lost = lost || kept(believes_losses) || !emptied || thirdSummary > summary; summary = max(summary, thirdSummary);
		assert(max(inherited, GUESS) >= highest);
		assert(max(inherited, (kept(shares_summary) -> GUESS : 0)) >= highest) }
	:: d_step { thirdLost && thirdSummary >= summary -> /* The second is restored, and hears of the first only from the third. */
		assert((kept(heeds_losses) -> thirdSummary : 0) >= highest) }
	:: d_step { (removed && retired && moved || laterAnswers) && !off -> assert(!cluster_has) }
	od
}
