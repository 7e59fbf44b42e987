/* A server has a file of one cluster, which may be damaged. Another, unrelated cluster has the same addresses, and gets its groups
 * at some time. Its members apply that at their own pace, and the server hears any of them.
 *
 * It judges whether the server joins a cluster that had its groups before the server asked, and not order. */

#include "judge.pml"

mtype = {
	say_unsure,  /* A member whose catalog has no groups says that it may lag, and the server does not go by that answer. */
	read_first,  /* It is sure only after a read that began once the question had come. */
	count_damage /* A file that cannot be read stands for a cluster that had tenants. */
};

bool committed, applied[2], wasCurrent[2], damaged, asked, groups_before;
byte m;

inline join() { assert(!groups_before) }

init {
	if :: damaged = true :: skip fi;
end:
	do
	:: committed = true
	:: !asked -> asked = true; groups_before = committed;
		if :: kept(read_first) -> wasCurrent[0] = false; wasCurrent[1] = false :: else fi
	:: select(m : 0 .. 1);
		if
		:: applied[m] = committed
		:: wasCurrent[m] = applied[m] == committed /* A read. */
		:: asked ->
			if
			:: damaged && !kept(count_damage) || !applied[m] && (wasCurrent[m] || !kept(say_unsure)) -> join()
			:: else
			fi
		fi
	od
}
