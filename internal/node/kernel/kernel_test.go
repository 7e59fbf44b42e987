package kernel

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"
)

func TestOnlyTheKernelsNewLossesAreLogged(t *testing.T) {
	var out strings.Builder
	log := slog.New(slog.NewTextHandler(&out, nil))
	earlier := losses{10, map[syscall.Errno]uint64{syscall.EPERM: 1, syscall.ENOBUFS: 4}}
	later := losses{13, map[syscall.Errno]uint64{syscall.EPERM: 8, syscall.ENOBUFS: 4}}
	later.logSince(earlier, log)
	later.logSince(later, log)
	if got := out.String(); strings.Count(got, "\n") != 2 || !strings.Contains(got, `was full" count=3`) || !strings.Contains(got, "count=7 error=EPERM") {
		t.Errorf("want a line for 3 overflows, and one for 7 sends that were not permitted; got\n%s", got)
	}
}
