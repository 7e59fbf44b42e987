/*
 * Two cells are linked, each at its own time, while operators create and delete one tenant ID in both. A cell that has the tenant
 * may vouch to a caller that the other has none. It must never do so while both have one.
 *
 * A creation is submitted, and applied later. Once a cell is linked it asks first, as in namesakes.pml. A comparison reads its own
 * cell, asks the other, and is recorded, at three moments. A header may come at any later time. Forced creations, restores and third
 * cells are left to the tests of internal/core/cells.
 */

#include "judge.pml"

mtype = {
	doubts_all,    /* A new link doubts every ID. */
	awaits_log,    /* A comparison begins only once the creations that were submitted before the link have been applied. */
	counts_intent, /* It counts an ID that the other cell is creating as being in use. */
	hears_other    /* A cell also doubts what the other does, and everything until it has heard. */
};

#define IDLE 0
#define READ 1
#define ASKED 2

typedef Cell {
	bool alive, linked;
	bool unasked, intent, cleared; /* A creation that was submitted before the link, and one that asks. */
	bool own, theirs, told_clear;
	byte comparing;
	bool found
}
Cell cell[2];
bool cluster_vouches_truly;

#define C cell
#define VOUCHES(c) (C[c].alive && C[c].linked && !C[c].own && (!C[c].theirs || !kept(hears_other)))

#define STEPS(c, d) \
	:: d_step { !C[c].linked -> C[c].linked = true; C[c].own = kept(doubts_all); C[c].theirs = kept(doubts_all) } \
	:: d_step { !C[c].linked -> C[c].unasked = true } \
	:: d_step { C[c].unasked -> C[c].unasked = false; C[c].alive = true } \
	:: d_step { C[c].linked -> C[c].intent = true } \
	:: d_step { C[c].intent && !C[d].alive && !C[d].intent -> C[c].cleared = true } \
	:: d_step { C[c].intent -> C[c].alive = C[c].alive || C[c].cleared; C[c].intent = false; C[c].cleared = false } \
	:: d_step { C[c].alive -> C[c].alive = false } \
	:: d_step { C[c].own && C[c].comparing == IDLE && (!C[c].unasked || !kept(awaits_log)) -> C[c].comparing = READ; C[c].found = C[c].alive } \
	:: d_step { C[c].comparing == READ -> C[c].comparing = ASKED; C[c].found = C[c].found && (C[d].alive || C[d].intent && kept(counts_intent)) } \
	:: d_step { C[c].comparing == ASKED -> C[c].comparing = IDLE; C[c].own = C[c].found; C[c].found = false } \
	:: d_step { C[c].linked && !C[c].own -> C[c].told_clear = true } \
	:: d_step { C[c].told_clear && C[d].linked -> C[d].theirs = false } \
	:: d_step { VOUCHES(c) -> cluster_vouches_truly = !C[d].alive; assert(cluster_vouches_truly) }

active proctype world() {
end:
	do
	STEPS(0, 1) STEPS(1, 0)
	od
}
