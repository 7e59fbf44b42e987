package trust

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestAReaderOfTheRegisterSeesNoPartOfAnotherCommandsWrite(t *testing.T) {
	dir := t.TempDir()
	authority, path := assert.Must(OpenAuthority(dir)), filepath.Join(dir, IssuedFile)
	issue(authority, Identity{Role: Client, Name: "first"})
	before, reader := assert.Must(os.ReadFile(path)), assert.Must(os.Open(path))
	defer reader.Close()

	issue(authority, Identity{Role: Client, Name: "second"})
	if read := assert.Must(io.ReadAll(reader)); string(read) != string(before) {
		t.Errorf("the file grew under its reader, from %d bytes to %d", len(before), len(read))
	}
	if issued, err := Register(dir).Issued(); err != nil || len(issued) != 2 {
		t.Errorf("got %d certificates and %v; want two", len(issued), err)
	}
}

func TestADamagedRegisterIsRefused(t *testing.T) {
	dir := t.TempDir()
	issue(assert.Must(OpenAuthority(dir)), Identity{Role: Client, Name: "app"})
	path := filepath.Join(dir, IssuedFile)
	whole := assert.Must(os.ReadFile(path))
	assert.NoError(os.WriteFile(path, whole[:len(whole)/2], 0o644))
	if _, err := Register(dir).Issued(); err == nil {
		t.Error("half a certificate was accepted")
	}
}

// Windows PowerShell appends in UTF-16, whatever the file holds.
func TestACertificateInASecondEncodingIsNotOverlooked(t *testing.T) {
	dir := t.TempDir()
	issue(assert.Must(OpenAuthority(dir)), Identity{Role: Client, Name: "app"})
	plain := assert.Must(os.ReadFile(filepath.Join(dir, IssuedFile)))
	wide := assert.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(plain))
	for _, mixed := range [][]byte{slices.Concat(plain, wide), slices.Concat(wide, plain)} {
		assert.NoError(os.WriteFile(filepath.Join(dir, RevokedFile), mixed, 0o644))
		if revoked, err := RevokedIn(dir); err == nil {
			t.Errorf("%d certificates of two were read, with no error", len(revoked))
		}
	}
}

// An operator keeps the list where the machines are given it from, and links to it.
func TestARevocationReachesTheFileThatTheRegisterLinksTo(t *testing.T) {
	dir, distributed := t.TempDir(), t.TempDir()
	issue(assert.Must(OpenAuthority(dir)), Identity{Role: Client, Name: "app"})
	assert.NoError(os.WriteFile(filepath.Join(distributed, RevokedFile), nil, 0o644))
	assert.NoError(os.Symlink(filepath.Join(distributed, RevokedFile), filepath.Join(dir, RevokedFile)))

	assert.NoError(Register(dir).AddRevoked(assert.Must(Register(dir).Issued())[0]))
	if revoked, err := RevokedIn(distributed); err != nil || len(revoked) != 1 {
		t.Errorf("the file has %d certificates, and %v; want one", len(revoked), err)
	}
}

// Each visit to the holder's damaged file gives an error, so the errors count the visits.
func TestARevocationVisitsAHolderOnceHoweverOftenItWasRenewed(t *testing.T) {
	register, holder := Register(t.TempDir()), Identity{Role: Client, Name: "app"}
	authority := assert.Must(OpenAuthority(string(register)))
	for range 3 {
		issue(authority, holder)
	}
	assert.NoError(os.WriteFile(filepath.Join(register.dirOf(holder), RevokedFile), []byte("garbage"), 0o644))

	err := register.AddRevoked(assert.Must(register.Issued())[0])
	if err == nil || strings.Count(err.Error(), "is damaged") != 1 {
		t.Errorf("got %v; want the damage reported once", err)
	}
}
