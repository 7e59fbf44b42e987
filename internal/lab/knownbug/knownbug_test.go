package knownbug

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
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

// passVariable makes TestOnlyASeedExcusesAMarkedTestThatPasses such a test: a "scenario", or any other.
const passVariable = "KNOWN_BUG_PASSES"

func TestOnlyASeedExcusesAMarkedTestThatPasses(t *testing.T) {
	if kind := os.Getenv(passVariable); kind != "" {
		if kind == "scenario" {
			flag.Uint64("sim.seed", 1, "")
		}
		Expect(t, `not served`)
		return
	}
	for kind, want := range map[string]string{"scenario": Hidden, "other": "the test of a known bug passed"} {
		marked := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		marked.Env = append(os.Environ(), passVariable+"="+kind)
		if out, err := marked.CombinedOutput(); (err == nil) != (kind == "scenario") || !strings.Contains(string(out), want) {
			t.Errorf("%s: ended with %v, and should say %q:\n%s", kind, err, want, out)
		}
	}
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

func TestExpectedDelayHidesNoCrashAndNoWrongAnswer(t *testing.T) {
	for _, also := range []string{
		"    rig_test.go:102: store-1 crashed:\n        goroutine 7 [running]:",
		"    scenario_test.go:45: panic: nil map",
		"    clients_test.go:181: backward timestamp: tenant 1 received 9, asked 1s later, and received 8",
		"    scenario_test.go:45: false unknown: the tenant has existed since 1s",
	} {
		if judge("    x_test.go:1: not served\n"+also, false, regexp.MustCompile(`not served`)) == nil {
			t.Errorf("the mark hid %q", also)
		}
	}
}
