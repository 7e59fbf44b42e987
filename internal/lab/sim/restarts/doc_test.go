// Package restarts has the scenarios of members that start from bad disks, and restarts of the store.
package restarts
