package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
)

func TestAnotherCellsAuthorityVouchesOnlyForItsMembersAndOnlyAsACell(t *testing.T) {
	ours, theirs := assert.Must(OpenAuthority(t.TempDir())), assert.Must(OpenAuthority(t.TempDir()))
	member, namesake := issue(ours, Identity{Role: Store, Name: memberAt}), issue(theirs, Identity{Role: Store, Name: memberAt})
	authoritiesOf := func(c *Credentials) []byte { return assert.Must(os.ReadFile(filepath.Join(c.Dir(), AuthorityFile))) }
	roleOf := func(caller *Credentials) Role {
		who, _ := meet(t, caller.ForCell(assert.Must(ParseAuthorities(authoritiesOf(member)))).Dialing(memberAt, Store), member)
		return who.Role &^ Unauthenticated
	}
	if role := roleOf(namesake); role != 0 {
		t.Errorf("before any trust, another cell's member has the role %v", role)
	}
	member.AcceptCells(assert.Must(ParseAuthorities(authoritiesOf(namesake))))
	for _, role := range []Role{Server, Client, Operator, Viewer} {
		if got := roleOf(issue(theirs, Identity{Role: role, Name: memberAt})); got != 0 {
			t.Errorf("another cell's %v has the role %v", role, got)
		}
		if got := roleOf(issue(ours, Identity{Role: role, Name: memberAt})); got != role {
			t.Errorf("the cluster's own %v has the role %v", role, got)
		}
	}
	if role := roleOf(namesake); role != Cell {
		t.Errorf("another cell's member has the role %v; want %v", role, Cell)
	}
	if _, err := meet(t, member.Dialing(memberAt, Store), namesake); err == nil {
		t.Error("another cell's member has passed for one of this store")
	}
	member.AcceptCells(nil)
	if role := roleOf(namesake); role != 0 {
		t.Errorf("after the trust has ended, another cell's member has the role %v", role)
	}
}

func TestCallsToAnotherCellRefuseTheKeysThatAreRevokedHere(t *testing.T) {
	own := issue(assert.Must(OpenAuthority(t.TempDir())), Identity{Role: Store, Name: memberAt})
	other := issue(assert.Must(OpenAuthority(t.TempDir())), Identity{Role: Store, Name: memberAt})
	other.AcceptCells(assert.Must(ParseAuthorities(assert.Must(os.ReadFile(filepath.Join(own.Dir(), AuthorityFile))))))
	calling := own.ForCell(assert.Must(ParseAuthorities(assert.Must(os.ReadFile(filepath.Join(other.Dir(), AuthorityFile))))))
	if _, err := meet(t, calling.Dialing(memberAt, Store), other); err != nil {
		t.Fatal(err)
	}
	own.Revoked.Add(time.Now(), []ids.RevokedKey{{Key: assert.Must(other.Self()).Key, Until: time.Now().Add(time.Hour).UnixMilli()}})
	if _, err := meet(t, calling.Dialing(memberAt, Store), other); err == nil {
		t.Error("a new connection has believed the revoked key")
	}
	earlier := tls.ConnectionState{PeerCertificates: []*x509.Certificate{other.config().Certificates[0].Leaf}}
	if _, err := calling.Dialed(earlier); !errors.Is(err, ErrRevoked) {
		t.Errorf("an answer on an earlier connection got %v", err)
	}
}
