package history

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAHistoryComesBackAsItWasWritten(t *testing.T) {
	extreme := Call{math.MaxUint64, math.MaxUint64, math.MinInt64, math.MaxInt64, -1, math.MaxUint32, math.MaxUint32, Failed}
	for _, size := range []int{0, callsPerBlock - 1, 3 * callsPerBlock} {
		calls := append(honest(rand.New(rand.NewPCG(1, 1)), size, 100), extreme)
		path := filepath.Join(t.TempDir(), "history")
		if err := WriteFile(path, calls); err != nil {
			t.Fatal(err)
		}
		if read, err := ReadFile(path); err != nil || !slices.Equal(read, calls) {
			t.Errorf("%d calls came back changed, as %d calls: %v", len(calls), len(read), err)
		}
	}
}

func TestADamagedHistoryIsNeverJudged(t *testing.T) {
	var file bytes.Buffer
	if err := Write(&file, honest(rand.New(rand.NewPCG(1, 1)), 10, 3)); err != nil {
		t.Fatal(err)
	}
	whole := file.Bytes()
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 0x10
		for damage, data := range map[string][]byte{
			"a flipped bit": flipped,
			"a cut":         whole[:max(i, 1)],
			"a tail":        slices.Concat(whole, whole[i:]),
		} {
			if _, err := Read(bytes.NewReader(data)); err == nil {
				t.Errorf("%s at byte %d went unnoticed", damage, i)
			}
		}
	}
}

func TestANewerHistoryIsRefusedByName(t *testing.T) {
	newer := append([]byte(magic), version+1)
	if _, err := Read(bytes.NewReader(newer)); err == nil || !strings.Contains(err.Error(), fmt.Sprint("version ", version+1)) {
		t.Errorf("Read = %v; want it to name the version", err)
	}
}

func TestOutsidersCanWriteJSONLines(t *testing.T) {
	calls, err := Read(strings.NewReader(`
		{"tenant": 42, "first": "471600000000000001", "sent_ns": 10, "received_ns": 20}
		{"client": 3, "tenant": 42, "first": 471600000000000003, "count": 9, "due_ns": 25, "sent_ns": 30, "received_ns": 40}
		{"tenant": 7, "sent_ns": 0, "received_ns": 50, "outcome": "gave_up"}`))
	want := []Call{
		{Tenant: 42, First: 471600000000000001, Count: 1, Due: 10, Sent: 10, Received: 20},
		{Client: 3, Tenant: 42, First: 471600000000000003, Count: 9, Due: 25, Sent: 30, Received: 40},
		{Tenant: 7, Count: 1, Received: 50, Outcome: GaveUp},
	}
	if err != nil || !slices.Equal(calls, want) {
		t.Errorf("Read = %v, %v; want %v", calls, err, want)
	}
}

func TestALineThatCouldHideAViolationIsRefused(t *testing.T) {
	const good = `{"tenant": 1, "first": "5", "sent_ns": 1, "received_ns": 2}`
	for _, bad := range []string{
		`{"tenant": 1, "first": "5", "received_ns": 2}`,
		`{"tenant": 1, "sent_ns": 1, "received_ns": 2}`,
		`{"tenant": 1, "first": 4.7e17, "sent_ns": 1, "received_ns": 2}`,
		`{"tenant": 1, "first": "5", "cuont": 9, "sent_ns": 1, "received_ns": 2}`,
		`{"tenant": 1, "first": "5", "sent_ns": 1, "received_ns": 2, "outcome": "ok"}`,
		good + good,
	} {
		if _, err := Read(strings.NewReader(good + "\n" + bad)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("Read(%s) = %v; want an error that names line 2", bad, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	var file bytes.Buffer
	calls := honest(rand.New(rand.NewPCG(1, 1)), 10, 3)
	if err := Write(&file, calls); err != nil {
		f.Fatal(err)
	}
	f.Add(file.Bytes())
	f.Add(appendCalls(nil, calls))
	f.Add([]byte(`{"client": 3, "tenant": 42, "first": "5", "count": 9, "due_ns": 1, "sent_ns": 2, "received_ns": 3, "outcome": "issued"}`))
	f.Fuzz(func(_ *testing.T, data []byte) {
		calls, _ := Read(bytes.NewReader(data))
		more, _ := decodeCalls(nil, data) // Behind the checksum, which a fuzzer cannot guess.
		for _, calls := range [][]Call{calls, more} {
			Check(calls)
			LongestWaits(calls)
		}
	})
}
