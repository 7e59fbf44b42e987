/*
 * A cell is restored, and its operator later returns to the old cluster, and adds that again. One tenant moves between that cell and two
 * others. The old cluster may have decided a move that has not arrived. Once it has been added again and has heard of that, no two cells
 * may serve the tenant. Before that, only it may be the second.
 *
 * A move is one step here, but for that one. The ranks of restored cells, and late messages, are in cells.pml.
 */

#include "judge.pml"

mtype = {
	returned_asks,  /* A cluster that hears of its later generation asks the others what has moved. */
	fences_returned /* Until then they take no move from it. */
};

#define MOVES 3
#define OLD 3 /* Cell 0 is the later cluster once there is one. */

mtype:phase = { original, restored, added, returned };
mtype:phase phase = original;

byte holder[4], number[4]; /* The latest move that each knows. */
byte moves, leavingFor;

#define SERVES(c) (holder[c] == c)
#define IS_UP(c) (c != 0 || phase != added)
#define MOVE(c, d) :: d_step { SERVES(c) && IS_UP(c) && IS_UP(d) && moves < MOVES -> \
	moves++; number[c]++; holder[c] = d; number[d] = number[c]; holder[d] = d }
#define ASK(c) if :: number[c] > number[0] -> number[0] = number[c]; holder[0] = holder[c] :: else fi
#define DELIVER if :: leavingFor != 0 && number[OLD] > number[leavingFor] -> number[leavingFor] = number[OLD]; holder[leavingFor] = leavingFor :: else fi

active proctype world() {
	byte clusters;
end:
	do
	MOVE(0, 1) MOVE(0, 2) MOVE(1, 0) MOVE(1, 2) MOVE(2, 0) MOVE(2, 1)
	:: atomic { phase == original -> /* The backup is of now. The old cluster may go on to decide one move. */
		holder[OLD] = holder[0]; number[OLD] = number[0];
		if :: SERVES(0) -> leavingFor = 1; holder[OLD] = 1; number[OLD]++ :: skip fi;
		if :: SERVES(0) -> number[0] = number[0] + MOVES + 1 :: else fi;
		phase = restored }
	:: d_step { phase == restored -> phase = added }
	:: d_step { phase == added && !kept(fences_returned) -> DELIVER }
	:: d_step { phase == added ->
		holder[0] = holder[OLD]; number[0] = number[OLD];
		if :: kept(returned_asks) -> ASK(1); ASK(2) :: else fi;
		if :: number[0] == number[OLD] -> DELIVER :: else fi;
		phase = returned }
	:: d_step { clusters = (SERVES(0) && IS_UP(0)) + SERVES(1) + SERVES(2); assert(clusters <= 1); clusters = 0 }
	od
}
