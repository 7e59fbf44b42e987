package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
)

// crowdedZones returns a sentence for each zone whose loss would take the store's majority. A cluster that lies in one zone
// has nothing to lose by that.
func (r Status) crowdedZones() (sentences []string) {
	byZone := map[string][]ids.Address{}
	for _, m := range r.Store.Members {
		if slices.Contains(MemberStates, m.State) {
			byZone[m.Zone] = append(byZone[m.Zone], m.Address)
		}
	}
	delete(byZone, "")
	size := r.Store.Size()
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		spansZones := len(byZone) > 1 || slices.ContainsFunc(r.Servers, func(s Server) bool { return s.Zone != "" && s.Zone != zone })
		rule, members := quorum.Of(size), byZone[zone]
		if spansZones && !rule.HasVacantSeat() && len(members) > rule.Spare() { // A vacant seat is a problem of its own.
			sentences = append(sentences, fmt.Sprintf("Zone %q holds %d of the store's %d members, so all service would stop with it: %s. "+
				"Spread six members over three zones, with `tso member add` or `replace`.", zone, len(members), size, Abridge(members)))
		}
	}
	return sentences
}
