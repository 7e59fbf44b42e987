/* Clusters follow one another at the same addresses: by restores of any backup, under right or fast clocks, and by drills. The
 * volumes of any of them are mounted again at any time. One server keeps a file of each, and it restarts or runs on. An operator
 * may overrule it, and so return to an earlier cluster. Another server has no file. A thief has a server's key.
 *
 * It judges which cluster serves, and not order: only the latest does, and the server's word never holds that one up. */

#include "judge.pml"

mtype = {
	by_name,     /* A file lists its cluster's ancestors. */
	by_time,     /* Of two restores with an ancestor in common, the later replaces the earlier. */
	seen,        /* A restore that the server has seen is the latest, whatever its date. */
	witness,     /* The server holds up the restart of a store that it refuses. */
	running,     /* It does so too if it has never stopped. */
	quiet_drill, /* A drill has no ancestry. */
	outlive,     /* The server keeps an operator's return in its file. */
	count,       /* Of two returns, it can tell the later. */
	two_keys     /* One server does not halt a store that runs. */
};

#define CLUSTERS 4
#define FUTURE   9
#define outlived(x, y) turns[CLUSTERS * (x) + (y)]

byte made = 1, latest, drills, returns;
byte ancestry[CLUSTERS], restored[CLUSTERS], turns[CLUSTERS * CLUSTERS];
byte a, m, against;
bool met, cluster_right;

#define replaces(x, y) (has(ancestry[x], y) && kept(by_name) || \
	(ancestry[x] & ancestry[y]) != 0 && kept(by_time) && !has(ancestry[x], y) && !has(ancestry[y], x) && restored[x] > restored[y])

/* Finds the files that stand against a. */
inline weigh() {
	against = 0;
	for (m : 0 .. made - 1) {
		if
		:: m != a && (outlived(m, a) > outlived(a, m) || outlived(a, m) == 0 && replaces(m, a)) -> against = against | 1 << m
		:: else
		fi
	}
}

/* The server may have been down during a restore, if that is rightly dated and follows none that is not, nor a return. */
inline restore(date, saw) {
	ancestry[made] = ancestry[a] | 1 << a; restored[made] = date; latest = made;
	for (m : 0 .. made - 1) {
		if
		:: saw && kept(seen) && !has(drills, m) -> outlived(made, m) = 1
		:: else
		fi
	}
	met = met || date == FUTURE; made++
}

init {
end:
	do
	:: atomic {
		select(a : 0 .. CLUSTERS - 1);
		if
		:: a >= made || has(drills, a)
		:: else ->
			weigh();
			if
			:: made < CLUSTERS -> restore(made, true)
			:: made < CLUSTERS -> restore(FUTURE, true)
			:: made < CLUSTERS && !met -> restore(made, false)
			:: made < CLUSTERS ->
				ancestry[made] = (kept(quiet_drill) -> 0 : ancestry[a] | 1 << a); restored[made] = made;
				drills = drills | 1 << made; made++
			:: against != 0 && returns < 2 -> /* The operator overrules the server at a's members. */
				for (m : 0 .. made - 1) {
					if
					:: has(against, m) && kept(outlive) -> outlived(a, m) = (kept(count) -> outlived(m, a) + 1 : 1)
					:: else
					fi
				}
				latest = a; returns++; met = true
			:: cluster_right = (against != 0 && kept(witness)) == (a != latest); assert(cluster_right) /* a starts, and the servers too. */
			:: cluster_right = (against != 0 && kept(running)) == (a != latest); assert(cluster_right) /* Only the other server does. */
			:: a == latest -> cluster_right = kept(two_keys); assert(cluster_right)                    /* The thief speaks. */
			fi
		fi;
		a = 0; m = 0; against = 0; cluster_right = false
	}
	od
}
