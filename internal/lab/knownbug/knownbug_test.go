package knownbug

import (
	"regexp"
	"testing"
)

func TestMarkedTestThatFailsAsExpectedPasses(t *testing.T) {
	t.Run("a subtest, with (odd) characters+", func(t *testing.T) {
		if Expect(t, `backward timestamp`) {
			return
		}
		t.Fatal("backward timestamp")
	})
}

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	for _, c := range []struct {
		out              string
		passed, accepted bool
	}{
		{"x_test.go:1: backward timestamp", false, true},
		{"x_test.go:1: no backward timestamp", true, false},
		{"x_test.go:1: not served", false, false},
		{"x_test.go:1: backward timestamp\npanic: nil map", false, false},
		{"WARNING: DATA RACE\nx_test.go:1: backward timestamp", false, false},
	} {
		if err := judge(c.out, c.passed, regexp.MustCompile(`backward timestamp`)); (err == nil) != c.accepted {
			t.Errorf("%q, passed: %t, was judged %v", c.out, c.passed, err)
		}
	}
}
