package server

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/budget"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Some of the addresses on a server's command line may have passed to another cluster. So a server that is given no
// cluster's ID first asks which cluster the addresses stand for (see package identity). Until it knows, it sends no
// renewals and believes nobody. Its first view makes the choice final.

var errUndecided = errors.New("no cluster that answers has had most of the addresses in --store; if the right one is running, correct them or give --cluster")

// choice is the server's progress in choosing its cluster.
type choice struct {
	cluster ids.ClusterID // Zero until one is chosen.
	at      clock.Instant // When it was.

	chooser *identity.Chooser // Nil once the choice is final.
	asked   []ids.Address     // The configured addresses, and then members that have called this server.
	firstID wire.RequestID    // A question's ID says who was asked, and about which address: a reply may come from an alias.

	began, repeated clock.Instant // When the first questions were sent, and the latest.
}

// firstChoice is final if the server is given a cluster that it may join. Otherwise the server must ask.
func (s *Server) firstChoice() choice {
	config := s.config
	if config.Cluster != 0 && s.mayJoinUnasked(config.Cluster) {
		return choice{cluster: config.Cluster}
	}
	chooser := identity.NewChooser(config.Store)
	return choice{chooser: chooser, asked: slices.Clone(chooser.Addresses()), firstID: wire.RequestID(config.Rand.Uint64())}
}

// choosing reports whether the server has no cluster, or has chosen one that has since been silent and has sent no view.
func (s *Server) choosing() bool {
	heard := func(m *member) bool { return m.heard.Within(firstViewTimeout, s.now) }
	return s.choice.chooser != nil && !s.choice.at.Within(firstViewTimeout, s.now) && !slices.ContainsFunc(s.store.members, heard)
}

// tickChoice asks every address which of them its cluster has had. The questions become fewer and rarer, since a whole fleet
// may be asking a store that has yet to restart.
func (s *Server) tickChoice() {
	if !s.choosing() {
		return
	}
	c := &s.choice
	c.began = cmp.Or(c.began, s.now)
	wait := min(s.now.Sub(c.began)/4, markRetry)
	if c.cluster != 0 { // It already shows that cluster its mark.
		wait = max(wait, budget.Exchange.Spacing(s.fleet()))
	}
	if !c.repeated.TryReset(wait, s.now) {
		return
	}
	c.chooser.NoteAsked(s.now)
	if c.chooser.Undecided() && s.store.lastForeignLog.TryReset(10*time.Second, s.now) {
		s.config.Log.Warn("joining no cluster yet", "why", errUndecided)
	}
	id := c.firstID
	for _, to := range c.asked {
		var questions []wire.Request
		open := c.chooser.ToAsk(to)
		for _, address := range c.chooser.Addresses() {
			if slices.Contains(open, address) {
				questions = append(questions, wire.Request{ID: id, Cluster: identity.Name(address), Tenant: 1, Count: 1, Mode: wire.Locate})
			}
			id++
		}
		for batch := range slices.Chunk(questions, msg.MaxBatch) {
			s.Outbox.Send(to, &msg.Message{Requests: batch})
		}
	}
}

// stepChoice takes in the answers to those questions. A member that calls this server is asked too, since every
// configured address may be gone.
func (s *Server) stepChoice(from ids.Address, message *msg.Message) {
	c := &s.choice
	if c.chooser != nil && c.cluster != 0 && message.Cluster == c.cluster && message.Replies != nil && message.Descent != nil && message.Descent.Live &&
		s.refuses(from, message.Cluster, message.Descent) {
		s.join(s.firstChoice()) // It went by a member that lags.
		return
	}
	if !s.choosing() {
		return
	}
	addresses := c.chooser.Addresses()
	if message.Membership != nil && !slices.Contains(c.asked, from) && len(c.asked) < len(addresses)+maxSeeds {
		c.asked = append(c.asked, from)
	}
	if message.Overruled != 0 {
		s.handleOverruled(message.Cluster, message.Overruled)
	}
	if message.Replies != nil && s.refuses(from, message.Cluster, message.Descent) {
		return
	}
	for _, reply := range message.Replies {
		had := reply.Verdict == wire.Redirected
		if !had && reply.Verdict != wire.WrongCluster {
			continue // A process may refuse a question without looking at it.
		}
		if n, count := uint64(reply.ID-c.firstID), uint64(len(addresses)); n/count < uint64(len(c.asked)) {
			c.chooser.Hear(c.asked[n/count], reply.Cluster, addresses[n%count], had)
		}
	}
	if given := s.config.Cluster; given != 0 {
		if message.Replies != nil && message.Cluster == given {
			s.join(choice{cluster: given})
		}
		return
	}
	cluster, _ := c.chooser.Choice()
	if cluster == 0 || cluster == c.cluster {
		return
	}
	c.cluster, c.at = cluster, s.now
	s.join(*c)
}

// join begins to follow the cluster of a choice, if it has one.
func (s *Server) join(chosen choice) {
	s.choice = chosen
	s.store.setMembers(s.config.Store)
	s.recollect()
	if chosen.cluster != 0 {
		s.showMark()
		s.renew()
	}
}
