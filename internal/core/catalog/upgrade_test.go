package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

func buildFor(v version.Cluster) version.Build {
	return version.Build{Name: fmt.Sprint("build-", v), Newest: v}
}

// finalize returns a Finalize for members m1, m2 and so on, whose builds run up to the given versions.
func finalize(members ...version.Cluster) Operation {
	op := Operation{Kind: Finalize, MemberBuilds: MemberBuilds{}}
	for i, v := range members {
		op.MemberBuilds[ids.Address(fmt.Sprint("m", i+1))] = buildFor(v)
	}
	return op
}

// restartAs replaces servers with incarnations of a build that runs up to version v.
func (s *fixture) restartAs(v version.Cluster, addresses ...ids.Address) {
	s.build = buildFor(v)
	for _, address := range addresses {
		s.from(address, Proposal{Leave: true})
		s.register(address, "")
	}
}

func (s *fixture) refusesFor(op Operation, mention string) {
	s.t.Helper()
	if err := s.outcome(s.insist(op)).Err; err == nil || !strings.Contains(err.Problem, mention) {
		s.t.Fatalf("%s gave %v; want a refusal that mentions %q", op.Kind, err, mention)
	}
}

func TestTheVersionRisesOnlyOnceEveryProcessCanRunIt(t *testing.T) {
	s := smallAt(t, 1)
	s.do(finalize(1, 1)) // With no newer build anywhere there is nothing to do, so a member may be down.
	s.refusesFor(finalize(2, 2, 2), "server s1 runs build-1")

	s.restartAs(2, "s1", "s2", "s3")
	s.refusesFor(finalize(1, 1, 1), "store member m1 runs build-1")
	s.refusesFor(finalize(2, 2, 1), "store member m3 runs build-1")
	s.refusesFor(finalize(2, 2), "store member m3 is down")
	s.suspect("s4")
	s.refusesFor(finalize(2, 2, 2), "server s4") // It may still hold a lease.
	if s.Version != 1 {
		t.Fatalf("refused commands took the cluster to version %d", s.Version)
	}

	s.kill("s4")
	told := s.commit(Command{Submit: &Submit{Operations: []Operation{finalize(2, 2, 2)}}}).Delta
	if s.Version != 2 || told == nil || told.Version != 2 {
		t.Fatalf("the cluster is at version %d, and servers are told %s; want 2", s.Version, show(told))
	}
	s.do(finalize(2, 2)) // A repeat succeeds.
}

func TestANewcomerToTheStoreHoldsTheVersionBack(t *testing.T) {
	s := formedAt(t, 1)
	joining := s.Membership
	joining.Joining = "m4"
	s.commit(Command{Membership: &joining})
	s.refusesFor(finalize(2, 2, 2, 1), "store member m4 runs build-1")
	s.do(finalize(2, 2, 2, 2))
}

func TestAnOlderBuildRegistersOnlyUntilTheVersionRises(t *testing.T) {
	s := smallAt(t, 1)
	s.restartAs(2, "s1", "s2", "s3", "s4")
	s.restartAs(1, "s4")
	if s.Servers["s4"].State != view.Live {
		t.Fatal("a server could not be rolled back")
	}
	s.kill("s4")
	s.do(finalize(2, 2, 2))
	s.newEra()
	s.unchangedBy("an older build's registration", func() { s.register("s4", "") })
}

func TestASplitPassesOnItsSourcesPinFromVersion2(t *testing.T) {
	s := smallAt(t, 1)
	s.restartAs(2, "s1", "s2", "s3", "s4")
	s.do(create(1, 100, 101, 102))
	s.do(Operation{Kind: Pin, Groups: []ids.GroupID{1}})
	early := s.do(split(1, 100)).Group
	if s.Groups[early].Pinned {
		t.Error("at version 1, a split pinned the new group")
	}

	s.do(finalize(2, 2, 2))
	s.do(split(1, 100))
	if s.Groups[early].Pinned {
		t.Error("the repeat of a split from version 1 pinned the group that the split had made")
	}
	if late := s.do(split(1, 101)).Group; !s.Groups[late].Pinned {
		t.Error("at version 2, a group that was split off from a pinned group is not pinned")
	}
	s.do(Operation{Kind: Unpin, Groups: []ids.GroupID{1}})
	if free := s.do(split(1, 102)).Group; s.Groups[free].Pinned {
		t.Error("a group that was split off from an unpinned group is pinned")
	}
}

func TestABackupIsRestoredOnlyAtItsVersionOrALaterOne(t *testing.T) {
	restore := func(v version.Cluster) Operation { return Operation{Kind: Restore, Backup: smallAt(t, v).backup()} }
	formedAt(t, 2, "").do(restore(1))
	formedAt(t, 1, "").refusesFor(restore(2), "cluster version 2")
}

func TestASnapshotOfAnUnknownVersionIsRefused(t *testing.T) {
	_, err := Load(formedAt(t, version.Newest+1).Snapshot())
	if _, tooNew := errors.AsType[*version.TooNewError](err); !tooNew {
		t.Fatalf("Load gave %v; want a TooNewError", err)
	}
}
