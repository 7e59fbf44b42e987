// Package lacking ends a test that needs a tool or a privilege which this machine lacks.
package lacking

import (
	"os"
	"testing"
)

// Skip skips the test, and says what it lacks. It fails the test instead if NO_SKIPS is set, as .ci/run sets it, because
// a run that skips a test would otherwise look like one that passes it.
//
// NO_SKIPS is off because a contributor may lack root or a browser; there is nothing to measure. Set it on any machine
// that should run every test. No journal entry covers it.
func Skip(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("NO_SKIPS") != "" {
		t.Fatalf("NO_SKIPS is set, but "+format, args...)
	}
	t.Skipf(format, args...)
}
