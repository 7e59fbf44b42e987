/* A backup of any cluster is restored into an empty one, again and again: for real, as a drill, or by a command that is called off and
 * leaves a pending receipt. The operator may type any time for the old cluster's end, and may lack the receipts. Any cluster may run
 * again later, and call or be called.
 *
 * A drill begins a new line of clusters, and a real restore continues that of its backup. This model shows that the latest of a
 * line is never halted, and that a cluster halts when any later one of its line calls. It assumes
 * that the new clusters' clocks order the restores. successor.pml models the timing of the calls. */

#include "judge.pml"

mtype = {
	own_time,     /* Two restores are ordered by when they took place, and not by the time that an operator typed. */
	drill_lineage,/* The backup of a drill is not related to the receipts of the cluster that it copied. */
	drill_origin, /* Nor does a drill halt for a successor of that cluster. */
	pending,      /* A pending receipt's cluster is not named in calls. */
	by_name,      /* A cluster halts for a call that names it. */
	by_ancestry,  /* It also halts for a later restore with which it shares an ancestor. */
	founder       /* Each cluster keeps the first of its line, since it may forget its predecessors. */
};

#define CLUSTERS 4
#define NONE     7
#define FUTURE   9

byte now;
byte live = 1, latest = 1, drills; /* Sets of clusters: those with groups, and the latest of each line. */
byte line[CLUSTERS], from[CLUSTERS] = NONE, restored[CLUSTERS], stopped[CLUSTERS], predecessors[CLUSTERS];
byte first[CLUSTERS] = NONE;
byte receipt[CLUSTERS];            /* The lineage in the receipt of a restore into each cluster. */
byte a, b, c, lineage;
bool halts, cluster_right;

#define origin(x, rule) (has(drills, x) && kept(rule) -> NONE : from[x])
#define ancestry(x, rule) ((1 << origin(x, rule) | 1 << first[x] | predecessors[x]) & ~(1 << NONE))

/* These restore a backup of a into b. */
inline find_lineage() { lineage = 1 << a | ancestry(a, drill_lineage) }

inline begin() { now++; live = live | 1 << b; latest = latest | 1 << b; from[b] = a; restored[b] = now }

inline restore(has_receipts, typed) {
	find_lineage();
	predecessors[b] = predecessors[a] | 1 << a;
	for (c : 0 .. CLUSTERS - 1) {
		if
		:: has_receipts && c != b && (receipt[c] & lineage) != 0 && (has(live, c) || !kept(pending)) ->
			predecessors[b] = predecessors[b] | 1 << c
		:: else
		fi;
		latest = (line[c] == line[a] -> latest & ~(1 << c) : latest)
	}
	first[b] = (kept(founder) -> (first[a] == NONE -> a : first[a]) : NONE);
	begin(); line[b] = line[a]; stopped[b] = (typed -> FUTURE : now); receipt[b] = lineage
}

/* a calls b, which may have the address of any of its predecessors. */
inline call() {
	halts = (has(ancestry(a, drill_origin), b) && kept(by_name) ||
		(ancestry(a, drill_origin) & ancestry(b, drill_origin)) != 0 && kept(by_ancestry) && !has(ancestry(b, drill_origin), a) &&
		(kept(own_time) -> restored[a] : stopped[a]) > restored[b]) && predecessors[a] != 0;
	if
	:: has(latest, b) -> cluster_right = !halts
	:: else -> cluster_right = halts || line[a] != line[b] || restored[a] < restored[b] || predecessors[a] == 0
	fi;
	assert(cluster_right)
}

init {
end:
	do
	:: atomic {
		select(a : 0 .. CLUSTERS - 1);
		select(b : 0 .. CLUSTERS - 1);
		if
		:: has(live, a) && !has(live, b) ->
			if
			:: restore(true, false)
			:: restore(true, true)
			:: restore(false, false)
			:: restore(false, true)
			:: begin(); drills = drills | 1 << b; line[b] = b; receipt[b] = 0
			:: find_lineage(); receipt[b] = lineage /* The command is called off. */
			fi
		:: has(live, a) && has(live, b) && a != b -> call()
		:: a == b -> predecessors[a] = 0 /* tso member forget-replaced */
		:: else
		fi;
		a = 0; b = 0; c = 0; lineage = 0; halts = false
	}
	od
}
