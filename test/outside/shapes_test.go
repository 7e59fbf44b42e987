package main

import (
	"slices"
	"testing"
)

func TestEveryEpisodeRunsInTheShapesThatAreShipped(t *testing.T) {
	for _, e := range episodes() {
		for turn := range uint64(4) {
			chosen := usualShapes(e, turn)
			needs := func(anyOf ...string) {
				if !slices.ContainsFunc(chosen, func(s shape) bool { return slices.Contains(anyOf, s.String()) }) {
					t.Errorf("%s runs in %v; want one of %v too", e.name, chosen, anyOf)
				}
			}
			needs("4", "4+tls")
			needs("6", "6+tls")
			needs("4+tls", "6+tls")
			if !e.routine || turn%2 == 0 {
				needs("4+lease", "4+tls+lease", "6+lease", "6+tls+lease")
			}
			if e.routine {
				continue
			}
			needs("4+tls")
			needs("6+tls")
			if !e.needsTLS {
				needs("4")
				needs("6")
			}
		}
	}
}
