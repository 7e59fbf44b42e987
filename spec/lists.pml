/* Two commands each send a list of tenants ahead in parts. Any part, and either command's own entry, is applied at any time and any
 * number of times, as changes of leader, restarts and retries allow. A command must take effect with its own whole list, or not at all. */

#include "judge.pml"

mtype = {
	named,      /* A part extends only the list that it names, and a command takes only the list that it names. */
	in_order,   /* A part is kept only if it is the next. */
	whole       /* A command is refused unless all its list has come. */
};

#define PARTS 3

byte owner, received_parts;   /* Of the catalog's list. */
byte received_list[PARTS];     /* Part p of command c is 10c + p. */

#define listed(c) ((kept(named) && owner != c) -> 0 : received_parts)

init {
	byte c, p;
end:
	do
	:: atomic {
		select(c : 1 .. 2);
		select(p : 0 .. PARTS - 1);
		if
		:: (listed(c)) < PARTS && (!kept(in_order) || p == (listed(c))) ->
			received_parts = (listed(c)); received_list[received_parts] = 10 * c + p; received_parts++; owner = c
		:: else -> skip
		fi;
		c = 0; p = 0 }
	:: atomic {
		select(c : 1 .. 2);
		if
		:: !kept(whole) || (listed(c)) == PARTS ->
			assert(received_parts == PARTS);
			for (p : 0 .. PARTS - 1) { assert(received_list[p] == 10 * c + p) }
		:: else -> skip
		fi;
		c = 0; p = 0 }
	od
}
