/*
 * A tenant moves between two cells, and is advanced in either. Each cell is backed up at any time, and restored from that backup.
 * A restore is told truly of the advances that were commanded in its own cell, and of no others. The tenant must never lose an
 * offset, though both cells may forget that it has moved.
 *
 * A move is one step here, and the ranks of restored cells are as in cells.pml.
 */

#include "judge.pml"

mtype = {
	tells_offsets, /* A cell that has been restored since the asker's backup gives it its offsets. */
	covers_late    /* A backup of withheld tenants does not count the other's latest restore as covered. */
};

#define MOVES 2
#define ADVANCES 2
#define RESTORES 3

typedef Record { byte holder, number, offset, covered }
typedef Cell {
	Record now, backup;
	byte generation, heard; /* The second is the other's, as far as this one knows. */
	byte commanded;
	bool withholding
}
Cell cell[2];
byte moves, advances, restores;

#define C(c) cell[c].now
#define SERVES(c) (!cell[c].withholding && C(c).holder == c)
#define COPY(to, from) to.holder = from.holder; to.number = from.number; to.offset = from.offset; to.covered = from.covered

#define STEPS(c, d) \
	:: d_step { SERVES(c) -> assert(C(c).offset >= highest); highest = C(c).offset } \
	:: d_step { SERVES(c) && advances < ADVANCES -> advances++; C(c).offset = advances; cell[c].commanded = advances } \
	:: d_step { SERVES(c) && !cell[d].withholding && moves < MOVES -> \
		moves++; C(c).number++; C(c).holder = d; C(d).holder = d; C(d).number = C(c).number; C(d).offset = max(C(d).offset, C(c).offset) } \
	:: d_step { cell[c].heard = cell[d].generation } \
	:: d_step { COPY(cell[c].backup, C(c)); \
		cell[c].backup.covered = (cell[c].withholding && kept(covers_late) -> C(c).covered : cell[c].heard) } \
	:: d_step { restores < RESTORES -> \
		restores++; cell[c].generation++; cell[c].withholding = true; \
		COPY(C(c), cell[c].backup); C(c).offset = max(C(c).offset, cell[c].commanded); cell[c].heard = C(c).covered } \
	:: d_step { cell[c].withholding -> \
		if \
		:: C(d).number > C(c).number -> C(c).holder = C(d).holder; C(c).number = C(d).number; C(c).offset = max(C(c).offset, C(d).offset) \
		:: else \
		fi; \
		if :: cell[d].generation > C(c).covered && kept(tells_offsets) -> C(c).offset = max(C(c).offset, C(d).offset) :: else fi; \
		cell[c].heard = cell[d].generation; cell[c].withholding = false; \
		if :: C(c).holder == c -> C(c).number = max(C(c).number, (cell[0].generation + cell[1].generation) * (MOVES + 1)) :: else fi }

active proctype world() {
end:
	do
	STEPS(0, 1) STEPS(1, 0)
	od
}
