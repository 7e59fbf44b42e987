// Package rests has the scenarios in which idle servers rest between their renewals.
package rests
