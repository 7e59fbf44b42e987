/* An operator's key is revoked, and the store is lost. Any of three servers have kept their files, and tell the new store of them
 * before it gets groups. A thief has the revoked key and a fourth server's key, and names any key as revoked, again and again.
 *
 * It judges which keys the new cluster obeys, and not order. */

#include "judge.pml"

mtype = {
	one_holds,    /* A store without groups takes no command from a key that any server lists. */
	two_revoke,   /* It revokes a key that two servers list. */
	not_one,      /* One server's word revokes nothing. */
	by_server,    /* Two files of one server count as one. */
	before_groups /* Once the store has groups, servers' files hold up no command. */
};

#define STOLEN 0
#define HONEST 1
#define THIEF 3
#define refuses(key) (revoked[key] || kept(one_holds) && listed[key] != 0 && (!cluster_has_groups || !kept(before_groups)))

byte listed[2], words[2]; /* For each key, the servers that list it, and how many the store has counted. */
bool revoked[2], cluster_has_groups, cluster_obeys;
byte files, server;

inline tell(from, key) {
	if
	:: words[key] < 2 && (!has(listed[key], from) || !kept(by_server)) -> words[key]++
	:: else
	fi;
	listed[key] = listed[key] | 1 << from;
	revoked[key] = kept(two_revoke) && words[key] >= (kept(not_one) -> 2 : 1)
}

init {
	select(files : 1 .. 3);
	for (server : 0 .. files - 1) { tell(server, STOLEN) }
end:
	do
	:: d_step { !cluster_has_groups -> tell(THIEF, STOLEN) }
	:: d_step { !cluster_has_groups -> tell(THIEF, HONEST) }
	:: cluster_has_groups = true /* By a new key, if the thief holds up the honest one. */
	:: d_step { !cluster_has_groups || files >= 2 -> cluster_obeys = !refuses(STOLEN); assert(!cluster_obeys) }
	:: d_step { cluster_has_groups -> cluster_obeys = !refuses(HONEST); assert(cluster_obeys) }
	od
}
