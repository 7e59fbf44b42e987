// Package gathering has the scenarios of early rounds that one member gathers.
package gathering
