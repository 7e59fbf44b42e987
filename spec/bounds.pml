/* The catalog's minimum is below every value that a later request gets, whatever any clock reads.
 *
 * One group's primary skips ahead, says so, issues its lowest value, and follows the catalog at its own pace. Its memory is cloned,
 * and both clones run on. Tenants move in, which lifts the floor. The group gets new primaries at the lowest closing ceiling
 * there can be, as after the clocks were set back. A split is the same to one tenant. Reports are late or repeated.
 *
 * clones.pml shows what this model assumes of a round: once one clone has had an exclusive one, the other has none. The maximum
 * needs no model, since it is made of ceilings. */

#include "judge.pml"

mtype = {
	skips,     /* A primary gives up the values that it says it has passed. */
	exclusive, /* It says so only after an exclusive round. */
	own_epoch, /* Its word counts only in its own epoch. */
	not_floor, /* A floor does not count as passed while the primary may not have heard of it. */
	carried    /* A closing ceiling is not below what has been passed. */
};

#define TOP    4
#define EPOCHS 2

byte floor, passed, epoch;     /* The catalog. Any client may have been given passed as the minimum. */
byte report, report_epoch;     /* On its way to the log. */

typedef Clone { bool renews; byte last, skipped, may_tell };
Clone clone[2];
bool cloned;
#define p clone[i]

inline serve() {
	if
	:: p.renews -> p.last = max(p.last, floor) /* It takes a fresh view. */
	:: p.renews && p.skipped < TOP -> p.skipped++; p.last = max(p.last, p.skipped * kept(skips))
	:: p.renews -> /* A round is exclusive, and may confirm a request. */
		p.may_tell = p.skipped; clone[1 - i].renews = false;
		if
		:: p.last < TOP -> p.last++; highest = p.last; assert(highest > passed)
		:: skip
		fi
	:: p.renews -> report = (kept(exclusive) -> (p.may_tell) : p.skipped); report_epoch = epoch
	fi
}

active proctype world() {
	byte i;
	clone[0].renews = true;
end:	do
	:: atomic {
		if
		:: if :: i = 0 :: i = 1 fi; if :: serve() :: skip fi
		:: !cloned ->
			cloned = true; clone[1].renews = true;
			clone[1].last = clone[0].last; clone[1].skipped = clone[0].skipped; clone[1].may_tell = clone[0].may_tell
		:: report_epoch == epoch || !kept(own_epoch) -> passed = max(passed, report)
		:: floor < TOP -> floor++; passed = max(passed, floor * !kept(not_floor))
		:: epoch < EPOCHS ->
			epoch++; floor = max(max(floor, highest), passed * kept(carried)); passed = max(passed, floor);
			clone[0].renews = true; clone[0].last = floor; clone[0].skipped = floor; clone[0].may_tell = floor;
			clone[1].renews = false
		fi;
		i = 0
	}
	od
}
