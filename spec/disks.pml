/* The store's members change, and the store restarts from disks of which one may be old. This model shows that a
 * restart always stops the store that was running, so that two stores never serve side by side. It also shows that a
 * restart finds a command that every member has saved, once any removed member has saved its removal.
 *
 * With the quorums of quorums.pml, these rules matter only once two disks are old. To keep the search small, this model counts
 * no vacant seat, and its one old disk stands for two.
 *
 * From horizon.pml the model takes that a store which has restarted issues above all earlier ones. From members.pml it
 * takes that leases come only from the latest membership or the one before. */

#define ADDRESSES 4
#ifndef ENTRIES
#define ENTRIES   3 /* The first log takes one, and so does each change, restart and command. One more restart follows. */
#endif

/* One rule shows only in a longer story, so the search also follows this one order of entries, from three members: an
 * addition, a change, a restart that fails to open its era, a command. */
#define STORY_ENTRIES 5
bool story;
#define may_append(step) (story -> last == step : last < ENTRIES)

#include "judge.pml"

mtype = {
	every_member,    /* The next change waits until every member has saved this one, and not just a majority. */
	removed_member,  /* It also waits for the member that this one removed. */
	truly_destroyed, /* A disk that the operator has declared destroyed is never started again. */
	agree_on_latest, /* In a restart, members vote only if they agree on the latest membership, and for no log that is older than it. */
	latest_members,  /* Only members of that membership vote, and a log that holds it counts their votes by it, committed or not. */
	one_old_disk     /* A disk goes back in time only if every other old disk has taken a leader's log since. */
};

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define majority(set, all) (2 * size((set) & (all)) > size(all))
#define each(test) (test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3)

/* Every log that there has ever been, as the catalog after its last entry. Log 0 is an empty disk. */
typedef Log {
	unsigned era : 3;
	unsigned base : 3;     /* The log that was known to be committed when the last entry was appended. */
	unsigned members : 4;
	unsigned previous : 4; /* The members before the last change. */
	unsigned unsaved : 4;  /* Those that have yet to save the last change. */
	unsigned since : 3;    /* The log that made that change. */
	unsigned prior : 3;    /* The log that made the change before. That change has settled. */
	unsigned lineage : 7;  /* The logs that made all the changes. */
	unsigned changed : 3;  /* The later of since and the last log with which a restart updated the membership. */
	unsigned command : 1   /* It holds the command. */
};
Log log[STORY_ENTRIES + 1];
byte last;            /* The newest log. */
byte head, committed; /* The leader's log in the era that opened last, and its committed part. */
byte commits;         /* Every log that has ever been committed. */
#define rank(l) (log[l].era * 8 + (l)) /* Raft's order of logs. */

byte disk[ADDRESSES];
byte sure;    /* The addresses whose disks say that their last entry is committed. */
byte old;     /* The addresses whose disks have gone back in time. */
byte running; /* The processes that take part in the era that opened last. */
bool spread;  /* Every member has saved the command. */
#define applied(m) (has(sure, m) -> disk[m] : log[disk[m]].base)

/* These last only for one step. */
byte m, n, k, set, latest, willing;
hidden byte was_disk, was_sure, was_old, was_running;

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

inline copy(to, from) {
	log[to].era = log[from].era; log[to].command = log[from].command;
	log[to].members = log[from].members; log[to].previous = log[from].previous; log[to].unsaved = log[from].unsaved;
	log[to].since = log[from].since; log[to].changed = log[from].changed;
	log[to].prior = log[from].prior; log[to].lineage = log[from].lineage
}

inline append(parent, known) { last++; copy(last, parent); log[last].base = known }

inline write(member, l, is_sure) { disk[member] = l; sure = sure & ~(1 << member) | (is_sure) << member }

inline join() { running = running | 1 << m; old = old & ~(1 << m) }

#define removed (log[head].previous & ~log[head].members)
#define awaited (log[head].unsaved & ~(kept(removed_member) -> 0 : removed))
#define settled (kept(every_member) -> awaited == 0 : majority(~awaited, log[head].members) && !(awaited & removed))

/* A newcomer has caught up before it is added. At first all members are alike, so the first change needs no choice among them. */
inline change() {
	choose(m, (last == 1 -> 2 + story : 0), ADDRESSES - 1);
	if
	:: size(log[head].members ^ 1 << m) >= 2 && majority(running, log[head].members) ->
		if
		:: !has(log[head].members, m) -> join(); write(m, head, 1)
		:: else
		fi;
		append(head, head); head = last;
		log[head].previous = log[head].members; log[head].members = log[head].members ^ 1 << m;
		log[head].prior = log[head].since; log[head].lineage = log[head].lineage | 1 << head;
		log[head].unsaved = log[head].members | log[head].previous; log[head].since = head; log[head].changed = head
	:: else
	fi
}

/* A process that is not running in the era must join it, which takes a majority of the others. */
inline replicate() {
	choose(m, 0, ADDRESSES - 1);
	if
	:: has(log[head].members | log[head].unsaved, m) && (has(running, m) || majority(running, log[committed].members)) ->
		join(); write(m, head, committed == head)
	:: !has(running, m) && has(commits, disk[m]) -> sure = sure | 1 << m /* Another process has told it so. */
	:: else
	fi
}

/* The operator declares a disk destroyed. Its address may come back with an empty one. */
inline destroy() {
	choose(m, 0, ADDRESSES - 1);
	if
	:: has(log[head].unsaved, m) ->
		log[head].unsaved = log[head].unsaved & ~(1 << m); running = running & ~(1 << m); old = old & ~(1 << m);
		write(m, disk[m] * !kept(truly_destroyed), has(sure, m) && !kept(truly_destroyed))
	:: else
	fi
}

/* In a restart, the processes in set enter a new era and elect the log of m, which m may have handed over to one of them.
 * They go by one latest membership, of which any process may have told them. A log is stale if it lacks a settled change. */
#define includes(a, b) has(log[a].lineage, log[b].prior)
#define accepts(v) (includes(latest, applied(v)) && (!includes(applied(v), latest) || rank(latest) >= rank(log[applied(v)].changed)))
#define stale(v) (!includes(counted(v), latest))
#define counted(v) (has(log[disk[v]].lineage & ~log[applied(v)].lineage, log[latest].since) && kept(latest_members) -> disk[v] : applied(v))
#define votes(v) (disk[v] != 0 && (rank(disk[v]) <= rank(disk[m]) || stale(v)) && (accepts(v) || !kept(agree_on_latest)) && (has(log[latest].members, v) || !kept(latest_members)))
#define stands (has(commits, latest) && log[latest].changed == latest && disk[m] != 0 && accepts(m) && !stale(m) && rank(disk[m]) >= rank(latest))
#define elected(set) (!(set & ~willing) && majority(set, log[counted(m)].members))
#define may_open(set) (majority(set, log[disk[m]].members) || !kept(latest_members))

inline canvass() { willing = (stands -> each(votes) : 0) }

#define may_go_back(v) (!(old & ~(1 << (v))) || !kept(one_old_disk))

/* A disk goes back to any log at all. */
inline go_back(v, l, is_sure) { write(v, l, is_sure && has(commits, l)); old = old | 1 << v; running = running & ~(1 << v) }

/* A restart commits its first entry by the members that elected it. Its membership then counts as updated, whether the
 * restart has kept an unsettled change or lost one, though its era may never open. */
inline commit_only() {
	for (m : 0 .. ADDRESSES - 1) {
		if
		:: has(set, m) -> write(m, last, 0)
		:: else
		fi
	}
	log[last].changed = last; commits = commits | 1 << n | 1 << last; old = 0
}

/* The leader may fail before it opens the era, and so leave a log that outranks all others. */
inline restart() {
	if
	:: skip
	:: choose(n, 0, ADDRESSES - 1); choose(m, 1, last); choose(k, 0, 1);
		if
		:: may_go_back(n) && has(log[m].members, n) -> go_back(n, m, k)
		:: else
		fi
	fi;
	choose(m, 0, ADDRESSES - 1); choose(latest, 1, last); canvass(); choose(set, 3, (willing -> 15 : 3));
	if
	:: elected(set) && !(old & ~set) ->
		running = running & ~set; n = disk[m]; k = counted(m);
		if
		:: has(set, m)
		:: else -> choose(m, 0, ADDRESSES - 1); m = (has(set, m) -> m : (has(set, 0) -> 0 : (has(set, 1) -> 1 : 2)))
		fi;
		append(n, k); log[last].era = last; write(m, last, 0);
		if
		:: skip
		:: commit_only()
		:: !story && (majority(set, log[n].members) || !kept(latest_members)) -> log[last].changed = last; log[last].base = n; head = last; committed = n; commits = commits | 1 << n; running = set
		fi
	:: else
	fi
}

#define lags(v) (log[applied(v)].since != log[committed].since)
#define survives(rest) (majority(rest, log[head].members) || majority(rest, log[committed].members) || majority(rest & each(lags), log[committed].previous))

/* If a new era could open while the old store survives, the new store would serve one client and then the old store
 * another. If the new era lacked the command, which may be an advance, timestamps would go back too. */
inline judge_restarts() {
	for (m : 0 .. ADDRESSES - 1) {
		for (latest : 1 .. last) {
			canvass(); set = willing; /* Every subset of the willing is tried. */
			do
			:: set == 0 -> break
			:: else ->
				if
				:: elected(set) && may_open(set) && (survives(running & ~set) || spread && !log[disk[m]].command) ->
					receive(2, highest); receive(1, highest)
				:: else
				fi;
				set = (set - 1) & willing
			od
		}
	}
}

/* This tries every restart that could come next, with each old disk in turn, and puts the disks back as they were. */
inline judge() {
	judge_restarts();
	was_sure = sure; was_old = old; was_running = running;
	for (n : 0 .. ADDRESSES - 1) {
		was_disk = disk[n];
		for (k : 2 .. 2 * last + 1) {
			if
			:: may_go_back(n) -> go_back(n, k / 2, k % 2); judge_restarts()
			:: else
			fi
		}
		disk[n] = was_disk; sure = was_sure; old = was_old; running = was_running
	}
}

#define follows(v) (disk[v] == head && has(running, v))
/* A disk must also say that the change is committed. That is slack: within these bounds, latest_members would be enough. */
#define saved(v) (has(running, v) && log[applied(v)].since == log[head].since)

/* The leader acts as soon as it may, since acting later allows nothing more. */
inline lead() {
	if
	:: majority(each(follows), log[log[head].base].members) -> committed = head; commits = commits | 1 << head
	:: else
	fi;
	if
	:: committed == head ->
		log[head].unsaved = log[head].unsaved & ~each(saved);
		spread = spread || log[head].command && !(log[head].members & ~each(follows)) && !(log[head].unsaved & removed)
	:: else
	fi
}

inline clear() { m = 0; n = 0; k = 0; set = 0; latest = 0; willing = 0 }

active proctype world() {
	atomic {
		last = 1; head = 1; committed = 1; commits = 2;
		if :: set = 7; story = true :: set = 7 :: set = 15 fi;
		log[1].members = set; log[1].previous = set; log[1].base = 1; log[1].since = 1; log[1].changed = 1; log[1].prior = 1; log[1].lineage = 2;
		disk[0] = 1; disk[1] = 1; disk[2] = 1; disk[3] = has(set, 3); sure = set; running = set; set = 0
	};
end:	do
	:: d_step { judge(); clear() }
	:: atomic {
		if
		:: (may_append(1) || may_append(2)) && committed == head && settled -> change()
		:: may_append(4) && committed == head && !log[head].command -> append(head, head); head = last; log[head].command = 1
		:: may_append(3) -> restart()
		:: replicate()
		:: !story && committed == head && log[head].unsaved -> destroy()
		fi;
		d_step { lead(); clear() }
	}
	od
}
