# Commands that came at once stopped every member of the last release

Date: 2027-01-09. Found by an independent test of [carried commands](../decisions/carried-commands.md), before release
(AC1).

- **How it showed.** During an upgrade from 0.2.0, several creates at once made the old members panic at every start.
- **Cause.** The leader took a field of version 4 out of an entry's first command, but not out of those that shared it.
- **Fix.** Just before it proposes operators' commands or a membership, the leader zeroes every field in the entry that
  is tagged with a later version (`base/version/omit.go`). That replaces the gates of the single fields.
- **Cost.** A walk over each such entry, until the upgrade is finalized.
- **Test.** `TestReleasedMembersReadTheEntriesOfManyCommandsAtOnce`.
