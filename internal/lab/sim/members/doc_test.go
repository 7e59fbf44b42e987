// Package members has the scenarios of changes of the store's members.
package members
