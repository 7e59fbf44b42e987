// Package simulator has the scenarios of the simulator itself: seeded runs, fuzzing, and what it measures.
package simulator
