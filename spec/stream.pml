/* Commands come one after another, some routine and some not. Five servers save marks of them at their own pace, and the first three
 * are the committee. Power fails at any time. The members return with disks of any age, and any servers with their files.
 *
 * This model shows that the files of most servers expose the loss of any confirmed command, with one exception. If only routine
 * commands are lost, and the disks hold one that came within a window of them, the files must include most of the committee's.
 * It assumes that the leader's wait does not run out. */

#include "judge.pml"

mtype = {
	only_routine,   /* The committee confirms a command only if most servers have saved the last that was not routine. */
	in_window,      /* And only if most servers have saved a command from the same window. */
	committee_saved /* And only once most of the committee have saved the command itself. */
};

#define COMMANDS 2
#define COMMITTEE 7
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define savers(n) ((file[0] >= n) | (file[1] >= n) << 1 | (file[2] >= n) << 2 | (file[3] >= n) << 3 | (file[4] >= n) << 4)

byte file[5];
byte commands, most_saved;
byte grave;  /* The last command that is not routine. */
byte window; /* The first command of the last command's window. */
byte confirmed_grave, confirmed_window, disks, files;

inline confirm() { highest = commands; confirmed_grave = grave; confirmed_window = window }

init {
	do
	:: atomic {
		commands < COMMANDS -> commands++;
		if :: grave = commands :: skip fi;
		if :: window = commands :: commands > 1 fi
	}
	:: file[0] = commands :: file[1] = commands :: file[2] = commands :: file[3] = commands :: file[4] = commands
	:: atomic { most_saved < commands && count(savers(most_saved + 1)) >= 3 -> most_saved++ }
	:: atomic { most_saved == commands -> confirm() }
	:: atomic {
		(most_saved >= grave || !kept(only_routine)) && (most_saved >= window || !kept(in_window)) &&
		count(savers(commands) & COMMITTEE) >= (kept(committee_saved) -> 2 : 1) -> confirm()
	}
	:: break
	od;
	atomic {
		select(disks : 0 .. COMMANDS);
		select(files : 0 .. 31);
		if
		:: count(files) < 3
		:: disks >= max(confirmed_grave, confirmed_window) && count(files & COMMITTEE) < 2 /* The exception. */
		:: else -> assert(disks >= highest || (files & savers(disks + 1)) != 0) /* Nothing is lost, or a server is a witness. */
		fi
	}
}
