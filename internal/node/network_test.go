package node

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

// The check sends nothing to these addresses.
func TestAProcessWorksAtItsAddressOrIsRefusedAtTheStart(t *testing.T) {
	remote, near := []ids.Address{"192.0.2.1:7001", "192.0.2.2:7001", "192.0.2.3:7001"}, []ids.Address{"localhost:7001", "127.0.0.1:7002"}
	for _, c := range []struct {
		listen, advertise string
		members           []ids.Address
		want              string // The process's address, or part of the refusal.
	}{
		{"127.0.1.1:7001", "", remote, "loopback IP 127.0.1.1"},
		{"localhost:7001", "192.0.2.4:7001", remote, "loopback IP"},
		{"0.0.0.0:7001", "localhost", remote, "is a loopback address"},
		{"[2001:db8::1]:7001", "", remote, "other IP version"},
		{"0.0.0.0:7001", "", remote, "no one machine"},
		{"[::]:7001", "", remote, "without --advertise"},
		{"0.0.0.0:7009\r", " http://192.0.2.4/", remote, "192.0.2.4:7009"},
		{"192.0.2.3", "", remote, "192.0.2.3:7001"},
		{"LOCALHOST:7001", "", near, "localhost:7001"},
	} {
		network := Network{Listen: c.listen, Advertise: c.advertise, Insecure: true}
		self, err := network.CheckedAddress(trust.Store, c.members)
		if string(self) != c.want && (err == nil || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("--listen %q --advertise %q: %q, %v; want %q", c.listen, c.advertise, self, err, c.want)
		}
	}
}

func TestAMemberIsRefusedUnderAnotherSpellingThanItsDiskHas(t *testing.T) {
	members := []ids.Address{"db1:7001", "db2:7001"}
	for self, refused := range map[ids.Address]bool{"DB1:7001": true, "db1:7001": false, "DB5:7001": false} {
		if err := CheckSpelling(self, members); (err != nil) != refused {
			t.Errorf("%s: %v", self, err)
		}
	}
}
