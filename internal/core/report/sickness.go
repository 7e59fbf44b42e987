package report

import (
	"fmt"

	"github.com/ledgerline/tso/internal/base/ids"
)

// Troubles are the values of Server.Trouble. A sick server gets no groups, and a relieved one less than an even share.
var Troubles = []string{Sick, Relieved}

// The troubles, worst first.
const Sick, Relieved = "sick", "relieved"

// conditions are the values of Server.Condition, worst first.
var conditions = []string{"down", "unready", Sick, Relieved, "drained", "alive"}

// Condition is State, for a person: it gives the trouble of a server that is otherwise only alive.
func (s Server) Condition() string {
	if s.Trouble != "" && s.State() == "alive" {
		return s.Trouble
	}
	return s.State()
}

// Troubled returns the servers that have one of Troubles.
func (r Status) Troubled(trouble string) []Server {
	return where(r.Servers, func(s Server) bool { return s.Trouble == trouble })
}

// troubleProblems gives each of the first servers with a trouble a sentence with its evidence, and names the rest together.
func (r Status) troubleProblems(trouble, heading, cure string) (p []string) {
	servers := r.Troubled(trouble)
	for _, s := range head(servers, maxNamed) {
		p = append(p, fmt.Sprintf("%s: server %s, which leads %s: %s. %s", heading, s.Address, Count(s.Primaries, "group"), s.Evidence, cure))
	}
	rest := List(servers[len(p):], func(s Server) ids.Address { return s.Address })
	note(&p, heading+" too: %s. `tso server show` has the evidence.", "server", rest)
	return p
}
