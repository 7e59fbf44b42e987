/*
 * Operators create one tenant ID in two linked cells at once. At most one may get it.
 *
 * A cell has two members that may lead, and one that has been deposed need not know. A leader asks the other cell before it proposes
 * a creation. An answer may take any time to come, and an entry that was proposed may be committed later, even by the next leader.
 * A creation that an operator forces past a silent cell is left out.
 */

#include "judge.pml"

mtype = {
	asks_first,     /* A leader proposes a creation only once the other cell has said that the ID is free. */
	notes_intent,   /* It notes its intent before it asks, and answers from its intents too. */
	keeps_intent,   /* It keeps the intent until the entry is applied, even if the operator gives up. */
	same_term,      /* It proposes only if it has led without a break since it noted the intent. */
	still_leads,    /* It answers only once a majority has confirmed that it leads, */
	has_caught_up   /* and it has applied all that earlier leaders will have committed. */
};

#define ELECTIONS 3

typedef Member { bool believes, intent, asking, cleared }
typedef Cell {
	Member member[2];
	byte leader;
	bool created;
	bool proposed, inherited /* The log has an uncommitted creation by this leader, or by an earlier one. */
}
Cell cell[2];
byte elections, clusters_with_the_id;

#define M(c, m) cell[c].member[m]
#define LEADS(c, m) (cell[c].leader == m)
#define MAY_ANSWER(c, m) (M(c, m).believes && (LEADS(c, m) || !kept(still_leads)) && (!cell[c].inherited || !kept(has_caught_up)))
#define SAYS_FREE(c, m) (MAY_ANSWER(c, m) && !cell[c].created && !M(c, m).intent)

#define MEMBER_STEPS(c, m) \
	:: d_step { M(c, m).believes && LEADS(c, m) && !M(c, m).asking && !M(c, m).intent -> M(c, m).intent = kept(notes_intent); M(c, m).asking = true } \
	:: d_step { M(c, m).asking && (SAYS_FREE(1 - c, 0) || SAYS_FREE(1 - c, 1) || !kept(asks_first)) -> M(c, m).cleared = true } \
	:: d_step { M(c, m).cleared && M(c, m).believes && LEADS(c, m) -> cell[c].proposed = true; M(c, m).asking = false; M(c, m).cleared = false } \
	:: d_step { !(LEADS(c, m) && cell[c].proposed) || !kept(keeps_intent) -> /* It yields, or the operator gives up. */ \
		M(c, m).intent = false; M(c, m).asking = false; M(c, m).cleared = false } \
	:: d_step { M(c, m).believes && !LEADS(c, m) -> \
		M(c, m).believes = false; M(c, m).intent = false; \
		if :: kept(same_term) -> M(c, m).asking = false; M(c, m).cleared = false :: else fi } \
	:: d_step { !M(c, m).believes && elections < ELECTIONS -> \
		elections++; cell[c].leader = m; M(c, m).believes = true; \
		cell[c].inherited = cell[c].inherited || cell[c].proposed; cell[c].proposed = false }

#define STEPS(c) \
	MEMBER_STEPS(c, 0) MEMBER_STEPS(c, 1) \
	:: d_step { cell[c].inherited -> cell[c].inherited = false } \
	:: d_step { cell[c].proposed || cell[c].inherited -> \
		cell[c].created = true; cell[c].proposed = false; cell[c].inherited = false; \
		clusters_with_the_id = cell[0].created + cell[1].created; assert(clusters_with_the_id <= 1) }

active proctype world() {
	d_step { M(0, 0).believes = true; M(1, 0).believes = true }
end:
	do
	STEPS(0) STEPS(1)
	od
}
