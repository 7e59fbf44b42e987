/* A tenant's timestamp is its group's value plus its own offset. The tenant is advanced, deleted and created,
 * while its primary's view lags, the store restarts, and a new store is restored from a backup, and then from a later one.
 *
 * The model takes two results from other models. From quorums.pml: a restart finds every offset that was ever used,
 * though here perhaps only as announced. From horizon.pml: a restart or a restore can work out a horizon that no ceiling has passed. */

#define TICKS    4
#define ADVANCES 2 /* Different targets. The operator may repeat a command any number of times. */

#include "judge.pml"

mtype = {
	within_reach,      /* A floor alone serves only for a target that a restart would pass anyway. */
	offset_fixed,      /* An announcement fixes the offset, and not the target. */
	advance_lifts,     /* An advance lifts the floor to the target, less the offset in use. */
	advance_fences,    /* An advance is confirmed only after a fence, even if the floor is high enough already. */
	create_lifts,      /* Creating a tenant above a target lifts the floor likewise. */
	offset_kept,       /* A deleted tenant keeps its offset. */
	outlasts_backups,  /* It does so even once real time has passed its last timestamp, since an earlier backup has the offset. */
	outlasts_logs,     /* No leader so much as proposes to drop it, since a restart may find a deposed leader's log. */
	restart_watermark, /* A restart lifts the watermark as well as the floors. */
	restart_uses,      /* A restart puts an announced offset in use. */
	uses_absent,       /* It does so even for a tenant that does not exist. */
	backup_current,    /* A backup is read after a quorum read. */
	backup_announced,  /* A backup holds an offset that is only announced. */
	backup_absent,     /* A backup holds the offset of a tenant that does not exist. */
	least_offset,      /* A restore gives every tenant the offset that --advanced-to implies. */
	logged_target,     /* The operator takes --advanced-to from the store's log lines, and not from the commands given since the backup. */
	restore_watermark  /* A restore lifts the watermark too. */
};

#define horizon (now + 2)
#define reach   (now + 1) /* How far a floor may be lifted with no new offset, unless the ceiling is higher. */
#define past(a, b) (((a) > (b)) * ((a) - (b)))

byte now;

/* The catalog. A tenant that does not exist is created in a group that has served nothing yet. */
bool exists = true;
bool unopened; /* The disks hold only an announcement, and the restart that will use it has yet to open its era. */
byte floor, ceiling, watermark;
byte in_use, announced; /* They are equal unless an announcement waits. */
byte deleted_at;        /* A bound on the group values of a tenant that does not exist. Only the dropped rules need it. */
byte sealed_for;        /* The target of the advance that has sealed the tenant, or zero. */

/* What old disks may hold. */
byte ever_used, ever_announced;
bool drop_proposed;

/* The primary's view. Any violation involves two answers, and giving the first one sooner does not remove it,
 * so one view that is copied while it is current and used at any later time stands for every lag. */
byte above, upto, offset; /* The primary may issue the group's values in (above, upto], plus offset. */

byte target, advances = ADVANCES; /* The operator's command. */

bool backed_up, restored;
byte backup_offset, backup_time, advanced_to;

/* The old cluster's last backup is restored after the first only if no offset has come into use since, so --advanced-to is none. */
bool no_advance;
byte later_offset;

#define drops    (!kept(outlasts_backups) || !kept(outlasts_logs))
#define needless (!exists && in_use > 0 && announced == in_use && deleted_at + in_use <= now)

inline lift(to) {
	floor = max(floor, to);
	ceiling = max(ceiling, floor)
}

/* The primary has seen a seal, or it has been dismissed. */
inline fence() {
	above = 0; upto = 0; offset = 0
}

inline catch_up() {
	if
	:: exists && !unopened && !sealed_for -> above = floor; upto = ceiling; offset = in_use
	:: else -> fence()
	fi
}

/* The primary issues its next value, or its last. The floor stands for the allocator too: it never goes back.
 * Requests come one after another, so a value that is above the highest is no duplicate either. */
inline serve() {
	if
	:: above++
	:: above = upto
	fi;
	floor = max(floor, above);
	receive(above + offset, highest); received = 0
}

/* A confirmed advance binds later requests just as a timestamp does. */
inline confirm(promised) {
	highest = max(highest, promised)
}

inline create(beyond) {
	exists = true; lift(watermark); watermark = 0; deleted_at = 0;
	lift(past(beyond, in_use) * kept(create_lifts)); confirm(beyond)
}

/* Advance, or create above a target. */
inline submit() {
	advanced_to = max(advanced_to, target * (backed_up && !kept(logged_target)));
	if
	:: past(target, in_use) > max(reach, ceiling) && kept(within_reach) ->
		announced = max(announced, target - now);
		ever_announced = max(ever_announced, announced)
	:: else ->
		if
		:: !exists -> create(target)
		:: exists && !kept(advance_fences) && floor + in_use >= target -> confirm(target)
		:: else -> sealed_for = target
		fi
	fi
}

inline carry() {
	fence();
	lift(past(sealed_for, in_use) * kept(advance_lifts));
	confirm(sealed_for); sealed_for = 0
}

/* The Saved entry needs no seal. The entry that opens an era does the same. */
inline use() {
	in_use = announced; unopened = false; ever_used = max(ever_used, in_use);
	drop_proposed = false; no_advance = false; later_offset = 0;
	advanced_to = max(advanced_to, (in_use + now) * (backed_up && kept(logged_target)))
}

inline delete() {
	fence();
	exists = false; watermark = ceiling; deleted_at = ceiling * drops; floor = 0; ceiling = 0;
	in_use = in_use * kept(offset_kept); announced = announced * kept(offset_kept)
}

/* The most careful way to drop an offset: the watermark takes its place, and a restart begins the wait again. */
inline drop() {
	watermark = max(watermark, deleted_at + in_use);
	in_use = 0; announced = 0; deleted_at = 0
}

/* The old log or the backup may be from when the tenant existed, or from when it did not. */
inline start_afresh(lifts_watermark) {
	fence();
	sealed_for = 0; floor = 0; ceiling = 0; watermark = 0; deleted_at = 0;
	if
	:: exists = true; lift(horizon)
	:: exists = false; watermark = horizon * lifts_watermark; deleted_at = horizon * drops
	fi
}

/* A restart may lose Saved entries, lose an announcement that was never used, or bring back one that an earlier restart lost. */
inline restart() {
	start_afresh(kept(restart_watermark));
	if
	:: skip
	:: in_use = 0
	fi;
	if
	:: skip
	:: announced = ever_used
	:: announced = ever_announced
	:: drop_proposed -> in_use = 0; announced = 0
	fi;
	unopened = announced > in_use && kept(restart_uses) && (exists || kept(uses_absent))
}

inline back_up() {
	backed_up = true; backup_time = now; no_advance = announced == in_use;
	if
	:: backup_offset = (kept(backup_announced) -> (announced) : in_use) * (exists || kept(backup_absent))
	:: !kept(backup_current) /* A deposed leader has seen no advance. */
	fi
}

/* The old cluster's disks are gone. */
inline restore() {
	later_offset = announced * no_advance;
	start_afresh(kept(restore_watermark));
	in_use = max(backup_offset, past(advanced_to, backup_time) * kept(least_offset));
	announced = in_use; ever_used = in_use; ever_announced = in_use;
	drop_proposed = false; restored = true; backed_up = false; backup_offset = 0; backup_time = 0; advanced_to = 0
}

inline restore_later() {
	start_afresh(kept(restore_watermark));
	in_use = later_offset; announced = in_use; ever_used = in_use; ever_announced = in_use;
	no_advance = false; later_offset = 0
}

inline tick() {
	now++;
	announced = announced - (!kept(offset_fixed) && announced > in_use + 1)
}

active proctype world() {
end:	do
	:: atomic {
		if
		:: now < TICKS -> tick()
		:: catch_up()
		:: above < upto -> serve()
		:: exists && ceiling < horizon -> ceiling = horizon
		:: exists -> fence(); lift(ceiling) /* A failover, a handover or a move. */
		:: advances > 0 ->
			advances--;
			if
			:: target = 3
			:: target = 7
			:: target = 12
			fi
		:: target && !sealed_for -> submit()
		:: sealed_for -> carry()
		:: announced > in_use -> use()
		:: exists && !sealed_for -> delete()
		:: !exists -> create(0)
		:: needless && !kept(outlasts_backups) -> drop()
		:: needless && !kept(outlasts_logs) -> drop_proposed = true
		:: restart()
		:: !backed_up && !restored -> back_up()
		:: backed_up -> restore()
		:: restored && no_advance -> restore_later()
		fi
	}
	od
}
