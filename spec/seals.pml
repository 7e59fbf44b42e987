/* A seal ends though one member hangs, or a primary hears of no change, and ends no sooner than it may.
 *
 * A group is handed from one server to another. Its seal is undone and made again. Each member keeps a copy of a confirmation, and
 * may pass it on at any time, and again. Deltas come from two members, in any order. The leader changes, and its entry is lost or
 * commits later. A server restarts, or its memory is cloned and both clones run on.
 *
 * It judges order, and that the tenant is served once the faults have ended and no step is left. A deadline may pass at any moment.
 * clones.pml shows what this model assumes of a round, and closing.pml has the other transfers. */

#define SEALS    2
#define FAULTS   3
#define REQUESTS 2

#include "judge.pml"

mtype = {
	confirmed,      /* No deadline ends a seal. Only its primary's word does, or a dismissal. */
	exclusive,      /* That word follows an exclusive round. */
	current_seal,   /* A late copy counts for no later seal. */
	forward_only,   /* A late copy of a delta does not take a view back. */
	every_member,   /* A confirmation goes to every member. */
	leader_forgets, /* A leader drops copies only for an entry of its own term. */
	leader_tells,   /* The leader sends a seal and its end itself. */
	deadline,       /* A primary that does not hear of it is dismissed, */
	also_undone     /* even if the seal was undone. */
};

#define ROOM 3
#define OLD  0 /* The servers' processes. */
#define NEW  1
#define COPY 2

/* The catalog at each revision. Its primary is an incarnation. */
typedef Record { byte primary, seal, floor };
Record log[2 * SEALS + FAULTS + 3];
byte revision, incarnations = 2;
byte awaited; /* The entry that tenants wait for their primary to have. */
#define head log[revision]

typedef Process {
	bool renews, deaf, granted;
	byte incarnation, view, fenced, last;
	byte parked, before /* The value of a request, and the highest timestamp when that was sent. */
};
Process process[3];
#define p process[i]
#define serves(q) (process[q].renews && log[process[q].view].primary == process[q].incarnation && !log[process[q].view].seal)

/* The first two are at the members. The first member is every server's upstream, and may hang while the second leads. */
#define ENTRY 2
typedef Confirmation { byte from, upto, taken };
Confirmation word[3];
bool hung;
byte proposed; /* What the leader believes to be on its way through the log. */

byte seals = SEALS, faults = FAULTS, requests = REQUESTS;
byte i, j; /* These last only for one step. */

#define confirms(w) (head.seal && word[w].from == head.primary && (word[w].upto >= head.seal || !kept(current_seal)))

inline append() {
	revision++;
	head.primary = log[revision - 1].primary; head.seal = log[revision - 1].seal; head.floor = log[revision - 1].floor
}

inline carry(closing) {
	head.floor = max(head.floor, closing); head.primary = process[NEW].incarnation; head.seal = 0; awaited = revision
}

inline silence(q) {
	process[q].renews = false;
	process[q].parked = process[q].parked * process[q].granted; process[q].before = process[q].before * process[q].granted
}

/* A new incarnation takes the address, and the group. It inherits an answer that is on its way. */
inline dismiss() {
	i = (head.primary == process[NEW].incarnation -> NEW : OLD);
	silence(i);
	if
	:: process[COPY].incarnation == head.primary -> silence(COPY)
	:: else
	fi;
	append(); incarnations++;
	p.incarnation = incarnations; p.renews = true; p.deaf = false; p.fenced = 0; p.last = 0;
	head.primary = incarnations; head.floor = head.floor + ROOM; awaited = 0;
	if
	:: head.seal -> carry(0)
	:: else
	fi;
	p.view = revision
}

inline fault() {
	if
	:: !hung -> hung = true
	:: word[ENTRY].from -> /* The leader changes. */
		proposed = proposed * !kept(leader_forgets);
		if
		:: word[ENTRY].from = 0; word[ENTRY].upto = 0; word[ENTRY].taken = 0
		:: skip
		fi
	:: dismiss() /* As when the primary restarts. */
	:: if :: i = OLD :: i = NEW fi; p.deaf = true
	:: !process[COPY].incarnation && process[OLD].incarnation == head.primary && process[OLD].renews ->
		process[COPY].renews = true; process[COPY].incarnation = head.primary; process[COPY].view = process[OLD].view;
		process[COPY].fenced = process[OLD].fenced; process[COPY].last = process[OLD].last
	:: !kept(confirmed) && head.seal -> append(); carry(head.floor + ROOM)
	:: !kept(forward_only) && process[OLD].view -> process[OLD].view--
	fi
}

#define rival(q) (q == COPY -> OLD : COPY)
#define has_rival(q) (process[rival(q)].renews && process[rival(q)].incarnation == process[q].incarnation)
#define its_word(q) (kept(exclusive) -> (process[q].fenced) : process[q].view)
#define may_confirm(q) (log[process[q].view].primary == process[q].incarnation && log[process[q].view].seal && log[process[q].view].seal <= its_word(q))
#define is_news(q, m) (word[m].from != process[q].incarnation || word[m].upto != its_word(q))
#define hears(q) (!process[q].deaf && (!hung || kept(leader_tells) && process[q].view < max(awaited, head.seal)))

/* Each step changes the state, so that none is left once the server has done all that it can. */
inline server(q) {
	if
	:: process[q].renews && process[q].view < revision && hears(q) ->
		if :: process[q].view++ :: process[q].view = revision fi
	:: serves(q) && !process[q].parked && requests > 0 ->
		requests--; process[q].last = max(process[q].last, log[process[q].view].floor) + 1;
		process[q].parked = process[q].last; process[q].before = highest
	:: process[q].renews && (process[q].fenced < process[q].view || process[q].parked && !process[q].granted || has_rival(q)) ->
		process[q].granted = process[q].parked > 0; process[q].fenced = process[q].view; /* A round is exclusive. */
		if
		:: has_rival(q) -> j = rival(q); silence(j)
		:: else
		fi
	:: process[q].granted ->
		receive(process[q].parked, process[q].before);
		process[q].parked = 0; process[q].before = 0; process[q].granted = false
	:: process[q].renews && may_confirm(q) && is_news(q, 0) ->
		word[0].from = process[q].incarnation; word[0].upto = its_word(q); word[0].taken = process[q].last
	:: process[q].renews && may_confirm(q) && is_news(q, 1) && kept(every_member) ->
		word[1].from = process[q].incarnation; word[1].upto = its_word(q); word[1].taken = process[q].last
	fi
}

#define is_first(m) (!word[ENTRY].from && confirms(m) && word[m].upto != proposed)

inline propose(m) {
	word[ENTRY].from = word[m].from; word[ENTRY].upto = word[m].upto; word[ENTRY].taken = word[m].taken; proposed = word[m].upto
}

#define holds_up(q) (process[q].renews && process[q].deaf && process[q].incarnation == head.primary && process[q].view < awaited)

active proctype world() {
	bool received_again;
	atomic {
		log[0].primary = 1;
		process[OLD].incarnation = 1; process[OLD].renews = true; process[NEW].incarnation = 2; process[NEW].renews = true
	};
	do
	:: atomic {
		if
		:: seals > 0 && !head.seal && head.primary != process[NEW].incarnation -> seals--; append(); head.seal = revision
		:: faults > 0 && head.seal -> faults--; append(); head.seal = 0; awaited = (kept(also_undone) -> (revision) : awaited)
		:: faults > 0 -> faults--; fault()
		:: faults > 0 -> faults = 0
		:: server(OLD)
		:: server(NEW)
		:: server(COPY)
		:: !hung && is_first(0) -> propose(0)
		:: is_first(1) -> propose(1)
		:: word[ENTRY].from ->
			if
			:: confirms(ENTRY) -> append(); carry(word[ENTRY].taken)
			:: else
			fi;
			proposed = 0; word[ENTRY].from = 0; word[ENTRY].upto = 0; word[ENTRY].taken = 0
		:: kept(deadline) && (holds_up(OLD) || holds_up(NEW)) -> dismiss()
		:: else ->
			received_again = serves(OLD) || serves(NEW) || serves(COPY);
			assert(received_again);
			break
		fi;
		i = 0; j = 0
	}
	od
}
