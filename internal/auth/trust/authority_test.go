package trust

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestNoMissingFileMakesASecondAuthorityOrCostsTheFirstItsKey(t *testing.T) {
	for name, missing := range map[string][]string{
		"the authority":                  {AuthorityDir},
		"its key":                        {"authority/tls.key"},
		"its certificate":                {"authority/tls.crt"},
		"the authority and the register": {AuthorityDir, IssuedFile},
		"the authority and the holder":   {AuthorityDir, "client-app"},
		"all but the key":                {"authority/tls.crt", IssuedFile, "client-app"},
	} {
		dir := t.TempDir()
		issue(assert.Must(OpenAuthority(dir)), Identity{Role: Client, Name: "app"})
		for _, path := range missing {
			assert.NoError(os.RemoveAll(filepath.Join(dir, path)))
		}
		keyPath := filepath.Join(dir, AuthorityDir, KeyFile)
		before, _ := os.ReadFile(keyPath)
		_, err := OpenAuthority(dir)
		if after, _ := os.ReadFile(keyPath); err == nil || !bytes.Equal(before, after) {
			t.Errorf("without %s: %v, and the key is as it was: %t", name, err, bytes.Equal(before, after))
		}
		if _, err := NewAuthority(dir); (err == nil) != (before == nil) {
			t.Errorf("without %s, asking for a new authority gave %v", name, err)
		}
	}
}

func TestAFirstRunThatWasKilledCanBeRepeated(t *testing.T) {
	dir := t.TempDir()
	assert.Must(OpenAuthority(dir))
	assert.NoError(os.Remove(filepath.Join(dir, AuthorityDir, KeyFile)))
	if _, err := OpenAuthority(dir); err != nil {
		t.Error(err)
	}
}

func TestAHolderKeepsRevocationsThatTheRegisterHasLost(t *testing.T) {
	dir := t.TempDir()
	authority, app := assert.Must(OpenAuthority(dir)), Identity{Role: Client, Name: "app"}
	issue(authority, Identity{Role: Client, Name: "stolen"})
	issue(authority, app)
	assert.NoError(Register(dir).AddRevoked(assert.Must(Register(dir).Issued())[0]))
	assert.NoError(os.Remove(filepath.Join(dir, RevokedFile)))
	issue(authority, app)
	if held, err := RevokedIn(Register(dir).dirOf(app)); err != nil || len(held) != 1 {
		t.Errorf("after a renewal the holder lists %d revoked certificates, and %v; want one", len(held), err)
	}
}

func TestARenewalLeavesAHoldersDamagedRevocationsAlone(t *testing.T) {
	register, app := Register(t.TempDir()), Identity{Role: Client, Name: "app"}
	issue(assert.Must(OpenAuthority(string(register))), app)
	path, damaged := filepath.Join(register.dirOf(app), RevokedFile), "-----BEGIN CERTIFICATE-----\nMIIB"
	assert.NoError(os.WriteFile(path, []byte(damaged), 0o644))
	if err := register.copyRevokedTo(app); err == nil || string(assert.Must(os.ReadFile(path))) != damaged {
		t.Errorf("the file was replaced, with the error %v", err)
	}
}
