package main

import "testing"

// The hunt takes minutes and runs apart. This tells at once whoever has changed a line that a bug is planted in.
func TestEveryEditStillMatches(t *testing.T) {
	for _, b := range bugs {
		if _, err := b.apply(); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
