// Package fleets has the scenarios of large, busy fleets whose members are short of CPU. With -v they show where that goes.
package fleets
