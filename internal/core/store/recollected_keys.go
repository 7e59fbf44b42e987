package store

import (
	"fmt"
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
	servers []ids.Address // The first serversToRevoke.
}

// addRecollectedKeys takes in the keys of a server's files, and reports whether they all had room.
func (m *Member) addRecollectedKeys(from ids.Address, server *recollector, keys []ids.RevokedKey) (whole bool) {
	for _, k := range keys {
		known := m.recollections.keys[k.Key]
		if known.servers == nil {
			if server.keys >= 2*ids.KeptRevokedKeys {
				return false
			}
			server.keys++
		}
		if len(known.servers) < serversToRevoke && !slices.Contains(known.servers, from) {
			known.servers = append(known.servers, from)
		}
		m.recollections.keys[k.Key] = recollectedKey{k.Union(known.RevokedKey), known.servers}
	}
	return true
}

// keysToRevoke returns the keys that enough servers remember, and that the catalog lacks.
func (m *Member) keysToRevoke() (keys []ids.RevokedKey) {
	for _, k := range m.recollections.keys {
		if len(k.servers) >= serversToRevoke && !m.catalog.RevokedKeys.Has(k.RevokedKey) {
			keys = append(keys, k.RevokedKey)
		}
	}
	slices.SortFunc(keys, ids.LastToExpireFirst)
	return keys
}

func (m *Member) roomForKeys() int { return ids.MaxRevokedKeys - len(m.catalog.RevokedKeys.Keys) }

// awaitRecollectedKeys holds up an init or a restore that would leave such keys valid, since a store with groups takes over none.
func (m *Member) awaitRecollectedKeys(op catalog.Operation) *catalog.Error {
	keys := m.keysToRevoke()
	if len(keys) == 0 || !m.Leading() {
		return nil
	}
	if m.roomForKeys() > 0 {
		m.revokeRecollectedKeys()
		return &catalog.Error{Problem: "the store is revoking the keys that an earlier cluster had revoked", Next: "repeat the command in a moment", Busy: true}
	}
	brought, now := map[ids.KeyID]bool{}, m.bestTime().Time().UnixMilli()
	if op.Backup != nil {
		for _, k := range op.Backup.RevokedKeys {
			brought[k.Key] = true
		}
	}
	for _, k := range keys {
		servers := m.recollections.keys[k.Key].servers
		if k.Until > now && !brought[k.Key] && m.recollections.servers[servers[0]].counts(m.now) {
			return &catalog.Error{
				Problem: fmt.Sprintf("the files of %s have more revoked keys than a cluster can list", report.Abridge(servers)),
				Next:    "replace the authority, so that none of them works; then run `tso member overrule --files ADDRESS...`",
			}
		}
	}
	return nil
}

// revokeRecollectedKeys has the leader revoke the keys that enough servers remember, as far as the list has room.
func (m *Member) revokeRecollectedKeys() {
	if !m.caughtUp() || m.duties.rebalance || m.roomForKeys() <= 0 {
		return
	}
	keys := m.keysToRevoke()
	keys = keys[:min(len(keys), m.roomForKeys())]
	if len(keys) == 0 {
		return
	}
	event := &catalog.Event{What: fmt.Sprintf("revoke %s that an earlier cluster had revoked", report.Count(len(keys), "key")), By: "the servers' files"}
	op := catalog.Operation{Kind: catalog.RevokeKeys, Keys: keys, Event: event}
	m.proposeOnce(&m.duties.rebalance, &catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{op}}})
}

// refuseRecollectedKey refuses a command to a store that has no groups, if any server remembers its sender's key as revoked.
func (m *Member) refuseRecollectedKey(op catalog.Operation) *catalog.Error {
	if op.Event == nil || op.Event.Key == 0 {
		return nil
	}
	k, listed := m.recollections.keys[op.Event.Key]
	if !listed {
		return nil
	}
	return &catalog.Error{
		Problem: fmt.Sprintf("by the files of %s, an earlier cluster has revoked your certificate", report.Abridge(k.servers)),
		Next:    "make another with `tso cert --operator`",
	}
}
