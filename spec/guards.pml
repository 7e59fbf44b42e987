/* A create demands a tenant that is new, and has never been deleted. The leader reviews it, and its entry is applied at any later
 * time. Other operators create and delete the tenant, and a delete ends some time after it is accepted. Once the upgrade is
 * finalized, the model also makes changes that leave no record, as a tenant's arrival from another cell does. */

#include "judge.pml"

mtype = {
	basis,   /* An attempt is superseded if another command has named the tenant since its basis. */
	waits,   /* The review waits for the transfers of earlier commands. */
	in_log   /* From cluster version 6, the catalog repeats the check. */
};

#define NONE 255
#define ENTRIES 6

byte now;                  /* The log's position. */
byte rival;                /* That of the last command to name the tenant. */
byte sent = NONE;          /* The basis of the attempt that is under way. */
bool reviewed, finalized;
bool exists, deleting, deleted_before;

inline apply() {
	now++;
	if
	:: kept(basis) && sent < rival || deleting || exists -> skip
	:: kept(in_log) && finalized && deleted_before -> skip
	:: else -> assert(!deleted_before); exists = true
	fi;
	sent = NONE; reviewed = false
}

init {
	if
	:: finalized = true
	:: skip
	fi;
end:
	do
	:: atomic { sent == NONE -> sent = now }
	:: atomic { sent != NONE && !reviewed ->
		if
		:: kept(waits) && deleting || !exists && deleted_before -> sent = NONE
		:: else -> reviewed = true
		fi }
	:: atomic { reviewed && now < ENTRIES -> apply() }
	:: atomic { now < ENTRIES && !exists -> now++; rival = now; exists = true; deleted_before = false }
	:: atomic { now < ENTRIES && exists && !deleting -> now++; rival = now; deleting = true }
	:: atomic { now < ENTRIES && deleting -> now++; deleting = false; exists = false; deleted_before = true }
	:: atomic { now < ENTRIES && finalized && !exists -> now++; deleted_before = true }
	od
}
