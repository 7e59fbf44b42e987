/*
 * One ID in a cell that is lost in the end. Before that it is created there without asking, advanced and deleted, while a second cell
 * takes over the first's pasts, or removes it by force. Afterwards the second removes it, with or without force. The ID is then created
 * in the second, or in a third that has heard only the second, which is now silent. It must not go back.
 *
 * A past is an offset, as in pasts.pml. A cell is lost, or falls silent, only once its last header has been heard.
 */

#include "judge.pml"

mtype = {
	reopens,        /* A header that shows a new tenant ends a cell's standing as emptied. */
	asks_again,     /* A cell that had tenants at its removal is asked at a repeat, which needs force if it is silent. */
	shares_summary  /* A header carries the summaries of lost cells. */
};

#define MOST 3

bool has, off, told = true;             /* Of the first cell. */
byte offset, gains;
bool emptied, removed, runsOn, lost;    /* What the second knows of it. */
byte inherited, summary, gainsThen;

#define GUESS (lost -> summary : 0)

active proctype world() {
end:
	do
	:: d_step { !off && !has && gains < MOST && !(removed && !runsOn) -> has = true; gains++; told = false }
	:: d_step { !off && has && offset < MOST -> offset++; highest = offset; told = false }
	:: d_step { !off && has -> has = false }
	:: d_step { !off -> told = true; summary = offset; emptied = emptied && !(gains > gainsThen && kept(reopens)) }
	:: d_step { !off && !has -> inherited = offset; emptied = true; gainsThen = gains }
	:: d_step { !off -> inherited = offset; removed = true; runsOn = has; emptied = false }
	:: d_step { !off && told -> off = true }
	:: d_step { off && (emptied || removed && !(runsOn && kept(asks_again))) -> removed = true; runsOn = false }
	:: d_step { off -> lost = lost || !emptied; removed = true; runsOn = false }
	:: d_step { off && removed && !runsOn -> assert(max(inherited, GUESS) >= highest) }
	:: d_step { off && removed && !runsOn -> assert(max(inherited, (kept(shares_summary) -> GUESS : 0)) >= highest) }
	od
}
