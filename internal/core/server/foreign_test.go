package server

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
)

func TestServerLogsEmptyDisksOnlyOnceMembersHaveLongKnownNoCluster(t *testing.T) {
	const step = 100 * time.Millisecond
	s := begin(t)
	var log strings.Builder
	s.config.Log = slog.New(slog.NewTextHandler(&log, nil))
	s.pass(2 * leaseLength)
	for elapsed := time.Duration(0); elapsed < 2*foreignTime; elapsed += step {
		s.Step(s.at, "a", &msg.Message{Grant: &msg.Grant{}})
		if strings.Contains(log.String(), "empty disks") != (elapsed >= foreignTime) {
			t.Fatalf("after %v the log is %q", elapsed, log.String())
		}
		s.pass(step)
	}
}
