package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Build is the binary that a process in a Report runs. It is zero for a member that the reporter has not heard from.
type Build struct {
	Version              string `json:"version"`
	NewestClusterVersion uint32 `json:"newest_cluster_version"`
}

func buildOf(b *tsov1.Build) Build { return Build{b.GetName(), b.GetNewestClusterVersion()} }

// Upgrade says how far an upgrade has got.
type Upgrade struct {
	ClusterVersion uint32 `json:"cluster_version"`
	// Target is the newest cluster version that any running process can run. It equals ClusterVersion if there is
	// nothing to finalize.
	Target uint32 `json:"target"`
	// Waiting lists the processes that keep the upgrade from being finalized.
	Waiting   []string  `json:"waiting"`
	Processes []Process `json:"processes"`
}

// Process is a store member or a server in an Upgrade.
type Process struct {
	Address string `json:"address"`
	Role    string `json:"role"` // "member" or "server".
	Up      bool   `json:"up"`
	Build
}

// Upgrade returns the state of the cluster's upgrade. The store makes its own check when it is asked to finalize.
func (r Report) Upgrade() Upgrade {
	u := Upgrade{ClusterVersion: r.Store.ClusterVersion, Target: r.Store.ClusterVersion}
	u.Processes = slices.Concat(
		list(r.Store.Members, func(m Member) Process { return Process{m.Address, "member", m.Voter, m.Build} }),
		list(r.Servers, func(s Server) Process { return Process{s.Address, "server", s.Alive, s.Build} }))
	for _, p := range u.Processes {
		if p.Up {
			u.Target = max(u.Target, p.NewestClusterVersion)
		}
	}
	u.Waiting = orEmpty(pick(u.Processes, func(p Process) (string, bool) {
		holdsBack := p.Up && p.NewestClusterVersion < u.Target || !p.Up && p.Role == "member"
		return p.Address, holdsBack && u.Target > u.ClusterVersion
	}))
	return u
}

// Text formats the state of an upgrade for a person.
func (u Upgrade) Text() string {
	return aligned(func(w io.Writer) {
		fmt.Fprintf(w, "The cluster is at version %d.\n", u.ClusterVersion)
		switch {
		case u.Target == u.ClusterVersion:
			fmt.Fprintln(w, "There is nothing to finalize: no process can run a newer version.")
		case len(u.Waiting) > 0:
			fmt.Fprintf(w, "Version %d waits for the newer build at %s. The upgrade can still be rolled back.\n", u.Target, abridge(u.Waiting))
		default:
			fmt.Fprintf(w, "Every process can run version %d. The upgrade can be rolled back until `tso upgrade finalize`.\n", u.Target)
		}
		table(w, "PROCESS\tROLE\tSTATE\tBUILD\tRUNS UP TO", u.Processes, 0, Process.row)
	})
}

func (p Process) row() string {
	state := "down"
	if p.Up {
		state = "up"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%d", p.Address, p.Role, state, cmp.Or(p.Version, "unknown"), p.NewestClusterVersion)
}
