package node

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/store/replica"
	"github.com/ledgerline/tso/internal/core/view"
)

// prepare does the slow part of the work on large messages, before their turn at the core's lock.
func (s *Shell) prepare(in *inbox) {
	var ahead *view.View
	for i, message := range in.messages {
		if in.errs[i] != nil {
			continue
		}
		switch core := s.Core.(type) {
		case *store.Member:
			replica.Prepare(ids.Address(s.Endpoint.Address()), message)
		case *server.Server:
			if ahead == nil && view.NameManyTenants(message.Deltas) {
				s.mu.Lock()
				ahead = &view.View{Changed: core.View().Changed, Owners: core.View().Owners}
				s.mu.Unlock()
			}
			if ahead != nil {
				ahead.PrepareOwners(message.Deltas)
			}
		}
	}
}
