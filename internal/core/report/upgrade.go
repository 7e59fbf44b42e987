package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

// Upgrade says how far an upgrade has got.
type Upgrade struct {
	ClusterVersion version.Cluster `json:"cluster_version"`
	// Target is the newest cluster version that any running process can run. It equals ClusterVersion if there is
	// nothing to finalize.
	Target version.Cluster `json:"target"`
	// Waiting lists the processes that keep the upgrade from being finalized.
	Waiting   []ids.Address `json:"waiting"`
	Processes []Process     `json:"processes"`
}

// Process is a store member or a server in an Upgrade.
type Process struct {
	Address ids.Address `json:"address"`
	Role    string      `json:"role"` // "member" or "server".
	Up      bool        `json:"up"`
	version.Build
}

// Upgrade returns the state of the cluster's upgrade. The store makes its own check when it is asked to finalize.
func (r Status) Upgrade() Upgrade {
	u := Upgrade{ClusterVersion: r.Store.ClusterVersion, Target: r.Store.ClusterVersion}
	u.Processes = slices.Concat(
		List(r.Store.Members, func(m Member) Process { return Process{m.Address, "member", m.Voter, m.Build} }),
		List(r.Servers, func(s Server) Process { return Process{s.Address, "server", s.Alive, s.Build} }))
	for _, p := range u.Processes {
		if p.Up {
			u.Target = max(u.Target, p.Newest)
		}
	}
	u.Waiting = OrEmpty(pick(u.Processes, func(p Process) (ids.Address, bool) {
		holdsBack := p.Up && p.Newest < u.Target || !p.Up && p.Role == "member"
		return p.Address, holdsBack && u.Unfinalized()
	}))
	return u
}

// Unfinalized reports whether some running process has a build whose rules, and so whose fixes, are not all in force.
func (u Upgrade) Unfinalized() bool { return u.Target > u.ClusterVersion }

// problems names an upgrade that is not finalized, and its next step.
func (u Upgrade) problems() []string {
	if !u.Unfinalized() {
		return nil
	}
	next := "Run `tso upgrade finalize` once you trust the newer build, or roll back."
	if len(u.Waiting) > 0 {
		next = fmt.Sprintf("Start %s from the newer build, and then run `tso upgrade finalize`; or roll back.", Abridge(u.Waiting))
	}
	return []string{fmt.Sprintf("An upgrade is not finalized: the cluster is at version %d, and lacks the fixes of version %d. %s", u.ClusterVersion, u.Target, next)}
}

// Text formats the state of an upgrade for a person.
func (u Upgrade) Text() string {
	return aligned(func(w io.Writer) {
		fmt.Fprintf(w, "The cluster is at version %d.\n", u.ClusterVersion)
		switch {
		case !u.Unfinalized():
			fmt.Fprintln(w, "There is nothing to finalize: no process can run a newer version.")
		case len(u.Waiting) > 0:
			fmt.Fprintf(w, "Version %d waits for the newer build at %s. The upgrade can still be rolled back.\n", u.Target, Abridge(u.Waiting))
		default:
			fmt.Fprintf(w, "Every process can run version %d. The upgrade can be rolled back until `tso upgrade finalize`.\n", u.Target)
		}
		table(w, u.Processes, true)
	})
}

func (p Process) row() (header, cells string) {
	state := "down"
	if p.Up {
		state = "up"
	}
	return "PROCESS\tROLE\tSTATE\tBUILD\tRUNS UP TO", fmt.Sprintf("%s\t%s\t%s\t%s\t%d", p.Address, p.Role, state, cmp.Or(p.Build.Name, "unknown"), p.Newest)
}
