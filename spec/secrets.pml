/* A thief has a server's key, and so the servers' part of the old secret. The key is revoked, which retires that secret. A member
 * saves its secrets, restarts from any file that it has ever saved, and exchanges passes. A client has a pass, and its
 * certificate ends with it. A client offers a pass, and the thief is on the path.
 * A secret or a ticket in the wrong hands, or a secret that is lost, counts as giving a timestamp twice. */

#include "judge.pml"

mtype = {
	list_in_key,  /* The file can be read only with the list of revoked keys that it was saved under. */
	confirm_list, /* The file is read only once the store has confirmed the member's list. */
	omit_retired, /* The file holds no retired secret. */
	no_grace,     /* A member takes no pass from a retired secret, though it still serves its tickets. */
	one_step,     /* It judges the pass in the step in which it chooses the new ticket's secret. */
	same_expiry,  /* The new ticket expires with the pass. */
	by_member,    /* The client takes terms only under a member's signature, */
	sign_key,     /* which covers the key that they are encrypted to, */
	sign_pass,    /* and the pass. */
	own_tenants   /* It offers no pass for other tenants than its certificate's. */
};

#define NONE 0
#define LIVE 1
#define RETIRED 2

bool revoked, listed, current = true; /* The store has the revocation, the member has, and its list has been confirmed in this run. */
byte old = LIVE;                      /* The old secret, in the member. */
bool filed[2], unread, fileList;      /* Under which lists a file has held the old secret, and the one that this run began with. */
bool startedAfter, queued;            /* This run began after the revocation. The thief's offer waits. */
byte now, expiry = 1;                 /* Of the client's latest ticket. */
bool thiefSigns, thiefsKey, otherPass, narrowPass;

inline demand(promise) {
	if
	:: promise
	:: else -> receive(1, 1)
	fi
}

inline learn() {
	if
	:: revoked && !listed -> listed = true; old = (old == LIVE -> RETIRED : old)
	:: else
	fi
}

inline choose(trick) {
	if
	:: trick = false
	:: trick = true
	fi
}

#define takes (current && (old == LIVE || old == RETIRED && !kept(no_grace)))

init {
	receive(1, 0);
end:
	do
	:: revoked = true
	:: atomic { true -> learn() }
	:: atomic { true -> learn(); current = true }
	:: atomic { old == LIVE || old == RETIRED && !kept(omit_retired) -> filed[listed] = true }
	:: atomic { /* The member restarts. Its log and its file may each be old. */
		old = NONE; current = false; queued = false; startedAfter = revoked;
		if
		:: listed = false
		:: skip
		fi;
		if
		:: fileList = false
		:: fileList = true
		fi;
		unread = filed[fileList]
	}
	:: atomic {
		unread && (current || !kept(confirm_list)) -> unread = false;
		old = ((fileList == listed || !kept(list_in_key)) -> LIVE : NONE);
		demand(old == NONE || !startedAfter); /* No retired secret comes back. */
		demand(old == LIVE || revoked)        /* No other is lost. */
	}
	:: atomic { takes -> queued = true }
	:: atomic { /* A member that has the revocation issues from the new secret, of which the thief must get no ticket. */
		queued -> queued = false;
		demand(!listed || kept(one_step) && !takes)
	}
	:: atomic { now < 2 -> now++ }
	:: atomic {
		takes && now <= expiry -> expiry = (kept(same_expiry) -> expiry : now + 1);
		demand(now <= 1)
	}
	:: atomic { /* The thief gives the pass, alters the offer, or answers it. It must neither learn the store key nor limit the ticket. */
		choose(thiefSigns); choose(thiefsKey); choose(otherPass); choose(narrowPass);
		if
		:: thiefSigns && kept(by_member) || thiefsKey && kept(sign_key) || otherPass && kept(sign_pass) || narrowPass && kept(own_tenants)
		:: else -> demand(!thiefSigns && !thiefsKey && !otherPass && !narrowPass)
		fi
	}
	od
}
