/* A store has no groups, and two servers have files of an earlier cluster, in which a tenant may have been advanced. A file may be
 * damaged, and a server may start again with another. Questions and answers are lost or late, and servers stop. The operator
 * runs init, or a restore whose go-ahead is late.
 *
 * It judges the tenant's offset against the files of the servers that the store has heard of, as of when it last did. */

#include "judge.pml"

mtype = {
	await_answer, /* A server that has not answered holds the command up. */
	say_damage,   /* So does one that cannot read a file. */
	ask_again,    /* Each new process is asked, and an earlier one's answer does not count. */
	never_forget, /* A server's silence takes back neither its answer nor the lack of one. */
	fresh_word    /* A go-ahead counts only if it was asked for after the last answer that brought news. */
};

#define PLAIN 0
#define AHEAD 1
#define DAMAGED 2 /* It was ahead. */

byte file[2], process[2];
byte heard[2];            /* The process that the store has last heard of. */
byte sent[2], sentBy[2];  /* An answer on its way. */
bool open[2], trouble[2], said;
bool goAhead, covered, news;
byte s;

init {
	select(s : 0 .. 2); file[0] = s; select(s : 0 .. 2); file[1] = s; process[0] = 1; process[1] = 1;
end:
	do
	:: select(s : 0 .. 1);
		if
		:: process[s] == 1 && file[s] == PLAIN -> process[s] = 2; if :: file[s] = AHEAD :: file[s] = DAMAGED fi
		:: d_step {
			heard[s] != process[s] -> open[s] = open[s] || heard[s] == 0 || kept(ask_again);
			heard[s] = process[s]; highest = highest || file[s] != PLAIN
		}
		:: d_step { heard[s] == process[s] -> sent[s] = file[s]; sentBy[s] = process[s] }
		:: d_step {
			sentBy[s] != 0 -> news = news || sent[s] == AHEAD && !said; said = said || sent[s] == AHEAD;
			if :: sentBy[s] == heard[s] || !kept(ask_again) -> open[s] = false; trouble[s] = sent[s] == DAMAGED && kept(say_damage) :: else fi
		}
		:: d_step { !kept(never_forget) -> open[s] = false; said = false }
		:: skip
		fi
	:: d_step { goAhead = true; covered = said; news = false } /* The restore's command makes its plan cover what the status shows. */
	:: (!open[0] && !open[1] || !kept(await_answer)) && !trouble[0] && !trouble[1] ->
		if
		:: !said -> assert(highest == 0) /* An init. */
		:: goAhead && (!news || !kept(fresh_word)) -> assert(covered >= highest)
		:: skip
		fi
	od
}
