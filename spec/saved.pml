/* An offset is announced, and then put in use. Three servers get marks of the announcement, and save them, at their own pace.
 * Power fails at any time. The members return with disks of any age, and most servers with their files.
 *
 * This model shows that no offset which was in use is lost, nor any other command that was confirmed, which has one entry.
 * It assumes that the leader's wait does not run out. */

#include "judge.pml"

mtype = {
	after_sync, /* A server reports a mark only once it is in its file. */
	whole_view, /* The file must also have what the view brings of the command, which may come later than the mark. */
	most_saved, /* The offset is put in use only once most servers have reported. */
	confirms,   /* Another command is confirmed only once most servers have reported, even to one who repeats it. */
	this_round, /* A report of an earlier command's round does not count. */
	completes   /* A restart that finds only the announcement puts the offset in use. */
};

#define count(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define ANNOUNCED 1
#define IN_USE 2

bool advance;
byte earlier; /* The servers that have reported a mark from before the command. */
byte entries, marked, viewed, whole, saved, server, files;

init {
	entries = ANNOUNCED;
	if :: advance = true :: select(earlier : 0 .. 7) fi;
	do
	:: select(server : 0 .. 2); marked = marked | 1 << server
	:: select(server : 0 .. 2); viewed = viewed | 1 << server
	:: select(server : 0 .. 2); whole = whole | marked & viewed & 1 << server; saved = (kept(whole_view) -> whole : saved | marked & 1 << server)
	:: !advance && (count((kept(this_round) -> saved : saved | earlier)) >= 2 || !kept(confirms)) -> highest = 1
	:: advance && count((kept(after_sync) -> saved : marked)) >= (kept(most_saved) -> 2 : 1) -> entries = IN_USE; highest = 1
	:: break
	od;
	assert(count(whole) >= 2 * highest); /* If the disks are lost, only the files tell a new store of the key or the offset. */
	do :: entries > 0 -> entries-- :: break od;
	select(files : 0 .. 7);
	if
	:: count(files) < 2
	:: entries == 0 && (files & saved) != 0 /* A server is a witness. */
	:: else -> assert((entries == IN_USE || entries == ANNOUNCED && (kept(completes) || !advance)) >= highest)
	fi
}
