/* One member of four is copied at any moment, as by a snapshot, and both copies run on. Either may be slow or dead, so this
 * covers a restore too. Both may campaign in one term, with different logs, and lead it. Another member restarts.
 *
 * The entry at each index names a server, which then issues one timestamp. So two different entries that take effect at
 * one index give a duplicate. If there are none, a term and an index name one entry, which is all that Raft needs. */

#include "judge.pml"

mtype = {
	reserve,     /* A leader appends an entry only once a majority has reserved its place. */
	one_entry,   /* A member reserves for a leader only if that leader proposed, or has appended beyond, what the member holds. */
	digest,      /* A reservation counts only for the entry that it was made for. */
	one_vote,    /* A member votes once in a term, even for the same candidate. */
	same_log,    /* A vote counts only for a candidate with the log that it was given for. */
	join_first,  /* A member that has restarted reserves nothing until its log holds its nonce. */
	filled,      /* A place that a member's log fills counts as reserved. */
	ask_majority, /* A read waits until it has all that a majority has saved, and does not take the leader's word. */
	own_log,     /* It may pass over saved entries, but only those that its own log holds, */
	no_concern   /* and that do not concern it. */
};

#define PLACES 3

/* An entry stands for its contents and its digest. Those proposed after the copy are 1 + the number of the copy. */
#define SHARED 3 /* Proposed before the copy. */
#define EMPTY 4  /* The leader's first. */
#define OLD 5    /* Of an earlier term. */
#define sameTerm(a, b) (((a) == OLD) == ((b) == OLD))

typedef Copy {
	byte log[PLACES];
	byte proposed, appended, committed; /* How many entries of log. */
	bool campaigns, leads;
	byte nonceAfter /* What was proposed when the member restarted. Any later proposal may be its nonce. */
};
Copy c[2];
bool copied;
bool election; /* The search has two parts: an election and one proposal, or a leader's two proposals and a restart. */

typedef Member {
	byte log[PLACES];
	byte length;
	byte votes;      /* One bit for the length of each log that it has voted for. Votes may reach either copy, at any time. */
	byte held, entry; /* Its reservation: how many places, and the entry in the last. */
	byte answers[PLACES] /* One bit for each entry that it has ever reserved a place for. These too may reach either copy. */
};
Member m[3];
bool restarted, joining; /* Of member 0. */

byte issuer[PLACES];
hidden byte i;

#define runs(k) (k == 0 || copied)
#define present(j) (j != 0 || !joining)
#define two(a, b, d) ((a) + (b) + (d) >= 2)

#define voted(k, j) (kept(same_log) -> has(m[j].votes, c[k].appended) : m[j].votes != 0)
#define placed(k, j) (kept(digest) -> has(m[j].answers[c[k].appended], c[k].log[c[k].appended]) : m[j].answers[c[k].appended] != 0)
#define saved(k, j) (m[j].length > c[k].committed && m[j].log[m[j].length - 1] != OLD)
#define nothingNewer(k, j) (present(j) && m[j].length <= c[k].committed)

/* Whether a read about the entry e may pass over all that a member has saved. */
#define passes(k, j, e, n) (n < c[k].committed || n >= m[j].length || \
	(n < c[k].appended && sameTerm(m[j].log[n], c[k].log[n]) || !kept(own_log)) && (c[k].log[n] != e || !kept(no_concern)))
#define nothingAbout(k, j, e) (present(j) && passes(k, j, e, 0) && passes(k, j, e, 1) && passes(k, j, e, 2))
#define lacks(k, e, n) (has(received, n + 1) && issuer[n] == e && c[k].committed <= n)
#define readAbout(k, e) d_step { \
	c[k].committed > 0 && two(nothingAbout(k, 0, e), nothingAbout(k, 1, e), nothingAbout(k, 2, e)) -> \
	assert(!lacks(k, e, 1) && !lacks(k, e, 2)) }

#define fills(j) (kept(filled) && m[j].length > m[j].held)
#define follows(k, j) (fills(j) -> m[j].length <= c[k].appended : \
	(m[j].held <= c[k].appended || m[j].held <= c[k].proposed && c[k].log[m[j].held - 1] == m[j].entry))

inline apply(index, e) {
	if
	:: issuer[index] != e -> issuer[index] = e; receive(index + 1, 0)
	:: else
	fi
}

/* What passes between one copy and one other member. */
inline exchange(k, j) {
	if
	:: d_step {
		c[k].campaigns && present(j) && m[j].length == 0 && (m[j].votes == 0 || !kept(one_vote)) ->
		m[j].votes = m[j].votes | 1 << c[k].appended
	}
	:: d_step {
		c[k].proposed > c[k].appended && present(j) && (follows(k, j) || !kept(one_entry)) ->
		for (i : c[k].appended .. c[k].proposed - 1) { m[j].answers[i] = m[j].answers[i] | 1 << c[k].log[i] }
		m[j].held = c[k].proposed; m[j].entry = c[k].log[c[k].proposed - 1]
	}
	:: d_step { /* Raft's append, which compares only terms. */
		c[k].leads && present(j) && m[j].length < c[k].appended &&
		(m[j].length == 0 || sameTerm(m[j].log[m[j].length - 1], c[k].log[m[j].length - 1])) ->
		m[j].log[m[j].length] = c[k].log[m[j].length]; m[j].length++
	}
	:: d_step {
		c[k].committed > 0 && m[j].length >= c[k].committed && sameTerm(m[j].log[c[k].committed - 1], c[k].log[c[k].committed - 1]) ->
		for (i : 0 .. c[k].committed - 1) { apply(i, m[j].log[i]) }
		i = 0
	}
	fi
}

inline copy(k) {
	if
	:: d_step { runs(k) && !c[k].campaigns && c[k].proposed == 0 -> c[k].log[0] = OLD; c[k].proposed = 1; c[k].appended = 1 }
	:: d_step { runs(k) && !c[k].leads -> c[k].campaigns = true }
	:: d_step {
		c[k].campaigns && two(voted(k, 0), voted(k, 1), voted(k, 2)) ->
		c[k].campaigns = false; c[k].leads = true; c[k].log[c[k].proposed] = EMPTY; c[k].proposed++; c[k].appended++
	}
	:: d_step { c[k].leads && c[k].proposed < PLACES - election -> c[k].log[c[k].proposed] = (copied -> 1 + k : SHARED); c[k].proposed++ }
	:: d_step { c[k].proposed > c[k].appended && (two(placed(k, 0), placed(k, 1), placed(k, 2)) || !kept(reserve)) -> c[k].appended++ }
	:: d_step { /* An acknowledgement names only an index, and may reach either copy. */
		c[k].leads && c[k].committed < c[k].appended && two(saved(k, 0), saved(k, 1), saved(k, 2)) ->
		apply(c[k].committed, c[k].log[c[k].committed]); c[k].committed++
	}
	:: d_step { /* A read, such as of whether a tenant exists. */
		c[k].committed > 0 && (two(nothingNewer(k, 0), nothingNewer(k, 1), nothingNewer(k, 2)) || !kept(ask_majority)) ->
		assert(c[k].committed >= highest)
	}
	:: readAbout(k, 1)
	:: readAbout(k, 2)
	:: readAbout(k, SHARED)
	:: d_step {
		joining && c[k].committed > c[k].nonceAfter && c[k].log[c[k].committed - 1] < EMPTY -> joining = false;
		for (i : 0 .. PLACES - 1) { m[0].log[i] = (i < c[k].committed -> c[k].log[i] : 0) }
		m[0].length = c[k].committed; c[0].nonceAfter = 0; c[1].nonceAfter = 0
	}
	:: exchange(k, 0)
	:: exchange(k, 1)
	:: exchange(k, 2)
	fi
}

active proctype world() {
	if
	:: election = true
	:: d_step { c[0].leads = true; c[0].log[0] = EMPTY; c[0].proposed = 1; c[0].appended = 1 }
	fi;
	do
	:: copy(0)
	:: copy(1)
	:: d_step {
		!restarted && !election -> restarted = true; m[0].held = 0; m[0].entry = 0;
		joining = kept(join_first); c[0].nonceAfter = c[0].proposed; c[1].nonceAfter = c[1].proposed
	}
	:: d_step {
		!copied -> copied = true;
		for (i : 0 .. PLACES - 1) { c[1].log[i] = c[0].log[i] }
		c[1].proposed = c[0].proposed; c[1].appended = c[0].appended; c[1].committed = c[0].committed;
		c[1].campaigns = c[0].campaigns; c[1].leads = c[0].leads; c[1].nonceAfter = c[0].nonceAfter
	}
	od
}
