package admin

import (
	"fmt"
	"slices"
)

// problems are sentences that say what is wrong, and what to do about it.
type problems []string

// note adds a sentence about some things, if there are any. They fill the format's one verb.
func note[T any](p *problems, format, noun string, things []T) {
	if len(things) > 0 {
		*p = append(*p, fmt.Sprintf(format, Some(noun, things)))
	}
}

func (r Report) storeProblems() (p problems) {
	switch store := r.Store; {
	case store.Leader == "":
		p = append(p, fmt.Sprintf("The store has no leader, so this is only what %s last knew. A majority of members must run and reach each other.", store.Reporter))
	case store.Leader != store.Reporter:
		p = append(p, fmt.Sprintf("The store's leader did not answer, so this is only what %s last knew.", store.Reporter))
	}
	var unreachable, unproven []string
	for _, m := range r.Store.Members {
		if !m.Reachable {
			unreachable = append(unreachable, m.Address)
		} else if !m.Voter {
			unproven = append(unproven, m.Address)
		}
	}
	note(&p, "Unreachable: %s. Restart with the same command line.", "store member", unreachable)
	note(&p, "Not voting yet: %s. If this lasts, the log there says why.", "store member", unproven)
	return p
}

func (r Report) serviceProblems() (p problems) {
	alive, down := map[string]bool{}, []string{}
	for _, s := range r.Servers {
		if s.Alive {
			alive[s.Address] = true
		} else {
			down = append(down, s.Address)
		}
	}
	var unserved, alone []uint64
	for _, g := range r.Groups {
		hasStandby := slices.ContainsFunc(g.Members, func(m string) bool { return m != g.Primary && alive[m] })
		if !alive[g.Primary] {
			unserved = append(unserved, g.ID)
		} else if !hasStandby {
			alone = append(alone, g.ID)
		}
	}
	note(&p, "No live primary: %s. Tenants there wait until a server can take over.", "group", unserved)
	note(&p, "Down: %s. Restart with `tso serve`.", "server", down)
	note(&p, "No live standby: %s. Start more servers.", "group", alone)
	if len(r.Servers) == 0 {
		p = append(p, "No server has registered. Start some with `tso serve`.")
	}
	if len(r.Groups) == 0 {
		p = append(p, "There are no groups yet. Make them with `tso init`.")
	}
	return p
}
