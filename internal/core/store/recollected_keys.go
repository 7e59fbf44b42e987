package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// Servers' files may be the only record of a revocation: a new store has no list, and a backup lacks the later keys. One server may
// be a thief, and nothing undoes a revocation. So one server's word only holds up a key's commands while the store has no groups,
// and it takes two to revoke the key in the new cluster.

const serversToRevoke = 2

// recollectedKey is a key that some servers remember as revoked.
type recollectedKey struct {
	ids.RevokedKey
	servers []ids.Address
}

func (r recollections) revokedKeys() map[ids.KeyID]recollectedKey {
	keys := map[ids.KeyID]recollectedKey{}
	for _, address := range slices.Sorted(maps.Keys(r)) {
		for _, said := range r[address].said {
			for _, k := range said.RevokedKeys {
				known := keys[k.Key]
				keys[k.Key] = recollectedKey{k.Union(known.RevokedKey), slices.Compact(append(known.servers, address))}
			}
		}
	}
	return keys
}

// revokeRecollectedKeys has the leader revoke the keys that enough servers remember, as far as the list has room.
func (m *Member) revokeRecollectedKeys() {
	room := ids.MaxRevokedKeys - len(m.catalog.RevokedKeys.Keys)
	if !m.caughtUp() || m.duties.rebalance || room <= 0 {
		return
	}
	recollected := m.recollections.revokedKeys()
	for _, k := range m.catalog.RevokedKeys.Keys {
		delete(recollected, k.Key)
	}
	var keys []ids.RevokedKey
	for _, k := range recollected {
		if len(k.servers) >= serversToRevoke {
			keys = append(keys, k.RevokedKey)
		}
	}
	slices.SortFunc(keys, func(a, b ids.RevokedKey) int { return cmp.Or(cmp.Compare(b.Until, a.Until), cmp.Compare(a.Key, b.Key)) })
	keys = keys[:min(len(keys), room)]
	if len(keys) == 0 {
		return
	}
	event := &catalog.Event{What: fmt.Sprintf("revoke %s that an earlier cluster had revoked", report.Count(len(keys), "key")), By: "the servers' files"}
	op := catalog.Operation{Kind: catalog.RevokeKeys, Keys: keys, Event: event}
	m.proposeOnce(&m.duties.rebalance, &catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{op}}})
}

// refuseRecollectedKey refuses a command to a store that has no groups, if any server remembers its sender's key as revoked.
func (m *Member) refuseRecollectedKey(op catalog.Operation) *catalog.Error {
	if op.Event == nil || op.Event.Key == 0 || len(m.catalog.Groups) > 0 {
		return nil
	}
	k, listed := m.recollections.revokedKeys()[op.Event.Key]
	if !listed {
		return nil
	}
	return &catalog.Error{
		Problem: fmt.Sprintf("by the files of %s, an earlier cluster has revoked your certificate", report.Abridge(k.servers)),
		Next:    "make another with `tso cert --operator`",
	}
}
