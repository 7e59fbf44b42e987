// Package listing carries a status that lists millions of tenants from a store member to an operator, and prints it. Neither
// end holds a copy of the tenants in memory, so each needs memory only in proportion to the number of groups.
//
// Start reading at Send and Receive in pages.go.
//
// `tso tenant list`, `tso group list`, and `tso status` with --json or --all use such lists. A list is of one moment,
// and is printed only once all of it has arrived. If its member fails, the command begins again at another. The command
// keeps 12 MiB of packed tenants in memory, and the rest in a temporary file if it can write to TMPDIR. Even with
// --stale-ok, the two list commands fail at a member that knows of no groups, or withholds its tenants.
//
// A member sends two lists at a time to operators, and two to viewers, so dozens of commands at once need a longer
// --timeout. A page has up to 64 KiB. A call that waits for its turn gets an empty page every second, and a caller that
// takes no page for 10 s gets UNAVAILABLE.
package listing
