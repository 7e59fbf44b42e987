/* A server's memory is copied at any moment, as by a snapshot, and the original and the clone both run on. Either may
 * be slow or dead, so this covers a restore too. No clock is read. Members restart, and forget what they have accepted. */

#include "judge.pml"

mtype = {
	take_first,    /* A request's value is taken before the round that confirms it begins. */
	fresh_link,    /* Each round draws a new link, which no other clone can draw. */
	follow,        /* A member grants only a renewal that holds the last link that it accepted. */
	majority,      /* One member's grant makes no round exclusive. */
	after_restart, /* A member that has restarted counts only once a later round is exclusive without it. */
	fence_round    /* A server confirms a seal only once a round that began after it saw the seal is exclusive. */
};

/* A link stands here for the history that drew it. That is exact if a renewal holds every link of its history that the
 * member may have, and none of another's. */
#define SHARED 0 /* No link, or one from before the clone. Those drawn afterwards are 1 + the number of the clone. */
#define CEILING 2

byte link[3]; /* The last that each member has accepted. */
bool copied;
byte restarts;
#define RESTARTS 2

typedef Server {
	byte last;     /* The allocator. */
	byte request;  /* The request that waits, or zero. Copies that both hold it have the same caller, who takes one answer. */
	byte value;    /* Taken for it. */
	bool open;     /* A round is on its way. */
	byte drew;     /* Its link. */
	bool covers;   /* It began after the value was taken. */
	bool fences;   /* It began after the seal was seen. */
	byte granted;  /* The members that have granted it, and count. */
	byte restarted; /* The members whose restarts this clone has not vouched for. A grant always tells of the restart. */
	byte vouches;  /* Those of them that had restarted when the round began. */
	bool sealed
};
Server s[2];

byte requests, answered; /* How many have been sent; one bit for each that has had its answer. */
byte before[3];
bool fenced;

#define runs(c) (c == 0 || copied)
#define won(set) (has(set, 0) + has(set, 1) + has(set, 2) >= (kept(majority) -> 2 : 1))

inline close(c) { s[c].open = false; s[c].drew = 0; s[c].covers = false; s[c].fences = false; s[c].granted = 0; s[c].vouches = 0 }

inline grant(c, m) {
	s[c].open && (link[m] == SHARED || link[m] == s[c].drew || !kept(follow)) ->
	link[m] = s[c].drew;
	s[c].granted = s[c].granted | (!has(s[c].restarted, m) || !kept(after_restart)) << m
}

inline restart(m) {
	restarts < RESTARTS -> restarts++;
	link[m] = SHARED;
	s[0].restarted = s[0].restarted | 1 << m; s[0].vouches = s[0].vouches & ~(1 << m);
	s[1].restarted = s[1].restarted | copied << m; s[1].vouches = s[1].vouches & ~(1 << m)
}

inline server(c) {
	if
	:: d_step {
		runs(c) && !s[c].sealed && s[c].request == 0 && requests < 2 && s[c].last < CEILING ->
		requests++; s[c].request = requests; before[requests] = highest;
		s[c].last = s[c].last + kept(take_first); s[c].value = s[c].last
	}
	:: d_step { s[c].request != 0 -> s[c].request = 0; s[c].value = 0; s[c].covers = false } /* It is refused. */
	:: d_step {
		runs(c) -> close(c); s[c].open = true; s[c].drew = (copied && kept(fresh_link) -> 1 + c : SHARED);
		s[c].covers = s[c].request != 0; s[c].fences = s[c].sealed; s[c].vouches = s[c].restarted
	}
	:: d_step { grant(c, 0) }
	:: d_step { grant(c, 1) }
	:: d_step { grant(c, 2) }
	:: d_step { c == 0 -> s[c].sealed = true; fenced = fenced || !kept(fence_round) }
	:: d_step {
		won(s[c].granted) ->
		s[c].restarted = s[c].restarted & ~s[c].vouches; fenced = fenced || s[c].fences;
		if
		:: s[c].covers ->
			if
			:: !kept(take_first) -> s[c].last++; s[c].value = s[c].last
			:: else
			fi;
			if
			:: !has(answered, s[c].request) -> receive(s[c].value, before[s[c].request]); answered = answered | 1 << s[c].request
			:: else
			fi;
			s[c].request = 0; s[c].value = 0
		:: else
		fi;
		close(c)
	}
	fi
}

active proctype world() {
	do
	:: server(0)
	:: server(1)
	:: d_step { restart(0) }
	:: d_step { restart(1) }
	:: d_step {
		!copied -> copied = true;
		s[1].last = s[0].last; s[1].request = s[0].request; s[1].value = s[0].value; s[1].open = s[0].open;
		s[1].covers = s[0].covers; s[1].fences = s[0].fences; s[1].granted = s[0].granted;
		s[1].restarted = s[0].restarted; s[1].vouches = s[0].vouches; s[1].sealed = s[0].sealed
	}
	:: d_step { fenced && highest <= CEILING -> receive(CEILING + 1, highest) } /* The tenant's next issuer serves. */
	od
}
