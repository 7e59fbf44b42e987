package trust

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// judgeAt has a member check its new certificate while its clock reads some time, which must not be before 2000.
func judgeAt(t *testing.T, reading time.Time) {
	member := issue(assert.Must(OpenAuthority(t.TempDir())), Identity{Role: Store, Name: memberAt})
	config := member.config()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(reading))
		if _, err := identityIn(config); err != nil {
			t.Errorf("the certificate is refused: %v", err)
		}
	})
}

func TestCertificateIsAcceptedThoughTheClockIsYearsBehind(t *testing.T) {
	judgeAt(t, time.Now().AddDate(-20, 0, 0))
}

func TestCertificateIsAcceptedThoughTheClockIsYearsAhead(t *testing.T) {
	if knownbug.Expect(t, `the certificate is refused: .*expired`) {
		return
	}
	judgeAt(t, time.Now().AddDate(2, 0, 0))
}

func TestRevocationThatArrivesWhileTheClockIsFastIsKept(t *testing.T) {
	var r Revocations
	r.Add(time.Now().AddDate(0, 0, 10), []ids.RevokedKey{{Key: 7, Until: time.Now().AddDate(0, 0, 5).UnixMilli()}})
	if !r.Has(7) {
		t.Error("the key is not refused")
	}
}

// A restore can bring twice as many keys as commands can revoke, and a member's file then adds another.
func TestFullListLosesNothingToAFastClock(t *testing.T) {
	var live []ids.RevokedKey
	for key := range ids.KeyID(2*ids.MaxRevokedKeys + 1) {
		live = append(live, ids.RevokedKey{Key: key, Until: time.Now().AddDate(0, 0, 5).UnixMilli()})
	}
	var r Revocations
	r.Add(time.Now(), live[1:])
	r.Add(time.Now().AddDate(10, 0, 0), live[:1])
	if len(r.List()) != len(live) {
		t.Errorf("%d keys of %d are refused", len(r.List()), len(live))
	}
}

// Members pass their lists on at every change, and so would never stop.
func TestFullListTakesNoDroppedEntryForNews(t *testing.T) {
	now, expired := time.Now(), []ids.RevokedKey(nil)
	for key := range ids.KeyID(ids.KeptRevokedKeys + 10) {
		expired = append(expired, ids.RevokedKey{Key: 100 + key, Until: now.UnixMilli() - 1 - int64(key%3)})
	}
	var r Revocations
	r.Add(now, expired)
	r.Add(now, []ids.RevokedKey{{Key: 7, Until: now.Add(time.Hour).UnixMilli()}})
	if news := r.Add(now, expired); news != nil || !r.Has(7) || len(r.List()) != ids.KeptRevokedKeys {
		t.Errorf("%d entries were news, the list has %d, and the live key is in it: %v", len(news), len(r.List()), r.Has(7))
	}
}
