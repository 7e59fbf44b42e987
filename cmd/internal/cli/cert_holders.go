package cli

import (
	"fmt"
	"net"
	"regexp"
	"slices"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/core/report"
)

var (
	severalNames = regexp.MustCompile(`[,;\r\n]`)
	// mistypedLimit matches a client's name that ends in tenants, after something else than "=". Its holder would have no limit.
	mistypedLimit = regexp.MustCompile(`[\s\p{Z}:(\[{#@＝]\W*\d[\d\W]*$`)
)

// checkHolders refuses a new name that was probably meant as something else, and a holder that is given two limits.
func checkHolders(wanted []trust.Identity, issued []trust.Certificate) error {
	for _, id := range wanted {
		same := func(other trust.Identity) bool { return other.DirName() == id.DirName() }
		renewed := slices.ContainsFunc(issued, func(c trust.Certificate) bool { return same(c.Identity) })
		first := wanted[slices.IndexFunc(wanted, same)]
		switch {
		case !slices.Equal(first.Tenants, id.Tenants):
			return fmt.Errorf("%v is given twice, with different tenants; give them all at once, with commas between", id)
		case renewed:
		case id.Role == trust.Client && id.Tenants == nil && mistypedLimit.MatchString(id.Name):
			return fmt.Errorf("--client %q would be a name, and its holder could ask for every tenant; write NAME=TENANTS, or choose another name", id.Name)
		case severalNames.MatchString(id.Name):
			return fmt.Errorf("%q would be the name of one %v; repeat the flag for each", id.Name, id.Role)
		}
	}
	return nil
}

// earlierAliases returns the aliases in a member's latest certificate or, for a new member, those that others share. Callers
// may know the store by no other name. The register does not say which members are retired, or of another cell.
func earlierAliases(issued []trust.Certificate, member trust.Identity) []string {
	latest := map[string][]string{}
	for _, c := range issued {
		if c.Role == trust.Store {
			own, _, _ := net.SplitHostPort(c.Name)
			hosts := slices.Concat(c.X509.DNSNames, report.List(c.X509.IPAddresses, net.IP.String))
			latest[c.Name] = slices.DeleteFunc(hosts, func(host string) bool { return host == own })
		}
	}
	if own, renewed := latest[member.Name]; renewed {
		return own
	}
	var shared []string
	holders := map[string]int{}
	for _, aliases := range latest {
		for _, alias := range aliases {
			holders[alias]++
			if holders[alias] == min(2, len(latest)) {
				shared = append(shared, alias)
			}
		}
	}
	slices.Sort(shared)
	return shared
}
