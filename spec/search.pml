/* A tenant moves four times among three cells, and is never deleted. A client that has all three searches for it. Each question is
 * answered, and each answer heard, at any later moment. One that would be served is held up. It judges whether the client
 * concludes that no cell has the tenant. */

#include "judge.pml"

mtype = {
	leaves_word, /* A cell that the tenant has left says where it went. */
	expects,     /* The destination says "arriving" from before the tenant leaves, and the client then waits. */
	asks_again,  /* After any change of an answer, every cell is asked again. */
	no_circle    /* The answers must not lead in a circle. */
};

#define CELLS 3
#define NONE 3     /* As an answer: the cell knows nothing. */
#define ARRIVING 4

byte moves, holder, reserved = NONE, went_to[CELLS] = NONE;

/* A question is ASKED, then ANSWERED with reply. It is fresh if it was sent after the last news. */
#define IDLE 0
#define ASKED 1
#define ANSWERED 2
byte question[CELLS], reply[CELLS], answer[CELLS] = NONE, i;
bool fresh[CELLS], current[CELLS], cluster_right;

#define next(c) (c < CELLS -> answer[c] : NONE)
#define ends(c) (next(next(next(c))) >= NONE)

inline step(c) {
	if
	:: reserved == NONE && holder != c && moves < 4 -> reserved = c; moves++
	:: reserved != NONE && holder == c -> went_to[c] = (kept(leaves_word) -> reserved : NONE); holder = NONE
	:: reserved == c && holder == NONE -> holder = c; reserved = NONE; went_to[c] = NONE
	:: question[c] == IDLE -> question[c] = ASKED; fresh[c] = true
	:: question[c] == ASKED && holder != c ->
		question[c] = ANSWERED;
		reply[c] = (reserved == c && kept(expects) -> ARRIVING : went_to[c])
	:: question[c] == ANSWERED ->
		if
		:: reply[c] != answer[c] && kept(asks_again) -> for (i : 0 .. CELLS - 1) { fresh[i] = false; current[i] = false }; i = 0
		:: else
		fi;
		answer[c] = reply[c]; current[c] = fresh[c];
		question[c] = IDLE; reply[c] = 0; fresh[c] = false
	fi
}

init {
end:
	do
	:: atomic { step(0) }
	:: atomic { step(1) }
	:: atomic { step(2) }
	:: atomic { current[0] && current[1] && current[2] && answer[0] != ARRIVING && answer[1] != ARRIVING && answer[2] != ARRIVING &&
		(ends(0) && ends(1) && ends(2) || !kept(no_circle)) -> assert(cluster_right) }
	od
}
