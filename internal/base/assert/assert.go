// Package assert stops the process when one of the program's own invariants breaks. A standby can replace a dead
// server, but nothing can recall a wrong timestamp. Never assert on input: bad input must be refused with an error.
package assert

// That panics unless ok.
func That(ok bool, broken string) {
	if !ok {
		panic("broken invariant: " + broken)
	}
}

// NoError panics on an error that only a bug in this program can cause.
func NoError(err error) {
	if err != nil {
		panic("broken invariant: " + err.Error())
	}
}

// Must returns v, and panics like NoError.
func Must[T any](v T, err error) T {
	NoError(err)
	return v
}
