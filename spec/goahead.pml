/* A restore's command looks at one old address, while the new store takes the file and waits. An old member may start at any time,
 * answer slowly or not at all, and stop again. The command may die or be paused, and its go-ahead may be late, or wait in the
 * leader's queue. Time passes in ticks, each as long as a go-ahead's life.
 *
 * It judges the moment at which the leader proposes the restore: the command has lived within that life, and no old member was in
 * reach when the last looks were due, or has taken a connection. It takes a member that is cut off for stopped. */

#include "judge.pml"

mtype = {
	go_ahead,     /* The store never ends a wait by itself. */
	own_clock,    /* A go-ahead's life counts from a reading of the leader's clock, and not from its arrival. */
	in_queue,     /* The leader checks that life when it proposes. */
	fresh_look,   /* The go-ahead needs a look that began once the store was ready. */
	after_pause,  /* A pause of the command voids its looks. */
	failed_holds, /* A look that fails has decided nothing. */
	open_holds,   /* Nor has one that is connected, and awaits its answer. */
	owed          /* What took a connection holds the restore, even once it has gone. */
};

#define TICKS 4
#define NEVER 9

byte now, lived;       /* When the command last ran. */
bool old, met, missed; /* An old member runs. It has taken a connection. It has run ever since a look became due. */
bool ready, dead, paused, asking, unsettled, found, clear;
byte until = NEVER;    /* Of the go-ahead. */
bool sent, queued, done, cluster_right;

inline looks_fall_due(rule) { missed = old; clear = clear && !kept(rule) }

init {
end:
	do
	:: atomic { !done ->
		if
		:: now < TICKS -> now++; lived = (dead || paused -> lived : now)
		:: old = !old; missed = false
		:: dead = true
		:: !dead && !paused -> paused = true
		:: !dead && paused ->
			paused = false; lived = now;
			if
			:: !sent -> looks_fall_due(after_pause)
			:: else
			fi
		:: !ready -> ready = true; looks_fall_due(fresh_look)
		:: !dead && !paused && !sent ->
			if
			:: !asking && !old -> clear = true; unsettled = unsettled && kept(owed)
			:: !asking && old -> asking = true; met = true; unsettled = kept(open_holds)
			:: asking && old -> asking = false; found = true
			:: asking -> asking = false; unsettled = kept(failed_holds); clear = !kept(failed_holds)
			:: ready && clear && !unsettled && !found -> sent = true; until = now + 1
			fi
		:: !queued && sent && (now <= until || !kept(own_clock)) -> queued = true; until = (kept(own_clock) -> until : now + 1)
		:: queued && (now <= until || !kept(in_queue)) || ready && !kept(go_ahead) ->
			done = true;
			cluster_right = now <= lived + 1 && !met && !missed;
			assert(cluster_right)
		fi
	}
	od
}
