package scene

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// WithholdMarks loses every mark on its way to a server from now on. Servers then cannot prove what they see.
func (s Scenario) WithholdMarks() {
	s.Disturb(s.Members, s.Servers, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.NextMark != nil }})
}

func (s Scenario) ConfirmACreateAndAnAdvance() {
	s.Perform(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}})
	s.Perform(s.Advance(2, time.Hour))
	s.Served()
}
