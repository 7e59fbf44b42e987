/* Four members are replaced one step at a time, and member 0 applies the committed steps late. It judges whether that member can be
 * elected by members that share none with a majority of the latest ones, which could elect a second leader. */

#include "judge.pml"

mtype = {
	caught_up   /* A member campaigns only once it has applied all that it knows to be committed. */
};

#define STEPS 4

/* Each step adds or removes one member. A store of five counts as one of six. */
#define members(step) (step == 0 -> 15 : (step == 1 -> 31 : (step == 2 -> 29 : (step == 3 -> 61 : 57))))
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1))
#define majority(set, step) (count((set) & members(step)) > (count(members(step)) + 1) / 2)

byte logged, known, applied;   /* The last step in member 0's log, the last that it knows to be committed, and its catalog's. */

init {
	byte voters;
	bool cluster_splits;
end:
	do
	:: atomic { logged < STEPS -> known = logged; logged++ }   /* A leader proposes a step once the last is committed. */
	:: atomic { known < logged -> known++ }
	:: atomic { applied < known -> applied++ }
	:: atomic { !kept(caught_up) || applied == known ->
		select(voters : 0 .. 63);
		cluster_splits = majority(voters, applied) && majority(63 - voters, logged);
		assert(!cluster_splits);
		voters = 0 }
	od
}
