// Package sickness has the scenarios of sick machines: those that run on, but stall, are short of CPU, or are behind a queue.
// They judge only what callers get, how long they wait, and who leads groups, so they hold for any way of meeting that.
package sickness
