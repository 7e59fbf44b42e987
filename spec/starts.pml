/* Processes start with empty disks, old disks or another cluster's, any number at once. They tell each other of members,
 * join a running store, restart one, or form a new cluster. This model shows that a process never changes store, and
 * that no store loses a confirmed command while it hears a process that remembers the command, or by restarting from
 * a minority of its disks.
 *
 * The model begins after a history in which the members were changed and a tenant was then advanced. disks.pml covers
 * what can happen during such a history, and shows that one old disk alone can start no second store. */

#define ADDRESSES 4
#define FAULTS    2 /* How often a process stops, and starts again with any disk. One more may do so while others are forming. */
#define NEW_LOGS  2 /* How many restarts and formings there are. */

#include "judge.pml"

mtype = {
	name_first,      /* A membership counts only if it comes from the cluster whose name the member has. */
	listed_only,     /* An empty member takes a cluster's name only from members that list it. */
	listen_first,    /* Empty members do not form a cluster while they hear a process that remembers one. */
	forming_ends,    /* A member that has begun to form a cluster leaves Raft in the same step in which it hears of another. */
	attempt_empty,   /* A disk that holds only an attempt to form a cluster, of whatever age, counts as empty. */
	best_log,        /* A restart takes the latest log of all the members that it hears, though the holder may not vote. */
	server_witness,  /* A restart waits while a server that it hears has seen an entry which its log lacks. */
	server_members,  /* It also waits while such a server has seen a settled change which its log lacks, however late that log is. */
	settled_stays,   /* A membership displaces another only if it includes the other's last settled change. */
	stale_leaves,    /* A member whose log lacks a settled change that it has been told of stops serving. */
	stale_never_led, /* Such a log is not elected, however late it is. */
	join_same_store, /* A member joins only through one that agrees with it on the latest membership. */
	view_stays       /* A server refuses a view that lacks a settled change which the server has seen. */
};

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define majority(set, all) (2 * size((set) & (all)) > size(all))
#define each(test) (test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3)

/* Every log that there has been, as the catalog after its last entry. A later log has a higher number. Log 0 is an empty disk. */
#define HEAD    6 /* The real store's log. */
#define FOREIGN 7 /* Another cluster's, which has taken address 0. */
#define ATTEMPT 8 /* The first entry of a cluster that never formed, on one of the first three addresses. */
#define LOGS    (ATTEMPT + NEW_LOGS + 1)
typedef Log {
	unsigned cluster : 2;
	unsigned members : 4;
	unsigned lineage : 11; /* The logs that changed the members. */
	unsigned settled : 4;  /* The last of those that every member had saved. */
	unsigned updated : 4;  /* The last log that altered the membership or opened an era. It stands for the membership. */
	unsigned advanced : 1
};
Log log[LOGS];
byte last = ATTEMPT;

byte disk[ADDRESSES];
byte latest[ADDRESSES]; /* The latest membership that the process has heard of, or 0. Its cluster is the process's. */
byte serving;           /* The processes that are proven, and grant leases. */
byte forming;           /* The processes that have entered Raft to form a cluster. */
byte view = HEAD;       /* The view of a server that never stops. */
byte faults;

/* What the judge knows. */
byte faithful;    /* The members that have held the real store's log ever since they last started. */
byte warned;      /* The processes that have heard from a faithful member since they last started. */
unsigned excused : 11; /* The logs that began while nobody who knew better was heard. */

byte m, n, set, willing, heard, best; /* These last only for one step. */

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

inline maybe_add(to, from, v) {
	if
	:: has(from & ~to, v) -> to = to | 1 << v
	:: skip
	fi
}

inline choose_among(to, from) { to = to | (from) & 1 << m; maybe_add(to, (from), 0); maybe_add(to, (from), 1); maybe_add(to, (from), 2); maybe_add(to, (from), 3) }

/* The processes in set hear each other, and any of the rest. */
inline listen() {
	heard = set;
	if
	:: size(set) >= 2 -> choose_among(heard, 15); maybe_add(heard, 31, ADDRESSES)
	:: else
	fi
}

inline make(l, parent, new_members, is_settled) {
	log[l].cluster = log[parent].cluster; log[l].advanced = log[parent].advanced; log[l].updated = l;
	log[l].lineage = log[parent].lineage; log[l].settled = log[parent].settled; log[l].members = new_members;
	if
	:: new_members != log[parent].members -> log[l].lineage = log[l].lineage | 1 << l
	:: else
	fi;
	if
	:: is_settled -> log[l].settled = (new_members != log[parent].members -> l : parent)
	:: else
	fi
}

#define includes(a, b) (has(log[a].lineage, log[b].settled) || !kept(settled_stays))
#define supersedes(a, b) (includes(a, b) && (!includes(b, a) || log[a].updated > log[b].updated))
#define name(v) log[latest[v]].cluster
#define formed(v) (log[disk[v]].cluster != 0)
#define stale(v) (latest[v] != 0 && !has(log[disk[v]].lineage, log[latest[v]].settled))

/* Every change of members had settled before the advance, so a log that lacks one is a second store's. */
#define second(l) (log[l].cluster == 1 && !has(log[l].lineage, log[HEAD].settled))

/* Process n tells process m of the latest membership that it knows. */
inline tell() {
	if
	:: latest[m] == 0 && (has(log[latest[n]].members, m) || !kept(listed_only)) -> latest[m] = latest[n]
	:: latest[m] != 0 && name(m) == name(n) && supersedes(latest[n], latest[m]) -> latest[m] = latest[n]
	:: latest[m] != 0 && name(m) != name(n) && !kept(name_first) && latest[n] > latest[m] -> latest[m] = latest[n]
	:: else
	fi;
	if
	:: latest[m] != 0 && kept(forming_ends) -> forming = forming & ~(1 << m)
	:: else
	fi;
	if
	:: has(faithful, n) && name(m) == name(n) -> warned = warned | 1 << m
	:: else
	fi;
	if
	:: stale(m) && kept(stale_leaves) || !has(log[latest[m]].members, m) -> serving = serving & ~(1 << m)
	:: else
	fi
}

#define with_n(v) (has(serving, v) && disk[v] == disk[n])
#define commits (has(serving, n) && majority(each(with_n), log[disk[n]].members))

/* Process m takes the log of n, whose store has committed its nonce. A running member does the same when n leads a later era. */
inline join() {
	if
	:: commits && has(log[disk[n]].members, m) && name(m) == name(n) && (!has(serving, m) || disk[m] < disk[n]) &&
	   (latest[m] == latest[n] || !kept(join_same_store)) ->
		disk[m] = disk[n]; serving = serving | 1 << m
	:: else
	fi
}

#define votes(v) (formed(v) || disk[v] == ATTEMPT && !kept(attempt_empty) || has(forming, v))
#define agrees(v) (votes(v) && latest[v] == latest[m])
#define holds(v) (has(heard, v) && agrees(v) && !(stale(v) && kept(stale_never_led)) && (has(set, v) || kept(best_log)))
#define offer(v) best = (holds(v) && disk[v] > best -> disk[v] : best)
#define server_objects (view > best && kept(server_witness) || !includes(best, view) && kept(server_members))
#define hears_server has(heard, ADDRESSES)
#define same_name(v) (name(v) == name(m))

/* The processes in set restart the store. They hear those in heard, and so have learned what those have to tell. */
#define has_told(v) (!has(heard, v) || !same_name(v) || !formed(v) || !supersedes(latest[v], latest[m]))
#define remembers(v) (has(heard, v) && log[disk[v]].advanced && same_name(v) && !stale(v))
inline restart() {
	offer(0); offer(1); offer(2); offer(3);
	if
	:: best != 0 && has(set, m) && each(has_told) == 15 &&
	   majority(set, log[best].members) && (best >= latest[m] || !kept(stale_never_led)) && !(hears_server && name(m) == 1 && server_objects) ->
		last++; make(last, best, log[best].members, false);
		if
		:: !hears_server && !each(remembers) && majority(set & each(formed), log[best].members) ||
		   has(excused, best) && !(second(best) && hears_server) -> excused = excused | 1 << last
		:: else
		fi;
		enter()
	:: else
	fi
}

/* The first three addresses have empty disks, and their first command lines. They have entered Raft, and now elect. */
#define named(v) (latest[v] != 0)
inline form() {
	if
	:: !hears_server && !(heard & each(named)) || !kept(listen_first) ->
		last++; make(last, 0, set, true); log[last].cluster = 3;
		excused = excused | (!hears_server && !(heard & each(named))) << last;
		enter()
	:: else
	fi
}

inline enter() {
	for (n : 0 .. ADDRESSES - 1) {
		if
		:: has(set, n) -> disk[n] = last; latest[n] = last; serving = serving | 1 << n; forming = forming & ~(1 << n)
		:: else
		fi
	}
}

/* Process m starts again, on any disk that its address has had, or as part of the other cluster. */
inline fail() {
	choose(n, 0, last);
	if
	:: n == 0 || has(log[n].members, m) ->
		faults++; disk[m] = n; latest[m] = log[n].updated;
		forming = forming & ~(1 << m); serving = serving & ~(1 << m); faithful = faithful & ~(1 << m); warned = warned & ~(1 << m)
	:: else
	fi
}

/* The server takes a whole view from n. */
inline follow() {
	if
	:: has(serving, n) && name(n) == 1 && disk[n] > view && (includes(disk[n], view) || !kept(view_stays)) -> view = disk[n]
	:: else
	fi
}

/* A client was served after the advance, and asks again. A second store is excused only if it began in isolation, and only
 * until it is warned. */
#define innocent(v) (has(excused, disk[v]) && !(second(disk[v]) && has(warned | faithful, v)))
inline judge() {
	for (n : 0 .. ADDRESSES - 1) {
		if
		:: has(serving, n) && log[disk[n]].cluster != 2 && !log[disk[n]].advanced && !innocent(n) -> receive(2, highest); receive(1, highest)
		:: else
		fi;
		/* A member of the real store that went by another cluster's members would stop for good. */
		assert(!(has(log[HEAD].members, n) && name(n) == 2))
	};
	if
	:: second(view) -> receive(2, highest); receive(1, highest)
	:: else
	fi;
	m = 0; n = 0; set = 0; willing = 0; heard = 0; best = 0
}

active proctype world() {
	atomic {
		make(1, 0, 7, true); log[1].cluster = 1;
		if
		:: make(2, 1, 6, false); make(3, 2, 6, true); make(4, 3, 14, false); make(5, 4, 14, true)   /* Address 3 replaces 0. */
		:: make(2, 1, 15, false); make(3, 2, 15, true); make(4, 3, 14, false); make(5, 4, 14, true) /* The same, adding first. */
		fi;
		make(HEAD, 5, 14, false); log[HEAD].updated = 5; log[HEAD].advanced = 1;
		make(FOREIGN, 0, 1, true); log[FOREIGN].cluster = 2;
		log[ATTEMPT].members = 7;
		for (n : 1 .. 3) { disk[n] = HEAD; latest[n] = 5 };
		serving = 14; faithful = 14; n = 0
	};
end:	do
	:: atomic {
		choose(m, 0, ADDRESSES - 1);
		if
		:: faults < FAULTS + (forming == 7 && m == 3) -> fail()
		:: choose(n, 0, ADDRESSES - 1);
			if
			:: formed(n) || named(n) && formed(m) -> tell()
			:: join()
			:: m == 0 -> follow()
			fi
		:: last < LOGS - 1 && votes(m) -> willing = each(agrees) & log[latest[m]].members; choose_among(set, willing >> m << m); listen(); restart()
		:: m == 0 && !(7 & each(named)) -> forming = 7
		:: last < LOGS - 1 && m == 0 && forming == 7 -> set = 7; listen(); form()
		fi;
		d_step { judge() }
	}
	od
}
