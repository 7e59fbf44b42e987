package shed

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// After an outage the queue stands for seconds, and every client waits for one popular tenant among its others.
func TestBacklogOfAnOutageDoesNotStarveAPopularTenant(t *testing.T) {
	const clients, clientsPerRead, others, popular = 900, 30, 10, ids.TenantID(1)
	var s Shedder
	now, refused := clock.Instant(time.Second), 0
	for client := range uint64(clients) {
		for other := range uint64(others) {
			s.AdmitFrom(client, ids.TenantID(2+client*others+other))
		}
		if !s.AdmitFrom(client, popular) {
			refused++
		}
		if client%clientsPerRead == 0 {
			now = now.Add(50 * time.Millisecond)
			s.NoteRead(now, true)
		}
	}
	if refused > clients/20 {
		t.Errorf("%d of %d clients must ask for the popular tenant again", refused, clients)
	}
}
