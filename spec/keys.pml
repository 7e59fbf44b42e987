/* A client's key is revoked while the primary's view is stuck, and its rounds are still granted. A tick is the server's
 * grace. Serving the key two ticks after the command counts as giving a timestamp twice. */

#include "judge.pml"

mtype = {
	applied,    /* A majority has applied the revocation when the command succeeds. */
	any_grant,  /* One grant of a round is enough to show that the view lacks it. */
	from_whole, /* The grace counts from the last round that showed no lack, and not from the first that showed one. */
	no_receipt, /* A member that knows of the revocation gives no receipt to a server that lacks it. */
	stops       /* After the grace, a server that lacks the list issues nothing. */
};

#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))

byte knows, granted, i; /* The members that have applied the revocation, and those that grant a round. */
byte now, revokedAt, wholeAt;
bool revoked, listed, lacks; /* The command has succeeded, the view has the key, and the last round showed that it has not. */

inline choose(set) {
	set = 0;
	for (i : 0 .. 3) {
		if
		:: set = set | 1 << i
		:: skip
		fi
	}
}

init {
	receive(1, 0);
end:
	do
	:: now < 4 -> now++
	:: atomic {
		!revoked -> choose(knows);
		if
		:: count(knows) >= (kept(applied) -> 3 : 1) -> revoked = true; revokedAt = now
		:: else -> knows = 0
		fi
	}
	:: revoked && !listed -> listed = true
	:: atomic { /* The thief asks, and a round confirms its request. */
		!listed -> choose(granted);
		if
		:: count(granted) < 3
		:: else ->
			if
			:: (kept(any_grant) -> (granted & knows) == 0 : (granted & knows) != granted) -> lacks = false; wholeAt = now
			:: else -> wholeAt = ((lacks || kept(from_whole)) -> wholeAt : now); lacks = true
			fi;
			if
			:: (!lacks || now <= wholeAt + 1 || !kept(stops)) && revoked && now > revokedAt + 1 -> receive(1, 1)
			:: else
			fi
		fi
	}
	:: atomic { /* Or a gathered round does, which brings no news. */
		!listed -> choose(granted);
		if
		:: count(granted) >= 3 && (!(granted & knows) || !kept(no_receipt)) && !lacks && revoked && now > revokedAt + 1 -> receive(1, 1)
		:: else
		fi
	}
	od
}
