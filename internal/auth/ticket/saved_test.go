package ticket

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

func revocationOfProcess(key ids.KeyID) []ids.RevokedKey {
	return []ids.RevokedKey{{Key: key, Until: time.Now().Add(time.Hour).UnixMilli(), KnewSecrets: true}}
}

func seededMember(seed string, revoked ...ids.KeyID) *Keyring {
	r := NewKeyring(trust.Store, DefaultLife, new(trust.Revocations))
	r.SetSeed(func() []byte { return []byte(seed) })
	for _, key := range revoked {
		r.Revoke(time.Now(), revocationOfProcess(key))
	}
	r.NoteCurrent(clock.Now().Add(time.Hour))
	return r
}

// savedBy returns what a member writes now, or nil.
func savedBy(r *Keyring) (file []byte) {
	assert.Must(r.SaveIfChanged(func(written []byte) error {
		file = written
		return nil
	}))
	return file
}

func anyClientOf(r *Keyring) *Cache {
	return holding(assert.Must(r.Issue(time.Now(), trust.Identity{Role: trust.Client, Key: 9, Expires: time.Now().Add(time.Hour)})))
}

func TestRestartedMemberPassesItsOldTicketsOnlyIfNoProcessWasRevokedSince(t *testing.T) {
	now, before := time.Now(), seededMember("own", 1)
	client := anyClientOf(before)
	file := savedBy(before)
	for name, try := range map[string]struct {
		restarted *Keyring
		file      []byte
		passes    bool
	}{
		"the same member":        {seededMember("own", 1), file, true},
		"another member":         {seededMember("other", 1), file, false},
		"after a new revocation": {seededMember("own", 1, 2), file, false},
		"with a damaged file":    {seededMember("own", 1), file[:len(file)-1], false},
		"with an empty file":     {seededMember("own", 1), []byte{}, false},
		"with no file":           {seededMember("own", 1), nil, false},
	} {
		verifier, passed := NewVerifier(try.restarted), false
		if err := try.restarted.SetSaved(slices.Clone(try.file)); err != nil {
			t.Fatal(err)
		}
		if _, _, err := verifier.Open(now, client.Seal(nil, request, true)); err == nil || savedBy(try.restarted) != nil {
			t.Errorf("%s uses or replaces its file before the store has confirmed the revoked keys", name)
		}
		try.restarted.Restore(now)
		if check, session, err := verifier.Open(now, client.Seal(nil, EncodeCheck(1), true)); err == nil {
			answer, _, _ := client.Open(session.AnswerCheck(func() []byte { return nil }, check))
			_, passed, _ = ParseCheckAnswer(answer)
		}
		_, _, err := verifier.Open(now, client.Seal(nil, request, true))
		if passed != try.passes || (err == nil) != try.passes {
			t.Errorf("%s: the check passed: %t; the request: %v", name, passed, err)
		}
	}
}

func TestFileOfSecretsIsEncryptedAndHoldsNoneThatIsRetired(t *testing.T) {
	member := seededMember("own")
	client := anyClientOf(member)
	secret := member.secrets[0].Store
	if file := savedBy(member); bytes.Contains(file, secret) || bytes.Contains(file, base64.StdEncoding.AppendEncode(nil, secret)) {
		t.Error("the file shows a secret")
	}
	if savedBy(member) != nil {
		t.Error("the member writes its file again, though nothing has changed")
	}
	member.Revoke(time.Now(), revocationOfProcess(1))
	restarted := seededMember("own", 1)
	if err := restarted.SetSaved(savedBy(member)); err != nil {
		t.Fatal(err)
	}
	restarted.Restore(time.Now())
	if _, _, err := NewVerifier(restarted).Open(time.Now(), client.Seal(nil, request, true)); err == nil || len(restarted.secrets) != 1 {
		t.Errorf("the member has restored %d secrets, and of the retired one's ticket it says: %v", len(restarted.secrets), err)
	}
}

func TestDamagedFileOfSecretsYieldsNoneAndIsReplaced(t *testing.T) {
	before := seededMember("own")
	anyClientOf(before)
	whole := savedBy(before)
	files := [][]byte{make([]byte, len(whole)), append(slices.Clone(whole), '\n'), append([]byte{0xFF}, whole[1:]...)}
	for i := range whole {
		altered := slices.Clone(whole)
		altered[i] ^= 1
		files = append(files, altered, slices.Clone(whole[:i]))
	}
	for i, file := range files {
		restarted := seededMember("own")
		if err := restarted.SetSaved(file); err != nil {
			t.Fatalf("file %d is taken for a newer build's: %v", i, err)
		}
		restarted.Restore(time.Now())
		restored := len(restarted.secrets)
		anyClientOf(restarted)
		if restored > 0 || savedBy(restarted) == nil {
			t.Fatalf("file %d yields %d secrets, or is not replaced", i, restored)
		}
	}
}

func TestFileOfSecretsFromANewerBuildIsRefusedByName(t *testing.T) {
	if err := seededMember("own").SetSaved(appendChecksum([]byte{9, 0})); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("SetSaved = %v", err)
	}
}
