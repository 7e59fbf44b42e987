/* A cluster loses power, and is restored elsewhere, perhaps twice in a row. It regains and loses power at any time, in or out
 * of its successor's reach. A value from it is out of order once the restore's wait has begun, unless that restore is called
 * off. Nothing is promised of a start out of reach, until a call has arrived. Its log need show no outage at the time of
 * the restore, since its clocks may have stood still.
 *
 * Meanwhile another cluster serves, which nobody has replaced. A thief has one of its members' keys, and it may take over the
 * old cluster's addresses. Its backup is restored in a drill. It may have been down at any time. To halt that cluster counts
 * as a wrong answer, and so does holding up its restart.
 *
 * A tick is the time in which a call is made and arrives. */

#include "judge.pml"

mtype = {
	watch,       /* The restore looks for the old cluster at every tick of its wait, and is called off if it finds it. */
	listen,      /* A store that starts listens for more than a tick before it serves. */
	repeat,      /* The successor's members call at every tick, even once they have been heard. */
	latch,       /* A wait or a halt lasts though its witnesses fall silent. */
	inherit,     /* A backup lists the clusters that its own has replaced. */
	real,        /* A store halts for a real restore, whatever its log shows. */
	sibling,     /* A cluster that was itself restored is also replaced by a later restore of the same file. */
	ancestry,    /* A call names all the caller's ancestors, and a cluster knows the first of its own. */
	relay,       /* A member passes the calls on to those that they do not reach. */
	two_members, /* It takes two members to halt a store. */
	named,       /* A call counts only against the clusters that it names, and their descendants. */
	quiet_drill  /* A drill is no witness. */
};

#define NONE 0
#define WAITING 1
#define RESTORED 2

byte restore;
bool up, halted, inReach;
bool promised; /* The old cluster has started in reach, or been in reach for a tick. */
byte listened;
bool servedInWait;
bool calling; /* The successor's members call the old cluster. */
bool sameFile; /* The old cluster was restored from the file too, which therefore does not name it. */
bool otherGeneration; /* The backup has the old cluster's addresses under the name of its child, or of its grandparent. */
bool fewHear; /* The calls reach only a minority of the old members. */
bool showsOutage; /* The old cluster's log does. */
bool other_cluster_halted;

inline tellOther(members, namesIt) {
	other_cluster_halted = members >= (kept(two_members) -> 2 : 1) && (namesIt || !kept(named));
	assert(!other_cluster_halted)
}

inline start(reached) { up = true; inReach = reached; promised = reached; halted = false; listened = 0 }

init {
end:
	do
	:: d_step { !up -> start(true) }
	:: d_step { !up && restore == RESTORED -> start(false) }
	:: d_step { up -> up = false }
	:: d_step { restore == NONE -> sameFile = true }
	:: d_step { restore == NONE -> fewHear = true }
	:: d_step { restore == NONE -> otherGeneration = true }
	:: d_step { !up && restore == WAITING -> showsOutage = true }
	:: d_step { up && halted -> inReach = false }
	:: d_step { up -> inReach = true }
	:: d_step { restore == NONE && !up -> restore = WAITING; servedInWait = false }
	:: d_step {
		restore == WAITING -> restore = RESTORED; calling = true;
		if
		:: servedInWait -> receive(2, highest)
		:: else
		fi;
		receive(1, highest)
	}
	:: d_step { restore == RESTORED -> calling = calling && kept(inherit) } /* The successor is lost, and restored in turn. */
	:: d_step { /* A tick. */
		if
		:: restore == WAITING && up && kept(watch) -> restore = NONE
		:: calling && up && inReach ->
			halted = halted || (showsOutage || kept(real)) && (!sameFile || kept(sibling)) && (!otherGeneration || kept(ancestry)) &&
				(!fewHear || kept(relay));
			calling = kept(repeat)
		:: else -> halted = halted && kept(latch)
		fi;
		promised = promised || inReach;
		listened = min(listened + 1, 2)
	}
	:: d_step {
		up && promised && !halted && (listened == 2 || !kept(listen)) ->
		if
		:: restore == RESTORED -> receive(1, highest)
		:: else -> servedInWait = true
		fi
	}
	:: d_step { tellOther(1, true) }                            /* The thief. */
	:: d_step { tellOther((kept(quiet_drill) -> 0 : 4), true) } /* The drill. */
	:: d_step { calling && !up -> tellOther(4, false) }         /* It has the old addresses. */
	od
}
