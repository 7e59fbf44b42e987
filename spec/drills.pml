/* An empty cluster becomes a drill, and its member and its server learn that at their own pace. A caller that was given no ID asks
 * either at any time, and names any ID that an answer has shown. It may be of a release that knows nothing of drills.
 * It judges whether the drill serves that caller. */

#include "judge.pml"

mtype = {
	needs_id,     /* A drill refuses every request that has no ID. */
	quiet_member, /* A member that knows of no groups tells such a caller no ID. */
	quiet_server  /* Nor does a server. */
};

#define MEMBER 0
#define SERVER 1

bool has_groups[2], learned, cluster_right;

inline ask(process, rule) {
	if
	:: !has_groups[process] -> learned = learned || !kept(rule)
	:: has_groups[process] -> cluster_right = !learned && kept(needs_id); assert(cluster_right)
	fi
}

init {
end:
	do
	:: has_groups[MEMBER] = true
	:: has_groups[MEMBER] -> has_groups[SERVER] = true
	:: atomic { ask(MEMBER, quiet_member) }
	:: atomic { ask(SERVER, quiet_server) }
	od
}
