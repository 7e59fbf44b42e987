package history

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachCallForSnapshotsIsHeldToItsPromise(t *testing.T) {
	calls := []Call{
		{Tenant: 1, First: 100, Count: 10, Sent: 10, Received: 90}, // A slow call.
		{Tenant: 1, First: 200, Count: 10, Sent: 20, Received: 30},
		{Tenant: 1, First: 300, Count: 1, Sent: 100, Received: 110},
		{Tenant: 1, First: 400, Count: 1, Sent: 95, Received: 120},
		{Tenant: 1, Sent: 200, Received: 210, Outcome: GaveUp},
		{Tenant: 2, First: 900, Count: 1, Sent: 1, Received: 2},
	}
	for s, want := range map[Snapshot]string{
		{Method: NextAbove, Value: 249, Got: 250, Sent: 50, Received: 60}: "",
		{Method: NextAbove, Value: 250, Got: 250, Sent: 50, Received: 60}: "not above",
		{Method: NextAbove, Value: 1, Got: 209, Sent: 25, Received: 60}:   "duplicate",
		{Method: NextAbove, Value: 1, Got: 150, Sent: 50, Received: 60}:   "backward",

		{Method: Recent, Got: 209, Sent: 50, Received: 60}:             "",
		{Method: Recent, Got: 208, MaxAge: 20, Sent: 50, Received: 60}: "",
		{Method: Recent, Got: 208, MaxAge: 19, Sent: 50, Received: 60}: "too stale",
		{Method: Recent, Got: 50, MaxAge: 19, Sent: 50, Received: 60}:  "too stale",
		{Method: Recent, Got: 300, Sent: 50, Received: 60}:             "unsafe",

		{Method: Validate, Value: 299, Safe: true, Sent: 50, Received: 60}:  "",
		{Method: Validate, Value: 300, Safe: true, Sent: 50, Received: 100}: "",
		{Method: Validate, Value: 300, Safe: true, Sent: 50, Received: 99}:  "unsafe",
		{Method: Validate, Value: 500, Safe: true, Sent: 50, Received: 99}:  "unsafe",
		{Method: Validate, Value: 210, Sent: 50, Received: 60}:              "",
		{Method: Validate, Value: 209, Sent: 30, Received: 60}:              "",
		{Method: Validate, Value: 209, Sent: 31, Received: 60}:              "false refusal",
	} {
		s.Tenant = 1
		if err := CheckSnapshots(calls, []Snapshot{s}); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%v: got %v; want %q", s, err, want)
		}
	}
}
