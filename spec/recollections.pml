/* Two tenants are advanced, and the cluster is backed up, at any time. The store is lost, and its server keeps its files. The
 * operator runs init, or restores any backup, and declares nothing unless the command asks for it.
 * It judges the offsets that the tenants start with: see offsets.pml for the rest. */

#include "judge.pml"

mtype = {
	by_tenant,    /* A file has each advanced tenant's offset, and not only the highest. */
	all_clusters, /* The files of every earlier cluster count, and not only that of the backup's. */
	hold_restore, /* A restore is refused until it covers the files. */
	hold_init     /* An init is refused if they have any offset. */
};

#define CLUSTERS 3
#define at(c, t) (2 * (c) + (t))

byte cluster, savedOf;
byte highest_offset[2], saved[2];
byte file[2 * CLUSTERS];
byte c, t, next[2];

inline begin() {
	cluster++;
	for (t : 0 .. 1) {
		assert(next[t] >= highest_offset[t]);
		highest_offset[t] = next[t]; file[at(cluster, t)] = next[t]; next[t] = 0
	}
}

inline advance(who) { highest_offset[who]++; file[at(cluster, who)] = highest_offset[who] }

init {
end:
	do
	:: d_step { highest_offset[0] < 2 -> advance(0) }
	:: d_step { highest_offset[1] < 2 -> advance(1) }
	:: d_step { saved[0] = highest_offset[0]; saved[1] = highest_offset[1]; savedOf = cluster }
	:: d_step { /* A restore. */
		cluster < CLUSTERS - 1 -> next[0] = saved[0]; next[1] = saved[1];
		for (c : 0 .. cluster) {
			if
			:: kept(hold_restore) && (c == savedOf || kept(all_clusters)) &&
			   (kept(by_tenant) || max(file[at(c, 0)], file[at(c, 1)]) > max(next[0], next[1])) ->
				next[0] = max(next[0], file[at(c, 0)]); next[1] = max(next[1], file[at(c, 1)])
			:: else
			fi
		}
		begin(); skip
	}
	:: d_step { /* An init. */
		cluster < CLUSTERS - 1 && (file[at(cluster, 0)] + file[at(cluster, 1)] == 0 || !kept(hold_init)) -> begin(); skip
	}
	od
}
