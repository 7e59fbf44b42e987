/* One incarnation's lease, from the store's members, and its dismissal.
 * Each round asks for a lease of either length, SHORT or LONG; LONG is the store's cap. The model that
 * includes this gives MEMBERS (1 or 3), the two lengths and MARGIN(length) in ticks, and moves the clocks. */

mtype = {
	majority_grants,   /* One member's grant is not a lease. */
	majority_reports,  /* One member's report is not a release. */
	count_from_send,   /* A lease is counted from when its round was sent. */
	margin,            /* A grant outlasts the lease. */
	asked_length,      /* A member grants the length that the round asks for. */
	latest_grant,      /* A grant extends the member's earlier ones. */
	furthest_expiry,   /* A short grant does not cut an earlier long one short. */
	stop_granting,     /* A member that has applied Dismissing grants no more. */
	check_and_record,  /* A member checks that it may grant, and records the grant, in one step. */
	stop_then_read,    /* A member reads when its grants run out only after it has stopped granting. */
	apply_then_report, /* A member reports only once it has applied Dismissing. */
	wait_for_grants,   /* A member reports only once its grants have run out. */
	wait_after_start,  /* A restarted member assumes that it had just granted. */
	wait_for_cap,      /* A restarted member assumes that its forgotten grant was of the longest length. */
	proven_first       /* A restarted member grants nothing until it has caught up. */
};

#define outlast(length) (length + (kept(margin) -> MARGIN(length) : 0))
#define majority(set) (has(set, 0) + has(set, 1) + has(set, 2) > MEMBERS / 2)

#define LIVE     0
#define DISMISSING 1
#define DISMISSED  2

byte committed = LIVE; /* The incarnation's state in the log. */
byte applied;          /* The members whose grant paths know of Dismissing. A path may learn it long after its member's core. */
byte reported;         /* The members that have ever said "my grants have run out". */
byte grant[3];         /* Ticks until a member's grants run out. */

/* A member's grant path and its core run at once. These two are set only when a rule of the lock between them is dropped. */
byte checked;          /* The members that have found the incarnation live, and have yet to record the grant. */
byte read_early;       /* The members that have found their grants run out, and have yet to report it. */

/* The holder. The spans are in ticks of the primary's clock. */
byte lease;    /* The time left of the lease. */
byte round;    /* The time left of the lease that the open round would give; zero if none is open. */
byte asked;    /* The length that the open round asks for. */
byte granted;  /* The members that have granted that round. */

#define CEILING 3
byte last; /* The primary's allocator. */

inline members_tick() {
	grant[0] = max(grant[0] - 1, 0);
	grant[1] = max(grant[1] - 1, 0);
	grant[2] = max(grant[2] - 1, 0)
}

inline holder_ticks(n) {
	lease = max(lease - n, 0);
	round = (kept(count_from_send) -> max(round - n, 0) : round);
	asked = (round > 0 -> asked : 0);
	granted = (round > 0 -> granted : 0)
}

inline begin_round(length) { round = length; asked = length; granted = 0 }

/* The grants may reach the holder at any time after they are made, or never. */
#define round_won (round > 0 && (majority(granted) || !kept(majority_grants) && granted))
inline take_lease() { lease = round; round = 0; asked = 0; granted = 0 }

#define offered outlast((kept(asked_length) -> asked : SHORT))
#define extended(expiry) (kept(furthest_expiry) -> max(expiry, offered) : offered)

/* A renewal may reach a member at any time after it is sent, again, or never. */
inline member(m) {
	if
	:: d_step {
		round > 0 && (has(checked, m) || !(has(applied, m) && kept(stop_granting))) ->
		grant[m] = (kept(latest_grant) || grant[m] == 0 -> extended(grant[m]) : grant[m]);
		granted = granted | 1 << m;
		checked = checked & ~(1 << m)
	}
	:: d_step { !kept(check_and_record) && !has(applied, m) -> checked = checked | 1 << m }
	:: d_step { !kept(stop_then_read) && grant[m] == 0 -> read_early = read_early | 1 << m }
	:: d_step { committed != LIVE -> applied = applied | 1 << m }
	:: d_step {
		(has(applied, m) || !kept(apply_then_report)) && (grant[m] == 0 || has(read_early, m) || !kept(wait_for_grants)) ->
		reported = reported | 1 << m
	}
	:: d_step {
		/* The member restarts. Its boot nonce follows every entry committed so far, so once proven it has applied them all. */
		grant[m] = (kept(wait_after_start) -> outlast((kept(wait_for_cap) -> LONG : SHORT)) : 0);
		applied = applied & ~(1 << m) | (committed != LIVE && kept(proven_first)) << m
	}
	fi
}

inline store() {
	if
	:: member(0)
#if MEMBERS == 3
	:: member(1)
	:: member(2)
#endif
	:: d_step { committed == LIVE -> committed = DISMISSING } /* For any reason, or none. */
	:: d_step {
		committed == DISMISSING && (majority(reported) || !kept(majority_reports) && reported) ->
		committed = DISMISSED
	}
	:: d_step {
		/* The successor serves another client, from above the ceiling. */
		committed == DISMISSED && highest <= CEILING -> receive(CEILING + 1, highest)
	}
	fi
}
