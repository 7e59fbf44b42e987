package logs

import (
	"bufio"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"
)

func TestALogThatNobodyReadsCostsLinesAndSaysHowMany(t *testing.T) {
	const logged = 3 * maxQueuedLines
	reader, stalled := io.Pipe()
	log, flush, _ := Open(stalled, Config{Format: "json", Level: "info"})
	for range logged {
		log.Info("news") // It would hang here, if it could.
	}
	flush()

	lines := bufio.NewScanner(reader)
	for accounted := 0; accounted < logged && lines.Scan(); {
		var entry struct{ Lines int }
		if err := json.Unmarshal(lines.Bytes(), &entry); err != nil {
			t.Fatalf("%s: %v", lines.Text(), err)
		}
		accounted += max(entry.Lines, 1)
		if accounted > logged {
			t.Fatalf("%d lines are written or owned up to; only %d were logged", accounted, logged)
		}
	}
}

func TestFlushWritesWhatIsAtTheLevelOrAbove(t *testing.T) {
	var out strings.Builder
	log, flush, _ := Open(&out, Config{Format: "json", Level: "warn"})
	log.Info("routine")
	log.Warn("slow", "took", 250*time.Millisecond)
	flush()
	if got := out.String(); strings.Contains(got, "routine") || !strings.Contains(got, `"msg":"slow","took":"250ms"`) {
		t.Errorf("the log holds %s", got)
	}
}
