/* One member of four dies, which may be the leader, so every commit needs a member whose own timers may never fire.
 * A tick is a heartbeat's interval on the sound clocks. This model judges how far timestamps fall behind real time. */

#include "judge.pml"

mtype = {
	answers, /* A member sends its heartbeat when that is overdue by another member's clock. */
	gives_up, /* It gives up a leader whose silence is too long by the clocks of the rest of a majority. */
	campaigns /* It takes its turn to campaign when that is overdue by those clocks. */
};

#define REACH 10   /* The others drop the Raft messages of a member that has sent no heartbeat for this long. */
#define ELECTION 4 /* The silence after which a member gives up its leader. */
#define LEAD 20    /* How far ahead a commit puts the ceiling. */

byte now, ceiling = LEAD;
byte unheard, leaderless; /* Ticks since the slow member's last heartbeat, and since the leader's death. */
bool died, led = true, loyal = true; /* While loyal to a leader, the slow member votes for nobody. */
bool ahead; /* The slow member has the longest log, so nobody else can win, and it has not campaigned. */

init {
end:
	do
	:: atomic { !died -> died = true; led = false }
	:: atomic { !died -> died = true; led = false; ahead = true }
	:: atomic { !loyal -> ahead = false }
	:: unheard = 0
	:: atomic { leaderless >= ELECTION -> loyal = false }
	:: atomic {
		now < 3 * LEAD -> now++; unheard++;
		leaderless = (led -> 0 : leaderless + 1);
		unheard = (kept(answers) && unheard > 2 -> 0 : unheard);
		loyal = (kept(gives_up) && leaderless > 2 * ELECTION -> false : loyal);
		ahead = (kept(campaigns) && leaderless > 4 * ELECTION -> false : ahead);
		led = led || (!loyal && !ahead && unheard < REACH);
		ceiling = (led && unheard < REACH -> now + LEAD : ceiling);
		highest = min(now, ceiling);
		assert(highest == now)
	}
	od
}
