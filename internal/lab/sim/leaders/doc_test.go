// Package leaders has the scenarios of the store's leader, its log and its reads.
package leaders
