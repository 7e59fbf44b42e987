/* The store goes back to earlier disks, any number of times, and restarts in a new era each time. One copy of its log is kept
 * elsewhere: a backup, a server's mark, or the disk of a member that did not go back. The store keeps the digest of only its
 * last command, and the first entry of only its last era.
 *
 * This model shows that no command of the copy's is destroyed, and that a store which has lost no entry is never said to lack one.
 * It assumes that no era is taken twice (see eras.pml). */

#include "judge.pml"

mtype = {
	digests,   /* A command that is no older than the store's last must be that very command. */
	displaced, /* A later era that began at or before a command's revision has lost that command. */
	aside,     /* A copy that cannot be compared is set aside before it is replaced. */
	aged       /* A command that is only too old to check does not count as lost. */
};

#define ENTRIES 4
#define WRITES  6

/* Each entry has a name of its own, which stands for its digest. */
byte length, written, eras = 1;
byte name[ENTRIES + 1], era[ENTRIES + 1];
byte command[ENTRIES + 1], began[ENTRIES + 1]; /* The revisions of the last command, and of the era's first entry. */
bool restarting;

/* The copy's last entry, and its last command. */
byte copy_at, copy_name, copy_era, copy_command, copy_digest;

bool lacking, contained;
bool cluster_whole = true;

#define lost_entry   (copy_at > length || name[copy_at] != copy_name)
#define lost_command (copy_command > length || name[copy_command] != copy_digest)

init {
end:
	do
	:: atomic {
		length < ENTRIES && written < WRITES -> written++; length++; name[length] = written;
		eras = eras + restarting; restarting = false; era[length] = eras;
		began[length] = (era[length - 1] == eras -> began[length - 1] : length);
		if :: command[length] = command[length - 1] :: command[length] = length fi
	}
	:: d_step { length > 0 -> name[length] = 0; era[length] = 0; command[length] = 0; began[length] = 0; length--; restarting = true }
	:: d_step { /* The store's log is offered in the copy's place. */
		!restarting ->
		if
		:: copy_command == 0 -> contained = true
		:: copy_command > 0 && copy_command >= command[length] ->
			contained = name[command[length]] == copy_digest || !kept(digests); lacking = !contained
		:: else ->
			lacking = kept(displaced) && era[length] > copy_era && began[length] <= copy_command;
			contained = !lacking && (era[length] == copy_era || began[length] <= copy_command);
			lacking = lacking || !contained && !kept(aged)
		fi;
		if
		:: lacking -> cluster_whole = lost_entry
		:: else ->
			cluster_whole = !lost_command || !contained && kept(aside);
			copy_at = length; copy_name = name[length]; copy_era = era[length]; copy_command = command[length]; copy_digest = name[copy_command]
		fi;
		assert(cluster_whole);
		lacking = false; contained = false
	}
	od
}
