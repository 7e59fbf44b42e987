// Package recovery has the scenarios of backups, restores, and stores that have gone back.
package recovery
