/* One incarnation's rounds of renewals, and its dismissal. No clock is read: a member releases the incarnation as soon as it
 * has stopped granting, and the incarnation may believe in its lease for ever. The model that includes this gives MEMBERS (1 or 3). */

mtype = {
	majority_grants,   /* One member's grant confirms no round. */
	majority_reports,  /* One member's report is not a release. */
	stop_granting,     /* A member that has applied Dismissing grants no more. */
	check_each_round,  /* A member checks that it may grant only after the renewal has arrived. */
	apply_then_report, /* A member reports only once its grant path knows of Dismissing. */
	two_entries,       /* Dismissing names no successor, since a member may have saved it and not applied it. */
	proven_first       /* A restarted member grants nothing until it has caught up. */
};

#define majority(set) (has(set, 0) + has(set, 1) + has(set, 2) > MEMBERS / 2)

#define LIVE       0
#define DISMISSING 1
#define DISMISSED  2

byte committed = LIVE; /* The incarnation's state in the log. */
byte applied;          /* The members whose grant paths know of Dismissing. A path may learn it long after its member's core. */
byte reported;         /* The members that have ever said that they have released the incarnation. */
byte checked;          /* The members that have found the incarnation live, ahead of a renewal. Set only if that rule is dropped. */

/* The holder. */
bool lease;   /* Some round has been granted. */
bool round;   /* A round is open. */
byte granted; /* The members that have granted it. */

#define CEILING 3
byte last; /* The primary's allocator. */

inline begin_round() { round = true; granted = 0 }

/* The grants may reach the holder at any time after they are made, or never. */
#define round_won (round && (majority(granted) || !kept(majority_grants) && granted))
inline take_lease() { lease = true; round = false; granted = 0 }

/* A renewal may reach a member at any time after it is sent, again, or never. */
inline member(m) {
	if
	:: d_step {
		round && (has(checked, m) || !(has(applied, m) && kept(stop_granting))) ->
		granted = granted | 1 << m;
		checked = checked & ~(1 << m)
	}
	:: d_step { !kept(check_each_round) && !has(applied, m) -> checked = checked | 1 << m }
	:: d_step { committed != LIVE -> applied = applied | 1 << m }
	:: d_step { has(applied, m) || !kept(apply_then_report) -> reported = reported | 1 << m }
	:: d_step {
		/* The member restarts. Its boot nonce follows every entry committed so far, so once proven it has applied them all. */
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
	:: d_step { committed == LIVE -> committed = (kept(two_entries) -> DISMISSING : DISMISSED) } /* For any reason, or none. */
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
