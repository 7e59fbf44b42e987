/* A store of three or four members runs below the floor. Its members stop, and start from any build: one that cannot run the
 * floor, the release that can but raises nothing by itself, or this one. Any number of disks go back to any earlier log.
 *
 * Below the floor a command is confirmed before any server has a mark of it, so old disks can undo it unseen. That stands for all the
 * wrong answers of the old versions, and an advance for any command. This model shows that none is undone if this build had any part
 * in it, that the middle release can always come back, and that no version is raised beside an old member that runs. It takes a
 * restart and a commit for single steps: see quorums.pml. */

#include "judge.pml"

mtype = {
	not_below,     /* This build grants and commits nothing but the raise while its catalog is below the floor. */
	by_catalog,    /* It goes by the catalog, and not by whether it has raised the version before. */
	shuns_old,     /* It takes no part with a build that cannot run the floor. */
	shuns_middle,  /* Nor with the middle release, while that is below the floor and no catalog in reach is at it. */
	reads_log,     /* That release does not say its version. A member with no catalog that tells reads its log, and does not trust it. */
	by_era,        /* A catalog at the floor does not answer for a later era, which may have lost the raise. */
	restart_first, /* A restart, which dismisses the old server, comes before the raise. */
	only_floor,    /* The raise goes to the floor, and not to the newest version. */
	awaits_old     /* No restart below the floor begins while an old member is heard. */
};

#define DOWN 0
#define OLD 1
#define MIDDLE 2
#define THIS 3

/* A log is a set of these entries. A later log has a higher rank. */
#define RAISED 1
#define ADVANCE 2
#define BEYOND 4 /* A raise past the floor. */
#define LATER 8  /* A restart that has lost a raise. */
#define rank(log) ((log & LATER) + (log & RAISED) * 2 + (log & ADVANCE) / 2)

#define N 4
#define majority ((members + 1) / 2 + 1)
#define below(log) ((log & RAISED) == 0)

byte members, build[N], disk[N], blackouts, phase, i;
byte team;       /* The members that form the working store, or none. */
byte leader;     /* Its leader's build. */
byte log;        /* Its log. */
byte count, builds, best; /* Scratch: of the members that gather. */
byte own;                 /* Scratch: all the entries that those of this build have. */
bool old_server = true; /* The primary is from before any restart by this build, and keeps no mark. */
bool marked, promised, raised_once;

#define with(b) has(builds, b)

/* Some running members elect a leader, which has their latest log. */
inline gather() {
	team = 0; count = 0; builds = 0; best = 0; own = 0;
	for (i : 0 .. N - 1) {
		if
		:: build[i] != DOWN ->
			team = team | 1 << i; count++; builds = builds | 1 << build[i];
			if :: rank(disk[i]) > rank(best) -> best = disk[i] :: else fi;
			if :: build[i] == THIS -> own = own | disk[i] :: else fi
		:: true
		fi
	}
	if :: with(OLD) -> leader = OLD :: with(MIDDLE) -> leader = MIDDLE :: with(THIS) -> leader = THIS :: else fi
}

inline commit(entries) {
	log = log | entries;
	for (i : 0 .. N - 1) {
		if :: has(team, i) -> disk[i] = log :: else fi
	}
}

#define runs(b) (build[0] == b || build[1] == b || build[2] == b || build[3] == b)
#define trusted (own == 0 && best != 0 && !kept(reads_log) || !below(own) && !kept(by_era))
#define shunned (with(THIS) && (with(OLD) && kept(shuns_old) || with(MIDDLE) && below(best) && kept(shuns_middle) && !trusted))
#define too_new (with(OLD) && !below(best))
#define awaited (leader == THIS && below(best) && (runs(OLD) || runs(MIDDLE)))
#define objected (marked && (best & ADVANCE) == 0)
#define serves (team != 0 && (leader != THIS || !below(log) || !kept(not_below) || raised_once && !kept(by_catalog)))

inline disband() { team = 0; builds = 0; leader = 0; log = 0 }

init {
	if :: members = 3 :: members = 4 fi;
end:
	do
	:: atomic { /* In a blackout, any disk may give way to an earlier one. */
		phase == 0 && blackouts < 4 ->
		blackouts++; disband(); phase = 1;
		for (i : 0 .. members - 1) {
			build[i] = DOWN;
			if
			:: (disk[i] & ADVANCE) != 0 && !below(disk[i]) -> disk[i] = disk[i] & ~ADVANCE
			:: disk[i] != 0 -> disk[i] = 0
			:: true
			fi
		}
		i = 0
	}
	:: atomic { /* The members start, each from any build, or stay down. */
		phase == 1 ->
		phase = 0;
		for (i : 0 .. members - 1) {
			if :: true :: build[i] = OLD :: build[i] = MIDDLE :: build[i] = THIS fi;
			bool cluster_is_readable = build[i] != MIDDLE || (disk[i] & BEYOND) == 0;
			assert(cluster_is_readable);
			cluster_is_readable = false
		}
		i = 0
	}
	:: atomic { /* The store restarts. */
		team == 0 && phase == 0 ->
		gather();
		if
		:: count < majority || shunned || too_new || objected || awaited && kept(awaits_old) -> disband()
		:: else ->
			bool old_cluster_has_stopped = !awaited;
			assert(old_cluster_has_stopped);
			old_cluster_has_stopped = false;
			log = best; commit((below(best) && raised_once -> LATER : 0));
			if
			:: leader == THIS && !kept(restart_first)
			:: else -> old_server = below(log) && leader != THIS
			fi
		fi;
		count = 0; best = 0; own = 0; i = 0
	}
	:: atomic { /* This build's leader raises the version. */
		leader == THIS && below(log) ->
		commit((kept(only_floor) -> RAISED : RAISED | BEYOND));
		raised_once = true; i = 0
	}
	:: atomic { /* An operator advances the tenant. */
		serves && !promised && with(THIS) ->
		commit(ADVANCE);
		promised = true; marked = !below(log) && !old_server; i = 0
	}
	:: atomic { /* The tenant is served with this build's help. */
		serves && with(THIS) ->
		bool above_all_before = !promised || (log & ADVANCE) != 0;
		assert(above_all_before);
		above_all_before = false
	}
	od
}
