/* The horizon is the limit on every ceiling. It lets a store that has lost its latest entries, or a
 * new store that has only a backup, work out from the clock how high one group's values can have gone.
 *
 * A tick is one second, and two values. Members are left out: a restart may elect any log that
 * there has ever been, so it may know nothing of earlier restarts. */

#define TICKS 8

#include "judge.pml"

mtype = {
	capped,           /* No ceiling is raised beyond the horizon. */
	restart_lifts,    /* A restart lifts the floor past the horizon. */
	restart_slack,    /* A restart adds a second, by which the store's clocks may disagree. */
	own_ceiling,      /* A restart also lifts the floor to the ceiling, which an earlier restart put beyond the horizon. */
	horizon_stays,    /* A restart does not move the horizon up to that floor. */
	restarts_apart,   /* A restart comes two seconds after the last one, or as spacing.pml allows. */
	right_clock,      /* A restart does not use a slow clock. */
	half_speed,       /* The monotonic clock moves the horizon at half speed. */
	counted_once,     /* Time that the monotonic clock counted is not counted again when a slow wall clock is put right. */
	backup_wall_time, /* A backup holds the time of its last entry, and not the highest time ever. */
	restore_elapsed,  /* A restore adds the time since the backup. */
	restore_slack     /* A restore also adds what a restart may have added, and what the clocks may disagree by. */
};

#define SECOND        2
#define LEAD          2 /* How far the horizon is ahead of the clock. */
#define ROOM          1 /* How far a ceiling is above a floor that was just lifted. */
#define BURST         2 /* How far the horizon is above the ceilings that a restore makes. */
#define RESTORE_SLACK (SECOND + ROOM + SECOND)
#define JUMP          3 /* In ticks: how far ahead the store's clocks may be for one entry. */

/* The catalog. After a restore the horizon is at least base + the time in ticks, which is half speed. */
byte ceiling, limit = LEAD, base;
byte latest; /* The highest time ever. Only broken rules keep it. */

/* An old log. The lower its ceiling, the lower a restart from it ends, so that is taken to be zero. */
bool copied;
byte old_limit, old_latest;

byte clock;             /* True time, in ticks. */
byte since_entry;       /* Ticks since the last entry, by the leader's monotonic clock. */
byte since_restart = 2; /* Ticks since the last restart, counted up to 2. */
bool jumped;            /* Clocks that were ahead have been set back. Old disks are then not survived. */

bool backed_up, restored;
byte backup_limit, backup_time;

byte now, floor; /* These last only for one step. */

inline read_clock(most_behind) {
	now = clock;
	do
	:: now > 0 && clock - now < most_behind -> now--
	:: break
	od
}

/* Every entry does this first. */
inline move_horizon() {
	if
	:: kept(counted_once) -> limit = max(limit + since_entry * (kept(half_speed) -> 1 : SECOND), base + now)
	:: else -> limit = limit + (now + 1 < latest -> (since_entry) : max(now, latest) - latest)
	fi;
	limit = max(limit, now * SECOND + LEAD);
	latest = max(latest, now) * !(kept(counted_once) && kept(backup_wall_time));
	since_entry = 0
}

/* Requests come one after another, so a value that is above the highest is no duplicate either. */
inline serve(value) {
	receive(value, highest);
	received = 0
}

inline restart() {
	read_clock((kept(right_clock) -> 1 : TICKS));
	since_entry = 0; since_restart = 0;
	move_horizon();
	floor = max(ceiling * kept(own_ceiling), limit * kept(restart_lifts) + SECOND * kept(restart_slack));
	ceiling = floor + ROOM;
	limit = max(limit, ceiling * !kept(horizon_stays));
	serve(ceiling)
}

inline restore() {
	read_clock(1);
	floor = backup_limit + (max(now, backup_time) - backup_time) * SECOND * kept(restore_elapsed) + RESTORE_SLACK * kept(restore_slack);
	ceiling = floor + ROOM; limit = ceiling + BURST; base = limit - now;
	latest = now; since_entry = 0; move_horizon();
	copied = false; old_limit = 0; old_latest = 0; /* The old cluster's disks are gone. */
	jumped = false; restored = true; backup_limit = 0; backup_time = 0;
	serve(ceiling)
}

inline raise() {
	floor = ceiling;
	ceiling = max(ceiling, limit + 2 * SECOND * !kept(capped));
	if
	:: ceiling > floor -> serve(ceiling)
	:: else
	fi
}

/* The group uses every value that it is allowed, at once. */
active proctype world() {
end:	do
	:: atomic {
		if
		:: clock < TICKS -> clock++; since_entry++; since_restart = min(since_restart + 1, 2)
		:: read_clock(TICKS); move_horizon(); raise()
		:: !jumped && !backed_up -> jumped = true; now = clock + JUMP; move_horizon(); raise()
		:: !copied -> copied = true; old_limit = limit; old_latest = latest
		:: since_restart >= 1 -> restart()
		:: copied && !jumped && (since_restart == 2 || !kept(restarts_apart)) ->
			ceiling = 0; limit = old_limit; latest = old_latest; restart()
		:: !backed_up ->
			read_clock(TICKS); move_horizon();
			backed_up = true; backup_limit = max(limit, ceiling); backup_time = (kept(backup_wall_time) -> (now) : latest)
		:: backed_up && !restored && backup_time <= clock -> restore()
		fi;
		now = 0; floor = 0
	}
	od
}
