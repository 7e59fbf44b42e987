package report_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

func TestStatusNamesTroubledServersWithTheEvidence(t *testing.T) {
	var status report.Status
	for i := range 20 {
		s := report.Server{Address: ids.Address(fmt.Sprintf("s:%02d", i)), Alive: true, Ready: true}
		switch {
		case i == 12:
			s.Trouble, s.Evidence = report.Relieved, "it queues"
		case i > 12:
			s.Trouble, s.Evidence = report.Sick, fmt.Sprint("it stalls for ", i, "ms")
		}
		status.Servers = append(status.Servers, s)
	}
	status = diagnosed(status)
	text := strings.Join(strings.Fields(status.Text(false)), " ")
	for _, c := range []struct{ said, want string }{
		{text, "! Sick: server s:13, which leads 0 groups: it stalls for 13ms. Look for"},
		{text, "! Sick too: servers s:18, s:19."},
		{text, "! Relieved of load: server s:12, which leads 0 groups: it queues."},
		{text, "s:19 - sick 0ms ago 0 0 s:12 - relieved 0ms ago 0 0 s:00 - alive"}, // The table is cut short, and they come first.
		{assert.Must(status.Server("s:19")).Summary, "it stalls for 19ms"},
		{string(assert.Must(json.Marshal(status))), `"trouble":"sick","evidence":"it stalls for 19ms"`},
	} {
		if !strings.Contains(c.said, c.want) {
			t.Errorf("%q is missing from:\n%s", c.want, c.said)
		}
	}
}
