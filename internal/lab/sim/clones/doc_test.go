// Package clones has the scenarios of machines that are restored from a snapshot of their memory.
package clones
