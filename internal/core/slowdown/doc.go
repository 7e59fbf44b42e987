// Package slowdown describes the spells in which tenants had to wait, so that an operator can find their causes days later.
//
// A server notes the requests that it throttles or keeps waiting, and sends Records with its load reports. Every member keeps
// those that its catalog lacks. The leader adds them to an entry that it proposes anyway, and the catalog keeps them in a Log.
// A record holds only spans, sets and a maximum, so one that arrives twice changes nothing. No decision rests on any of this.
//
// journal/decisions/slowdowns.md has the reasons.
//
// # What an operator sees
//
// Records outlast restarts. When there are too many of one cause, neighbours are joined, so a line of `tso events` may
// cover a span in which the trouble came and went. A line lists up to 64 tenants. If it had more, it is shown for every
// tenant, and says so. In JSON a slowdown has "until" and no "number".
//
// A client's own log has one line a second for each server and reason, and 9 at most. A line has the tenant that waited
// longest, when that call began, the number of calls, and some of the other tenants.
package slowdown
