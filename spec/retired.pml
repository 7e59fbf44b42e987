/* A caller has three cells, and B is silent to it. A and C may remove B, with or without finding it empty, while a tenant moves among
 * the cells that are still linked. The caller hears their words at any later moment. It judges whether the caller leaves out a cell
 * that has the tenant. */

#include "judge.pml"

mtype = {
	found_empty, /* A cell calls B retired only if B had no tenant when it was removed. */
	all_agree    /* The caller leaves B out only if no other cell is still linked to it. */
};

#define A 0
#define C 1
#define B 2

byte holder;
bool removed[2], retired[2], heard[2];

inline step(c) {
	if
	:: holder == c -> holder = 1 - c
	:: holder == c && !removed[c] -> holder = B
	:: holder == B && !removed[c] -> holder = c
	:: !removed[c] -> removed[c] = true; retired[c] = (holder != B || !kept(found_empty))
	:: heard[c] = retired[c]
	fi
}

init {
end:
	do
	:: atomic { step(A) }
	:: atomic { step(C) }
	:: atomic { (heard[A] && heard[C] || (heard[A] || heard[C]) && !kept(all_agree)) -> assert(holder != B) }
	od
}
