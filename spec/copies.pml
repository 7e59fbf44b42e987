/* A store of four or six members lives through three ages, and confirms an advance in the last. Members and servers stop at any
 * age. After a blackout, any of the members' directories are copies, of any age, and one may be empty. A majority of members
 * start, and any of three servers, with or without their files.
 *
 * This model shows that the store does not restart without the advance. It assumes that every old disk is seen to be a copy,
 * and that none looks like one of a store that had stopped: see looks_moved. In a store of six, no other copy may either. */

#include "judge.pml"

mtype = {
	one_copy,     /* Until servers vouch for them, only one copy counts toward the majority of a restart. */
	marked,       /* A server without a mark vouches for nothing. */
	most_marks,   /* It takes the marks of most of the servers that ran last, by the copy's log. */
	none_later,   /* No mark vouches while one lies beyond every log. */
	own_copy,     /* Nor while one lies beyond the member's own copy. */
	late_marks,   /* That goes for a mark that comes after enough others too. */
	commits,      /* And for another member's committed entries. */
	saved_entry,  /* And for an original's last entry, which its member may not know to be committed. */
	few_lag,      /* A copy that the marks vouch for covers only as many earlier ones as a commit can leave out. */
	no_original,  /* Marks vouch for no original, though two members have never stopped, and all their servers show marks. */
	keeps_log,    /* A copy that is in doubt takes no later log, by which it would be judged at its next start. */
	empty_waits,  /* An empty member copies no log while copies are in doubt, since it would then count as an original. */
	lasting       /* A directory counts as a copy until its member is proven, however often that starts. */
};

#define ADVANCED 2
#define majority (members / 2 + 1)
#define spare (members - majority)
#define sum(by_age) (by_age[0] + by_age[1] + by_age[2])

/* Of the servers. One that lingers stopped so shortly before the later ages that it is among their last servers. */
#define is_last(s, age) (stopped[s] >= age || has(lingering, s))
#define shows(s, age, up_to) (is_last(s, age) && (has(files, s) || !kept(marked)) && stopped[s] <= up_to)
#define last(age) (is_last(0, age) + is_last(1, age) + is_last(2, age))
#define outlived(age) ((stopped[0] > age) + (stopped[1] > age) + (stopped[2] > age))
#define enough(age, up_to) (2 * (shows(0, age, up_to) + shows(1, age, up_to) + shows(2, age, up_to)) > (kept(most_marks) -> last(age) : 0))

/* Nothing that starts is later than a copy of this age, and most of its last servers never ran again. */
#define looks_moved(age) (best_log <= age && best_mark <= age && 2 * outlived(age) < last(age))

#define limit(age) (kept(own_copy) -> age : best_log)
#define marks_pass(age) (!kept(none_later) || best_mark <= limit(age) || !kept(late_marks) && enough(age, age))
#define best_shown (best_log - (!kept(saved_entry) && best_log > 0 && copies[best_log] == 0))
#define vouched(age) (enough(age, ADVANCED) && marks_pass(age) && (!kept(commits) || best_shown <= limit(age)))
#define covered (unvouched < sum(copies) && (unvouched <= spare || !kept(few_lag)))
#define all_show(age) (shows(0, age, age) + shows(1, age, age) + shows(2, age, age) == last(age) && last(age) > 0)
#define originals_vouched (!kept(no_original) && originals[best_log] >= 2 && all_show(best_log) && best_mark <= best_log)
#define in_doubt (kept(one_copy) && present - unvouched + 1 < majority && !covered && !originals_vouched)

byte members, present, unvouched, best_log, best_mark, i;
byte originals[3], copies[3], old[3]; /* How many members start, by the age at which their logs end. The old had the advance. */
byte stopped[3], lingering, files;    /* Each server's last age, and two sets of servers. */

inline some(count) {
	do
	:: present < members -> count++; present++
	:: break
	od
}

init {
	atomic {
		if :: members = 4 :: members = 6 fi;
		for (i : 0 .. ADVANCED) {
			some(originals[i]);
			some(copies[i]);
			if :: i < ADVANCED -> some(old[i]) :: else fi;
			if :: originals[i] + copies[i] + old[i] > 0 -> best_log = i :: else fi
		}
		if :: present < majority || originals[0] + originals[1] + copies[0] + copies[1] > spare -> goto done :: else fi
	}
	atomic {
		select(lingering : 0 .. 7);
		select(files : 0 .. 7);
		for (i : 0 .. 2) {
			if :: stopped[i] = 0 :: stopped[i] = 1 :: stopped[i] = ADVANCED fi;
			if :: has(files, i) && stopped[i] > best_mark -> best_mark = stopped[i] :: else fi
		}
	}
	atomic {
		highest = ADVANCED;
		for (i : 0 .. ADVANCED - 1) {
			if :: (old[i] > 0 || members == 6 && copies[i] > 0) && looks_moved(i) -> goto done :: else fi;
			copies[i] = copies[i] + old[i]
		}
		if
		:: !kept(keeps_log) && best_log > 0 -> copies[best_log] = copies[best_log] + copies[0]; copies[0] = 0
		:: else
		fi;
		for (i : 0 .. ADVANCED) {
			if :: kept(lasting) && !vouched(i) -> unvouched = unvouched + copies[i] :: else fi
		}
		if
		:: present < members && !(kept(empty_waits) && in_doubt) -> present++
		:: skip
		fi;
		if
		:: best_mark == ADVANCED && best_log < ADVANCED /* A server is a witness. */
		:: in_doubt
		:: else -> assert(best_log >= highest)
		fi
	}
done:
	skip
}
