package frame

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

func reference() string { return string(assert.Must(os.ReadFile("../../../docs/agent-protocol.md"))) }

// vectors returns the reference's frames, by their descriptions.
func vectors() map[string][]byte {
	_, block, _ := strings.Cut(reference(), "```vectors\n")
	block, _, _ = strings.Cut(block, "\n```")
	all, lines := map[string][]byte{}, strings.Split(block, "\n")
	for i := 0; i < len(lines); i += 2 {
		all[lines[i]] = assert.Must(hex.DecodeString(strings.ReplaceAll(lines[i+1], " ", "")))
	}
	return all
}

// describe parses a frame, and returns it in the reference's words, and encoded again.
func describe(name string, f *Frame) (string, []byte) {
	switch name {
	case "hello":
		h, _ := ParseHello(f)
		return fmt.Sprintf("hello version=%d cluster=%d", h.Version, uint64(h.Cluster)), h.Append(nil)
	case "welcome":
		w, _ := ParseWelcome(f)
		return fmt.Sprintf("welcome version=%d calls=%d count=%d timeout=%d", w.Version, w.MaxCalls, w.MaxCount, w.MaxTimeoutMillis),
			Hello{Version: w.Version}.Welcome().Append(nil)
	case "notice":
		h, _ := ParseHello(f)
		return fmt.Sprint("notice cluster=", uint64(h.Cluster)), Notice{h.Cluster}.Append(nil)
	case "call":
		c, _ := ParseCall(f)
		if c.Kind.HasArgument() {
			return fmt.Sprintf("call kind=%d timeout=%d id=%d tenant=%d argument=%d", c.Kind, c.TimeoutMillis, c.ID, uint64(c.Tenant), c.Argument), c.Append(nil)
		}
		return fmt.Sprintf("call kind=%d count=%d id=%d tenant=%d timeout=%d", c.Kind, c.Count, c.ID, uint64(c.Tenant), c.TimeoutMillis), c.Append(nil)
	}
	a := ParseAnswer(f)
	last := fmt.Sprint("cluster=", uint64(a.Cluster))
	if a.Kind == Bounds {
		last = fmt.Sprint("max=", uint64(a.Max))
	}
	return fmt.Sprintf("answer kind=%d status=%d retryable=%d reason=%d count=%d id=%d first=%d %s",
		a.Kind, uint8(a.Status), f[2], uint8(a.Reason), a.Count, a.ID, uint64(a.First), last), a.Append(nil)
}

func TestFramesAreThoseOfTheReference(t *testing.T) {
	all := vectors()
	if len(all) < 10 {
		t.Fatalf("the reference has only %d vectors", len(all))
	}
	for want, encoded := range all {
		got, again := describe(strings.Fields(want)[0], (*Frame)(encoded))
		if got != want || !bytes.Equal(again, encoded) {
			t.Errorf("%x is read as %q and written as %x; want %q", encoded, got, again, want)
		}
	}
}

func TestStatusesAndReasonsAreThoseOfTheReference(t *testing.T) {
	var rows []string
	for s := TimedOut; int(s) < len(statusNames); s++ {
		rows = append(rows, fmt.Sprintf("| %d | `%s` | %s |", uint8(s), s, map[bool]string{true: "yes", false: "no"}[s.Retryable()]))
	}
	for r := wire.NoLease; r <= wire.WentBack; r++ {
		rows = append(rows, fmt.Sprintf("| %d | %s |", uint8(r), r))
	}
	for _, row := range rows {
		if !strings.Contains(reference(), row) {
			t.Errorf("the reference lacks the row %s", row)
		}
	}
}

func TestNewerCallerIsWelcomedInThisVersion(t *testing.T) {
	for asked, want := range map[uint16]uint16{0: 0, 1: 1, Version + 1: Version} {
		if got := (Hello{Version: asked}).Welcome().Version; got != want {
			t.Errorf("a hello of version %d is welcomed in %d; want %d", asked, got, want)
		}
	}
}

func FuzzParseCall(f *testing.F) {
	for _, encoded := range vectors() {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var in Frame
		copy(in[:], data)
		call, status := ParseCall(&in)
		if status != OK {
			return
		}
		if !bytes.Equal(call.Append(nil), in[:]) {
			t.Errorf("%x is accepted as %+v, which loses some of its bytes", in, call)
		}
		if (call.Count != 0) != (call.Kind == Reserve) || call.Count > stamp.MaxCount || call.Timeout() <= 0 || call.Timeout() > MaxTimeout {
			t.Errorf("%+v is accepted, with a timeout of %v", call, call.Timeout())
		}
	})
}
