package report

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

const costOfNoZone = "so a group's servers may all be in one place. Give each --zone; under Kubernetes, see the log of its container node-zone."

func (r Status) usesZones() bool {
	return slices.ContainsFunc(r.Servers, func(s Server) bool { return s.Zone != "" }) ||
		slices.ContainsFunc(r.Store.Members, func(m Member) bool { return m.Zone != "" })
}

// zonelessProblems names the running servers that lack a zone where other processes have one.
func (r Status) zonelessProblems() (sentences []string) {
	if r.usesZones() {
		note(&sentences, "No zone: %s, "+costOfNoZone, "server", pick(r.Servers, func(s Server) (ids.Address, bool) { return s.Address, s.Zone == "" && s.State() != "down" }))
	}
	return sentences
}

// zonelessNotes warns of a cluster with no zones at all. That is no problem if it lies in one place, which the store cannot know.
func (r Status) zonelessNotes() []string {
	if r.usesZones() || len(r.Servers) == 0 {
		return nil
	}
	return []string{"Warning: no server has a zone, " + costOfNoZone}
}
