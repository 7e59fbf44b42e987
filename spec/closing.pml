/* A planned change carries a closing ceiling: what the source's primary says that it has taken, and not all that it may take.
 *
 * One tenant is moved, handed over, deleted and created again. A neighbour leaves its group. Primaries leave or fail, follow
 * the catalog at their own pace, and park requests for any time. Their reports are late or repeated. One primary's memory is
 * copied, and both copies run on.
 *
 * transfer.pml checks the seal and the fence, and clones.pml shows what this model assumes of a round: once one copy has had
 * an exclusive one, the other has none. The catalog's distrust of a low report only raises a closing ceiling, and is left out. */

#define OPERATIONS 2 /* The copy counts as one. */
#define LOSSES     1
#define REQUESTS   2

#include "judge.pml"

mtype = {
	taken,           /* A report covers the values that wait in parked requests, and not only those that have left. */
	above_floor,     /* A closing ceiling is above the floor, which stands for earlier issuers. */
	epoch_ends,      /* A group's own ceiling is lowered only by the entry that ends its epoch. */
	exclusive_fence, /* A seal is reported only after an exclusive round. */
	exclusive_leave, /* So is a departure. */
	current_seal,    /* A report counts only for a seal that its sender had seen. */
	no_report,       /* Without a report, the old ceiling stands. */
	own_record,      /* A tenant that was deleted ahead of the watermark is created above its own closing ceiling. */
	record_folded    /* Such a record is dropped only by lifting the watermark to it. */
};

#define NONE 2
#define ROOM 3

/* The catalog. Each epoch has a primary of its own. */
byte floor[2] = {8, 0};
byte ceiling[2] = {11, 3};
byte epoch[2];
byte owner, watermark, record;

#define MOVE      1 /* A merge or a split is the same to one tenant. */
#define HANDOVER  2
#define DELETE    3
#define NEIGHBOUR 4 /* Another tenant leaves, and the source serves on. */
byte kind, seals; /* The source is the owner. */

typedef Primary {
	bool renews, serves, stopped, gone; /* Gone: a round has been exclusive since it stopped. */
	byte group, its_epoch, last, sent, upto;
	byte seen, fenced; /* The latest seal in its view, and in the view of its latest exclusive round. */
	byte parked, before; /* The value of a request, and the highest timestamp when that was sent. */
	bool confirmed
};
Primary primary[3]; /* One for each group, and the copy. */
bool copied;

/* A report on its way to the log. */
bool reported, leaves;
byte report_group, report_epoch, report_seal, bound;

byte operations = OPERATIONS, losses = LOSSES, requests = REQUESTS;
byte i, g, value; /* These last only for one step. */

#define p primary[i]
#define closing(closed) max(min(bound, ceiling[closed]), (floor[closed] + 1) * kept(above_floor))

inline lift(lifted, to) {
	floor[lifted] = max(floor[lifted], to);
	ceiling[lifted] = max(ceiling[lifted], floor[lifted] + ROOM)
}

/* The successor inherits the parked request, which stands for an old primary that answers it late. */
inline promote(led) {
	epoch[led]++;
	lift(led, ceiling[led]);
	primary[led].its_epoch = epoch[led]; primary[led].renews = true;
	primary[led].serves = false; primary[led].stopped = false; primary[led].gone = false;
	primary[led].last = 0; primary[led].sent = 0; primary[led].upto = 0; primary[led].seen = 0; primary[led].fenced = 0
}

inline silence(q) {
	primary[q].renews = false; primary[q].serves = false;
	primary[q].parked = primary[q].parked * primary[q].confirmed; primary[q].before = primary[q].before * primary[q].confirmed
}

inline dismiss(orphan) {
	silence(orphan);
	if
	:: primary[2].group == orphan -> silence(2)
	:: else
	fi;
	promote(orphan)
}

inline carry() {
	if
	:: kind == HANDOVER || !kept(epoch_ends) -> ceiling[owner] = value
	:: else
	fi;
	if
	:: kind == MOVE -> owner = 1 - owner; lift(owner, value)
	:: kind == HANDOVER -> promote(owner)
	:: kind == DELETE -> owner = NONE; record = max(record, value)
	:: kind == NEIGHBOUR
	fi;
	kind = 0
}

/* A primary that is named after the seal has taken nothing for the sealed tenants. */
inline carry_if_source(source) {
	if
	:: kind && owner == source -> value = floor[source] * kept(above_floor) + 1; carry()
	:: else
	fi
}

inline entry() {
	if
	:: !kind && operations > 0 && owner != NONE ->
		operations--; seals++;
		if :: kind = MOVE :: kind = HANDOVER :: kind = DELETE :: kind = NEIGHBOUR fi
	:: owner == NONE ->
		if :: owner = 0 :: owner = 1 fi;
		lift(owner, watermark); lift(owner, record * kept(own_record))
	:: record -> watermark = max(watermark, record * kept(record_folded)); record = 0
	:: reported && !leaves && kind && report_group == owner && report_epoch == epoch[owner] && (report_seal == seals || !kept(current_seal)) ->
		value = closing(owner); carry()
	:: reported && leaves && report_epoch == epoch[report_group] ->
		g = report_group; ceiling[g] = closing(g); dismiss(g); carry_if_source(g)
	:: losses > 0 && owner != NONE -> losses--; g = owner;
		ceiling[g] = (kept(no_report) -> (ceiling[g]) : floor[g] + 1); dismiss(g); carry_if_source(g)
	fi
}

inline report(leaving, seal) {
	reported = true; leaves = leaving; report_group = p.group; report_epoch = p.its_epoch; report_seal = seal;
	bound = (kept(taken) -> (p.last) : p.sent)
}

/* To save states, a report is forgotten once no entry can use it, and so is all that a deposed primary cannot use. */
inline forget() {
	if
	:: reported && (report_epoch != epoch[report_group] || !leaves && !kind && kept(current_seal)) ->
		reported = false; leaves = false; report_group = 0; report_epoch = 0; report_seal = 0; bound = 0
	:: else
	fi;
	if
	:: primary[2].its_epoch != epoch[primary[2].group] && !primary[2].renews ->
		primary[2].last = 0; primary[2].upto = 0; primary[2].seen = 0; primary[2].fenced = 0;
		primary[2].stopped = false; primary[2].gone = false
	:: else
	fi;
	i = 0; g = 0; value = 0
}

inline serve() {
	if
	:: p.renews && !p.stopped && p.its_epoch == epoch[p.group] -> /* It takes a fresh view. */
		p.last = max(p.last, floor[p.group]); p.upto = max(p.upto, ceiling[p.group]);
		p.serves = owner == p.group && (!kind || kind == NEIGHBOUR);
		p.seen = (kind && owner == p.group) * seals
	:: p.serves && !p.parked && requests > 0 && p.last < p.upto ->
		if :: p.last++ :: p.last = p.upto fi;
		requests--; p.parked = p.last; p.before = highest
	:: p.renews -> /* A round is exclusive. */
		p.confirmed = p.parked > 0; p.fenced = p.seen; p.gone = p.stopped;
		g = (i == 2 -> (p.group) : 2);
		if
		:: primary[g].group == p.group && primary[g].its_epoch == p.its_epoch -> silence(g)
		:: else
		fi
	:: p.confirmed ->
		receive(p.parked, p.before);
		p.sent = p.parked * !kept(taken); p.parked = 0; p.before = 0; p.confirmed = false
	:: p.renews && !p.stopped && losses > 0 && p.group == owner -> losses--; p.stopped = true; p.serves = false
	:: p.seen && (p.fenced == p.seen || !kept(exclusive_fence)) && !p.stopped -> report(false, p.seen)
	:: p.stopped && (p.gone || !kept(exclusive_leave)) -> report(true, 0)
	:: !copied && p.serves && operations > 0 ->
		operations--;
		copied = true; primary[2].renews = true; primary[2].serves = true; primary[2].group = p.group;
		primary[2].its_epoch = p.its_epoch; primary[2].last = p.last; primary[2].sent = p.sent; primary[2].upto = p.upto
	fi
}

active proctype world() {
	atomic { primary[0].renews = true; primary[1].renews = true; primary[1].group = 1 };
end:	do
	:: atomic {
		requests > 0 || primary[0].parked || primary[1].parked || primary[2].parked ->
		if
		:: entry()
		:: if :: i = 0 :: i = 1 :: i = 2 fi; if :: serve() :: skip fi
		fi;
		forget()
	}
	od
}
