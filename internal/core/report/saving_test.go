package report

import (
	"strings"
	"testing"
)

func TestStatusSaysFirstThatNoMajorityCanSave(t *testing.T) {
	// A member is well, down, hung, or hung and voting from memory. A newcomer is not counted.
	kinds := map[rune]Member{
		'w': {State: "voter", Reachable: true},
		'd': {State: "unreachable"},
		'h': {State: "voter", Reachable: true, CannotSave: true},
		'm': {State: "voter", Reachable: true, CannotSave: true, FromMemory: true},
		'n': {State: "joining", Reachable: true},
	}
	for members, heldUp := range map[string]bool{
		"wwwwww": false, "wwwwhh": false, "wwwmdd": false, "wwwddd": false, "wwwhdd": true, "wwwhddn": true, "hhhhhh": true,
	} {
		status := Status{Store: Store{Enough: 4}}
		for _, kind := range members {
			status.Store.Members = append(status.Store.Members, kinds[kind])
		}
		status.Diagnose()
		if said := strings.HasPrefix(status.Problems[0], "The store can save nothing"); said != heldUp {
			t.Errorf("%s: the problems are %q", members, status.Problems)
		}
	}
}
