package server

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
)

// The disks of a cluster that a restore has replaced can return, and nothing on them shows it. The successor's members may be
// down, since the old disks may have taken their places. But its servers have its descent in their files. So a server joins no
// cluster that one of its files has replaced, and is a witness against any such cluster that it hears from. Only an operator can
// reverse that, by overruling the server at the old store. spec/ancestry.pml models this.

// maxMemories bounds the clusters that a server knows of, with or without a file.
const maxMemories = 64

// refusal is why the server last declined to join a cluster.
type refusal struct {
	why        error
	at, logged clock.Instant
	// descents are those that members have told of clusters with tenants. A member of release 0.4.0 that lags does not say so.
	descents map[ids.ClusterID]*catalog.Descent
}

// memories returns what the server remembers of each cluster, the latest first.
func (s *Server) memories() (all []Memory) {
	for _, m := range append([]Memory{s.memory}, s.config.Memories...) {
		if m.Cluster != 0 && indexOf(all, m.Cluster) < 0 {
			all = append(all, m)
		}
	}
	return all
}

func indexOf(memories []Memory, cluster ids.ClusterID) int {
	return slices.IndexFunc(memories, func(m Memory) bool { return m.Cluster == cluster })
}

// successions returns what the server's files may hold against a cluster, the latest first. Whether one does can depend on that
// cluster's own descent.
func (s *Server) successions(cluster ids.ClusterID) (calls []msg.Succession) {
	all := s.memories()
	var its Memory
	at := indexOf(all, cluster)
	if at >= 0 {
		its = all[at]
	}
	for i, m := range all {
		call := msg.Succession{From: s.config.Self, Successor: m.Cluster, Real: true}
		switch {
		case m.Outlived[cluster] > its.Outlived[m.Cluster]:
			call.Replaced, call.Restored = cluster, stamp.Max
		case i == at || its.Outlived[m.Cluster] > 0:
			continue
		case i < at && m.tookPlaceOf(its):
			call.Replaced = cluster
			if m.Mark.Limit <= s.wall { // Otherwise its clocks were fast, and without a date the call spares its descendants.
				call.Restored = m.Mark.Limit
			}
		case m.wasRestored():
			call.Ancestry, call.Restored = m.Descent.Ancestry, m.Descent.Restored
		default:
			continue
		}
		calls = append(calls, call)
	}
	return calls
}

// tookPlaceOf stands in for the descent, which the files of release 0.3.0 lack. A cluster that ran later than another, at most of
// its addresses, is no drill of it. Two restores of one backup do not name each other, so to compare them takes both descents.
func (m Memory) tookPlaceOf(old Memory) bool {
	unknown := m.Descent == nil || old.Descent == nil && m.wasRestored()
	return unknown && m.wasLive() && m.Mark.Limit > old.Mark.Limit && hasMost(m.Membership.Members, old.Membership.Members)
}

func (m Memory) wasRestored() bool { return m.Descent != nil && len(m.Descent.Ancestry) > 0 }

// wasLive reports whether the cluster had tenants of its own, as far as the file shows.
func (m Memory) wasLive() bool {
	if m.Descent == nil {
		return m.Mark.Command != trail.Step{}
	}
	return m.Descent.Live
}

func hasMost(have, of []ids.Address) bool {
	lacking := slices.DeleteFunc(slices.Clone(of), func(a ids.Address) bool { return slices.Contains(have, a) })
	return 2*len(lacking) < len(of)
}

// descentOf returns what is known of a cluster's descent, or nil. That is fixed once the cluster has tenants. Until then a file may
// be out of date, and a member that has yet to catch up may tell less than the file has.
func (s *Server) descentOf(cluster ids.ClusterID, told *catalog.Descent) *catalog.Descent {
	all := s.memories()
	if at := indexOf(all, cluster); at >= 0 && all[at].Descent != nil && all[at].Descent.Live {
		return all[at].Descent
	}
	return told
}

// mayJoinUnasked reports whether the files alone show that the server may join a cluster.
func (s *Server) mayJoinUnasked(cluster ids.ClusterID) bool {
	return s.whyNotJoin(cluster, &catalog.Descent{Unsure: true}) == nil
}

var errDescentUnknown = errors.New("this server's files are of another cluster, so it joins the one at --store only once a member " +
	"that is up to date has said where its tenants came from; see `tso status`")

// whyNotJoin returns nil if the server may join a cluster. Told is that cluster's descent, if a member has said.
func (s *Server) whyNotJoin(cluster ids.ClusterID, told *catalog.Descent) error {
	descent, calls := cmp.Or(s.descentOf(cluster, told), &catalog.Descent{}), s.successions(cluster)
	for _, call := range calls {
		if call.Replaces(cluster, *descent) {
			return fmt.Errorf("this server does not join cluster %s, because its file shows that cluster %s has replaced that one; "+
				"start the later cluster's members on their own disks, or see `tso status`", cluster.Hex(), call.Successor.Hex())
		}
	}
	own := s.clustersOfItsList(cluster)
	untold := s.descentOf(cluster, told) == nil // Another cluster's servers may have the addresses, and tell no descent.
	if descent.Unsure && len(calls)+len(own) > 0 || untold && len(own) > 0 {
		return errDescentUnknown
	}
	if len(own) == 0 || !descent.Live || descent.Partial || slices.ContainsFunc(own, func(m Memory) bool { return descent.Includes(m.Cluster, m.Descent) }) {
		return nil
	}
	// The stranger may have done nothing wrong, so the server is no witness against it.
	return fmt.Errorf("this server does not join cluster %[1]s, which answers at --store, because its file is of cluster %[2]s, and %[1]s was not "+
		"restored from that; correct --store, or start the server with --cluster %[1]s if it should join", cluster.Hex(), own[0].Cluster.Hex())
}

// clustersOfItsList returns the live clusters that the server's list of members has stood for, unless it has been in a given cluster
// or is told to join it. A file that cannot be read may be of such a cluster or, if it is the later file, of the given one's successor.
func (s *Server) clustersOfItsList(given ids.ClusterID) (own []Memory) {
	if s.config.Cluster != 0 {
		return nil
	}
	all, place := s.memories(), indexOf(s.config.Memories, given)
	for _, file := range s.config.Unread {
		if file.Cluster == given {
			return own
		}
		if file.Cluster != 0 && indexOf(all, file.Cluster) < 0 && (place < 0 || file.Place <= place) {
			own = append(own, Memory{Cluster: file.Cluster})
		}
	}
	if indexOf(all, given) >= 0 {
		return own
	}
	return append(own, slices.DeleteFunc(all, func(m Memory) bool {
		return !m.wasLive() || !hasMost(slices.Concat(m.Membership.Members, m.Store), s.config.Store)
	})...)
}

// refuses reports whether the server declines the cluster of a member that has answered it. If so, it tells the member and the log.
func (s *Server) refuses(member ids.Address, cluster ids.ClusterID, told *catalog.Descent) bool {
	r := &s.refusal
	if told != nil && told.Live && (len(r.descents) < maxMemories || r.descents[cluster] != nil) {
		r.descents[cluster] = told
	}
	why := s.whyNotJoin(cluster, cmp.Or(r.descents[cluster], told))
	if why == nil {
		return false
	}
	r.why, r.at = why, s.now
	if why == errDescentUnknown && s.choice.began.Within(refusalTime, s.now) {
		return true // A better answer usually follows at once.
	}
	if r.logged.TryReset(10*time.Second, s.now) {
		s.config.Log.Error("joining no cluster yet", "why", why)
	}
	s.testifyAgainst(member, cluster)
	return true
}

// testifyAgainst tells a member of another cluster of those that may have replaced it. The member reports the last that it hears.
func (s *Server) testifyAgainst(member ids.Address, cluster ids.ClusterID) {
	if cluster == 0 {
		return
	}
	for _, call := range slices.Backward(s.successions(cluster)) {
		s.Outbox.Send(member, &msg.Message{Cluster: cluster, Replacement: &call})
	}
}

// handleOverruled takes in that an operator has returned to a cluster, and given up one that had replaced it.
func (s *Server) handleOverruled(cluster, successor ids.ClusterID) {
	known := slices.Clone(s.config.Memories)
	later := indexOf(known, successor)
	if later < 0 || cluster == 0 || len(known) >= maxMemories {
		return
	}
	if indexOf(known, cluster) < 0 {
		known = append(known, Memory{Cluster: cluster})
	}
	if known[indexOf(known, cluster)].outlive(known[later]) {
		s.config.Log.Warn("an operator has overruled this server, which gives up the later cluster and returns to the one that it replaced",
			"cluster", cluster.Hex(), "given_up", successor.Hex())
	}
	s.config.Memories = known
}

// outlive makes m's cluster count as later than another, and reports whether that is news.
func (m *Memory) outlive(other Memory) bool {
	turn := other.Outlived[m.Cluster] + 1
	if m.Outlived[other.Cluster] >= turn {
		return false
	}
	outlived := map[ids.ClusterID]uint32{}
	maps.Copy(outlived, m.Outlived)
	outlived[other.Cluster], m.Outlived = turn, outlived
	return true
}

// noteDescent remembers what a member has said of the server's own cluster. A server that sees its cluster restored knows that
// to be the latest of its line, even if an earlier restore was dated by fast clocks. And a cluster that the server is in now is
// later than an ancestor whose file has no descent, whatever that file's dates say.
func (s *Server) noteDescent(told *catalog.Descent) {
	if told == nil {
		return
	}
	for _, m := range s.config.Memories {
		if told.Live && (s.awaitedTenants || m.Descent == nil) && m.Cluster != s.memory.Cluster && told.Includes(m.Cluster, m.Descent) {
			s.memory.outlive(m)
		}
	}
	s.memory.Descent, s.awaitedTenants = told, !told.Live
}
