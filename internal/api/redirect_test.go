package api

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Other clients' redirects come in between, and as unluckily as they can: this client gets the hidden server whenever
// any redirect of the moment would name it.
func TestAClientThatFollowsRedirectsEscapesAHiddenServerInTime(t *testing.T) {
	const promise = 10 * time.Second
	servers := []ids.Address{"a:1", "b:1", "c:1"}
	var r rotation
	mayName := func(server ids.Address, at time.Duration) bool {
		now := time.Unix(0, int64(at))
		for range servers {
			if r.next(now, servers)[0] == server {
				return true
			}
		}
		return false
	}
	for _, hidden := range servers {
		for timeout := 100 * time.Millisecond; timeout <= 3*time.Second; timeout += 100 * time.Millisecond {
			for began := time.Duration(0); began < time.Minute; began += 170 * time.Millisecond {
				for waited := time.Duration(0); mayName(hidden, began+waited); {
					waited += timeout
					if waited >= promise {
						t.Fatalf("with %s hidden, a client with a timeout of %v that began at %v waited %v", hidden, timeout, began, waited)
					}
				}
			}
		}
	}
}
