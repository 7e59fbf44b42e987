/* An operator gives one command of two steps, such as a create above a target. Its attempts are late, repeated or lost, and so
 * are their answers. It may give up, and another then gives a command on the same tenant. The catalog drops old records. */

#include "judge.pml"

mtype = {
	carried,  /* An attempt at a command that has been accepted changes nothing. */
	refusal,  /* Nor does one at a command that has been refused. */
	began,    /* An attempt is refused if a record has been dropped that is later than the command's first basis. */
	basis,    /* It is superseded if another command has named the tenant since its own basis, */
	dropped,  /* or may have. */
	holds     /* Other commands wait between the two steps. */
};

#define NONE 255
#define ENTRIES 6

byte now;                         /* The log's position. */
byte first = NONE;                /* The first attempt's basis. */
byte attempt[2] = NONE;           /* The bases of the attempts in the network. */
byte own, rival, lastDropped;     /* The positions of the two commands' records, or 0. */
bool queued, abandoned;
bool settled_before;              /* The command has taken effect, or been refused, or been followed by a confirmed one. */
byte i;

inline apply(sent) {
	now++;
	if
	:: own != 0 -> skip
	:: else ->
		if
		:: kept(began) && first < lastDropped -> skip
		:: kept(basis) && sent < rival || kept(dropped) && sent < lastDropped -> skip
		:: else ->
			if
			:: !queued -> queued = true; own = (kept(carried) -> now : 0)
			:: !queued -> settled_before = true; own = (kept(refusal) -> now : 0)
			:: queued
			fi
		fi
	fi
}

init {
	bool says;                    /* Whether the sender gives its first basis. If not, it makes one attempt. */
	if
	:: says = true
	:: skip
	fi;
end:
	do
	:: atomic { !abandoned -> select(i : 0 .. 1); attempt[i] = now; first = (says -> min(first, now) : NONE); abandoned = !says }
	:: atomic { now < ENTRIES -> select(i : 0 .. 1);
		if
		:: attempt[i] != NONE -> apply(attempt[i]); attempt[i] = (says -> attempt[i] : NONE)
		:: else
		fi }
	:: atomic { queued -> assert(!settled_before); queued = false; settled_before = true }
	:: abandoned = true
	:: atomic { now < ENTRIES && !(queued && kept(holds)) -> now++; rival = now; settled_before = settled_before || abandoned }
	:: atomic { own != 0 && (rival == 0 || own < rival) -> lastDropped = own; own = 0 }
	:: atomic { rival != 0 && (own == 0 || rival < own) -> lastDropped = rival; rival = 0 }
	od
}
