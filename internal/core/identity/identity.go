package identity

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

const (
	// majorityWait is how long a cluster with most of the addresses waits for a better one to answer, and aliasWait how
	// long one with fewer does. Both outlast several lost datagrams, and leave most of the promised 10 s.
	majorityWait = time.Second
	aliasWait    = 2 * time.Second
	// maxStep is the most waiting that one round of questions counts for. A process that was paused or idle has asked nobody.
	maxStep = 250 * time.Millisecond
	// maxDown is how many members the largest store can serve without.
	maxDown = 2
	// maxUnlisted bounds the processes that are heard though the list does not name them.
	maxUnlisted = 16
)

// Name returns what a request carries in place of a cluster's ID, to mean "the cluster with these addresses". A member
// answers to the name of its store's present members together, and to that of any one present or former member. A server
// answers to that of its own address. A name is even and an ID is odd, so neither is taken for the other.
func Name(addresses ...ids.Address) ids.ClusterID {
	if len(addresses) > 1 {
		addresses = distinct(addresses)
	}
	hash := fnv.New64a()
	for _, address := range addresses {
		hash.Write([]byte(address))
		hash.Write([]byte{0})
	}
	return ids.ClusterID(hash.Sum64()<<2 | 2)
}

// IsName reports whether what a request carries may have come from Name.
func IsName(cluster ids.ClusterID) bool { return cluster%4 == 2 }

// IsID reports whether what a request carries is a cluster's ID, and neither a name nor zero.
func IsID(cluster ids.ClusterID) bool { return cluster%2 == 1 }

func distinct(addresses []ids.Address) []ids.Address {
	sorted := slices.Clone(addresses)
	slices.Sort(sorted)
	return slices.Compact(sorted)
}

// Chooser collects the answers about one list of addresses. An answer lasts until another comes from the same address. If silence
// ended it, an outage of the right cluster would hand the choice to a stranger.
type Chooser struct {
	addresses []ids.Address
	answers   []*answer // The latest of each process, oldest first.
	waited    time.Duration
	asked     clock.Instant
}

// answer is what one process has said of each address.
type answer struct {
	from    ids.Address
	cluster ids.ClusterID
	had     map[ids.Address]bool // It counts only once every address is here, since replies get lost one by one.
}

// NewChooser returns a Chooser that has heard nothing.
func NewChooser(addresses []ids.Address) *Chooser { return &Chooser{addresses: distinct(addresses)} }

// Addresses returns the list, sorted and without repeats. The caller must not change it.
func (c *Chooser) Addresses() []ids.Address { return c.addresses }

// Hear records that the process which was asked at from belongs to a cluster that has, or has not, had an address.
func (c *Chooser) Hear(from ids.Address, cluster ids.ClusterID, address ids.Address, had bool) {
	if cluster == 0 || !slices.Contains(c.addresses, address) {
		return
	}
	a := c.answerOf(from)
	c.answers = slices.DeleteFunc(c.answers, func(other *answer) bool { return other == a })
	if a == nil || a.cluster != cluster {
		a = &answer{from, cluster, map[ids.Address]bool{}}
	}
	a.had[address] = had
	if len(c.answers) >= len(c.addresses)+maxUnlisted {
		c.answers = slices.Delete(c.answers, 0, 1)
	}
	c.answers = append(c.answers, a)
}

func (c *Chooser) answerOf(from ids.Address) *answer {
	for _, a := range c.answers {
		if a.from == from {
			return a
		}
	}
	return nil
}

func (c *Chooser) complete(a *answer) bool { return a != nil && len(a.had) == len(c.addresses) }

// Answered returns how many of the addresses the process at from has said anything of.
func (c *Chooser) Answered(from ids.Address) int {
	if a := c.answerOf(from); a != nil {
		return len(a.had)
	}
	return 0
}

// ToAsk returns the addresses about which to ask the process at from. A "no" is asked again, since a member with an empty
// or old disk has yet to learn of former members. Otherwise one question shows whether anybody, or anybody new, is there.
func (c *Chooser) ToAsk(from ids.Address) []ids.Address {
	if a := c.answerOf(from); a != nil {
		open := slices.DeleteFunc(slices.Clone(c.addresses), func(address ids.Address) bool { return a.had[address] })
		if len(open) > 0 {
			return open
		}
	}
	return c.addresses[:1]
}

// NoteAsked records that every address has just been asked. Waiting counts from the first answer.
func (c *Chooser) NoteAsked(now clock.Instant) {
	if len(c.answers) > 0 && c.asked != 0 {
		c.waited += min(now.Sub(c.asked), maxStep)
	}
	c.asked = now
}

// Choice returns the cluster that the list stands for, or zero while the answers do not show it.
//
// A cluster that has had every address is chosen at once, and is then certain; of two, it is the later to answer.
// Otherwise the list has a mistake, or its own cluster is silent. So once the other addresses have had time to answer,
// the choice is the cluster that has had, or answers at, more addresses than any other, if that is over half of them.
//
// Fewer will do only for a cluster that has had none of them. The list then holds aliases, such as DNS names for members
// that advertise IP addresses, and the cluster's memory tells nothing. It must still answer at half of them, or at all but
// maxDown, so that one stray address does not decide for a long list.
func (c *Chooser) Choice() (cluster ids.ClusterID, certain bool) {
	best, tied := support{}, false
	for _, a := range slices.Backward(c.answers) {
		switch s := c.supportFor(a.cluster); {
		case s.had == len(c.addresses):
			return a.cluster, true
		case s.total > best.total:
			cluster, best, tied = a.cluster, s, false
		case s.total == best.total && a.cluster != cluster:
			tied = true
		}
	}
	allAnswered := !slices.ContainsFunc(c.addresses, func(a ids.Address) bool { return !c.complete(c.answerOf(a)) })
	majority := 2*best.total > len(c.addresses) && (allAnswered || c.waited >= majorityWait)
	aliases := best.had == 0 && len(c.addresses)-best.total <= max(maxDown, len(c.addresses)/2) && c.waited >= aliasWait
	if tied || !majority && !aliases {
		return 0, false
	}
	return cluster, false
}

// support counts the addresses that a cluster has had, and those that it has had or answers at.
type support struct{ had, total int }

func (c *Chooser) supportFor(cluster ids.ClusterID) (s support) {
	for _, address := range c.addresses {
		had, answers := false, false
		for _, a := range c.answers {
			if a.cluster == cluster && c.complete(a) {
				had, answers = had || a.had[address], answers || a.from == address
			}
		}
		if had {
			s.had++
		}
		if had || answers {
			s.total++
		}
	}
	return s
}

// Undecided reports whether some cluster has answered, and there is no choice though every address has had time to answer.
func (c *Chooser) Undecided() bool {
	cluster, _ := c.Choice()
	return cluster == 0 && c.waited >= aliasWait && slices.ContainsFunc(c.answers, c.complete)
}
