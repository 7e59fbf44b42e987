package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

func (s *fixture) revokeFor(life time.Duration, keys ...ids.KeyID) Operation {
	op := Operation{Kind: RevokeKeys}
	for _, key := range keys {
		op.Keys = append(op.Keys, ids.RevokedKey{Key: key, Until: s.Time.Time().Add(life).UnixMilli()})
	}
	return op
}

func TestRevokedKeysSurviveASnapshotARestartAndARestore(t *testing.T) {
	s := small(t)
	op := s.revokeFor(time.Hour, 7)
	s.do(op)
	before := s.RevokedKeys.Revision
	s.do(op)
	s.do(s.revokeFor(time.Minute, 7)) // An older certificate for the same key.
	if s.RevokedKeys.Revision != before {
		t.Error("a repeat changed the list")
	}
	backup, _ := s.Backup()
	restored := formed(t, zoned(3)...)
	restored.do(Operation{Kind: Restore, Backup: backup})
	s.newEra()
	for what, c := range map[string]*Catalog{"restart": s.Catalog, "snapshot": assert.Must(Load(s.Snapshot())), "restore": restored.Catalog} {
		if !slices.Equal(c.RevokedKeys.Keys, op.Keys) {
			t.Errorf("after a %s the list is %v; want %v", what, c.RevokedKeys.Keys, op.Keys)
		}
	}
}

func TestFullListOfRevokedKeysTakesMoreOnlyOnceSomeExpire(t *testing.T) {
	s := small(t)
	var many []ids.KeyID
	for key := range ids.KeyID(ids.MaxRevokedKeys - 1) {
		many = append(many, 100+key)
	}
	s.do(s.revokeFor(time.Minute, many...))
	s.do(s.revokeFor(time.Hour, 1))
	if s.outcome(s.ask(s.revokeFor(time.Hour, 2))).Err == nil {
		t.Error("a full list took another key")
	}
	s.wait(61 * stamp.Second)
	s.do(s.revokeFor(time.Hour, 2))
	if keys := s.RevokedKeys.Keys; len(keys) != ids.MaxRevokedKeys+1 {
		t.Errorf("the list has %d keys; want every one, since the store's time may be ahead", len(keys))
	}
}

// The list fills time and again. The store cannot tell whether the minutes really pass, or its clocks run fast.
func TestListOfRevokedKeysDropsOnlyItsOldestSurplus(t *testing.T) {
	s := small(t)
	const rounds = ids.KeptRevokedKeys/ids.MaxRevokedKeys + 1
	for round := range ids.KeyID(rounds) {
		var many []ids.KeyID
		for key := range ids.KeyID(ids.MaxRevokedKeys) {
			many = append(many, round*ids.MaxRevokedKeys+key+1)
		}
		s.do(s.revokeFor(time.Minute, many...))
		s.wait(61 * stamp.Second)
	}
	keys := assert.Must(Load(s.Snapshot())).RevokedKeys.Keys
	if len(keys) != ids.KeptRevokedKeys || keys[0].Key != ids.MaxRevokedKeys+1 {
		t.Errorf("the list has %d keys, from key %d; want all but the first round's", len(keys), keys[0].Key)
	}
}

// The first key seems to expire, and the second to have expired already.
func TestRevokedKeysOutliveAStoreWhoseTimeIsAhead(t *testing.T) {
	s := small(t)
	s.do(s.revokeFor(time.Minute, 1))
	s.wait(61 * stamp.Second)
	s.do(s.revokeFor(-time.Second, 2))
	if keys := s.RevokedKeys.Keys; len(keys) != 2 {
		t.Errorf("the list is %v; want both keys", keys)
	}
}

func TestRestoreTakesTheKeysThatAFullListHadNoRoomFor(t *testing.T) {
	s := small(t)
	backup, _ := s.Backup()
	for key := range ids.KeyID(ids.MaxRevokedKeys + 1) {
		backup.RevokedKeys = append(backup.RevokedKeys, s.revokeFor(time.Hour, 1+key).Keys...)
	}
	restored := formed(t, zoned(3)...)
	restored.do(Operation{Kind: Restore, Backup: backup})
	if got := len(assert.Must(Load(restored.Snapshot())).RevokedKeys.Keys); got != len(backup.RevokedKeys) {
		t.Errorf("%d keys are revoked; want %d", got, len(backup.RevokedKeys))
	}
}
