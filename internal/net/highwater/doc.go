// Package highwater remembers the highest timestamp that a client has returned for each tenant: its high-water mark.
//
// A client withholds a value at or below the mark. But if a process's key has been revoked since the mark was set, the
// mark may be a thief's value. The lower value is then reported, and returned.
package highwater
