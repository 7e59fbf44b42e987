package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

func TestKernelsLossesAreAmongTheMetrics(t *testing.T) {
	r, _ := newTestReader(t)
	r.shell.Measure = func(*Scrape) {}
	registry := prometheus.NewRegistry()
	registry.MustRegister(r.shell)
	var names []string
	for _, family := range assert.Must(registry.Gather()) {
		names = append(names, family.GetName())
	}
	if !slices.Contains(names, "tso_socket_overflows_total") || !slices.Contains(names, "tso_datagrams_unsent_total") {
		t.Errorf("the metrics are %v", names)
	}
}

func TestStatusNamesAKernelOnlyWhileItKeepsLosingDatagrams(t *testing.T) {
	var s shortages
	var listed []bool
	for i, count := range []uint64{0, 900, 900, 901, 902, 903, 904, 904, 904} {
		now := clock.Instant(1 + i*int(WarnInterval))
		if s.check(now, ids.SendsRefused, count) {
			s.note(now, "server:1", ids.SendsRefused)
		}
		var status report.Status
		s.addTo(&status)
		listed = append(listed, strings.Contains(strings.Join(status.Problems, ""), "refusing to send datagrams: server:1"))
	}
	if !slices.Equal(listed, []bool{false, false, false, false, false, true, true, true, false}) {
		t.Errorf("the status names it at %v", listed)
	}
}
