package catalog

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// keysRevokedBy returns the keys that an operation adds to the list.
func keysRevokedBy(op Operation) []ids.RevokedKey {
	if op.Kind == Restore && op.Backup != nil {
		return op.Backup.RevokedKeys
	}
	return op.Keys
}

// RestoresRevokedKeys reports whether a command restores a backup that lists revoked keys.
func (cmd *Command) RestoresRevokedKeys() bool {
	restores := func(op Operation) bool { return op.Kind == Restore && len(keysRevokedBy(op)) > 0 }
	return cmd.Submit != nil && slices.ContainsFunc(cmd.Submit.Operations, restores)
}

// KeysToRevoke returns the keys that a command's operations name.
func (cmd *Command) KeysToRevoke() (keys []ids.RevokedKey) {
	if cmd.Submit != nil {
		for _, op := range cmd.Submit.Operations {
			keys = append(keys, op.Keys...)
		}
	}
	return keys
}

// withKeys returns the list as it would be with more keys. The entries that have expired stay while there is room, because
// the store's time may be wrong, and be set back later.
func (c *Catalog) withKeys(more []ids.RevokedKey) (keys []ids.RevokedKey) {
	all := slices.Concat(c.RevokedKeys.Keys, more)
	slices.SortFunc(all, view.ByKey)
	for _, k := range all {
		if last := len(keys) - 1; last >= 0 && keys[last].Key == k.Key {
			keys[last] = keys[last].Union(k)
		} else {
			keys = append(keys, k)
		}
	}
	switch {
	case c.Version >= version.KeptRevocations:
		surplus := ids.SurplusKeys(keys, c.Time.Time().UnixMilli())
		return slices.DeleteFunc(keys, func(k ids.RevokedKey) bool { return surplus[k.Key] })
	case len(keys) > ids.MaxRevokedKeys:
		return c.dropExpired(keys)
	}
	return keys
}

func (c *Catalog) dropExpired(keys []ids.RevokedKey) []ids.RevokedKey {
	now := c.Time.Time().UnixMilli()
	return slices.DeleteFunc(keys, func(k ids.RevokedKey) bool { return k.Until <= now })
}

func (c *Catalog) checkKeys(op Operation) *Error {
	more, limit := keysRevokedBy(op), ids.MaxRevokedKeys
	if op.Kind == Restore { // It brings the keys that operators have put in files, because the list was full.
		limit *= 2
	}
	if len(more) > 0 && len(c.dropExpired(c.withKeys(more))) > limit {
		return refuse("wait for one to expire, or replace the authority", "a cluster can have %d revoked certificates at most", limit)
	}
	return nil
}

func (c *Catalog) revokeKeys(op Operation) {
	keys := c.withKeys(keysRevokedBy(op))
	if !slices.Equal(keys, c.RevokedKeys.Keys) {
		c.RevokedKeys, c.change.forceDelta = view.KeyList{Revision: c.Applied.Revision, Keys: keys}, true
		c.change.RevokedKeys = new(c.RevokedKeys)
	}
	c.Cells.UndoRenewals(c.isRevoked)
}

func (c *Catalog) isRevoked(key ids.KeyID) bool {
	return slices.ContainsFunc(c.RevokedKeys.Keys, func(k ids.RevokedKey) bool { return k.Key == key })
}
