package disks

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/faulty"
	"github.com/ledgerline/tso/test/rig"
)

// In these tests six members lose a zone, so that every lease and every commit needs the one whose disk is in trouble.

var threeZones = rig.Shape{Config: cluster.Config{Members: 6, Servers: 3, Zones: 3}}

// zone returns the server and the two members of a zone, which is counted from that of a member.
func zone(r *rig.Rig, from *cluster.Process, offset int) (server *cluster.Process, members []*cluster.Process) {
	i := (slices.Index(r.Members(), from) + offset) % 3
	return r.Servers()[i], []*cluster.Process{r.Members()[i], r.Members()[i+3]}
}

// startOnVolumes gives each member a volume of its own. If it returns nil, the test has run elsewhere: see faulty.OwnNetwork.
func startOnVolumes(t *testing.T) (*rig.Rig, map[*cluster.Process]faulty.Volume) {
	rig.LongTest(t)
	if !faulty.OwnNetwork(t) {
		return nil, nil
	}
	shape, volumes := threeZones, map[*cluster.Process]faulty.Volume{}
	shape.Prepare = func(p *cluster.Process) {
		if p.DataDir != "" {
			volumes[p] = faulty.NewVolume(t, p.DataDir)
		}
	}
	return rig.Start(t, shape), volumes
}

// lose kills some processes, and demands that every tenant is served in time.
func lose(r *rig.Rig, what string, processes ...*cluster.Process) {
	r.T.Helper()
	began := time.Now()
	rig.KillAll(processes)
	r.ServesAll()
	r.T.Logf("all were served %v after the loss of %s", time.Since(began).Round(time.Millisecond), what)
}

func TestFullDisksStopNothingThoughAZoneIsDown(t *testing.T) {
	r, volumes := startOnVolumes(t)
	if r == nil {
		return
	}
	for _, v := range volumes {
		v.Fill()
	}
	r.Operate("tenant create %s", rig.Join(rig.UpTo(4000)[1000:], " ")) // That is more than a file's last block holds.
	server, members := zone(r, r.Leader(), 0)
	lose(r, "a zone", append(members, server)...)
	r.PushGroupAhead(1)
	lose(r, "a primary", r.Primary(1))

	restarted := r.Leader()
	r.Outage(func() {
		restarted.Kill()
		volumes[restarted].Fill()
		r.Must(restarted.Start())
	})
	r.ServesAll()
	r.PushGroupAhead(2)
	for p := range volumes {
		if strings.Contains(p.Log(), "cannot save") {
			t.Errorf("%v could not save", p)
		}
	}
}

func TestSlowDiskStopsNobodyThoughAZoneIsDown(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartFaulty(t, threeZones)
	leader := r.Leader()
	_, others := zone(r.Rig, leader, 1)
	r.Machines[others[0]].SlowDisk(300 * time.Millisecond)
	r.PushGroupAhead(1)
	server, members := zone(r.Rig, leader, 0)
	lose(r.Rig, "a zone", append(members, server)...)
	r.PushGroupAhead(1)
	lose(r.Rig, "a primary", r.Primary(1))
}

func TestZoneFailsOverThoughADiskHasHung(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartFaulty(t, threeZones)
	broken := r.Leader()
	r.Machines[broken].HangDisk(true)
	rig.AwaitLog(t, broken, "votes from memory")
	r.PushGroupAhead(1)
	server, members := zone(r.Rig, broken, 1)
	lose(r.Rig, "a zone", append(members, server)...)
	r.PushGroupAhead(1)
	lose(r.Rig, "a primary", r.Primary(1))
}

func TestDiskThatTurnsReadOnlyStopsNoPrimaryThoughAZoneIsDown(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, threeZones)
	broken := r.Leader()
	r.FillDisks(broken) // Every write fails.
	servesWithoutSaving(r, broken)
}

func TestMemberThatStartsOnAReadOnlyDiskKeepsPrimariesServingThoughAZoneIsDown(t *testing.T) {
	r, volumes := startOnVolumes(t)
	if r == nil {
		return
	}
	broken := r.Leader()
	broken.Kill()
	volumes[broken].SetReadOnly(true)
	r.Must(broken.Start())
	rig.AwaitLog(t, broken, "granting leases meanwhile")
	servesWithoutSaving(r, broken)
}

// servesWithoutSaving has every server fail over and register anew, which a member cannot save, and then takes another zone
// away. The zone's server goes first, since that member may not vote from memory yet.
func servesWithoutSaving(r *rig.Rig, broken *cluster.Process) {
	rig.AwaitLog(r.T, broken, "cannot save")
	for _, p := range r.Servers() {
		lose(r, "a server", p)
		r.Must(p.Start())
		r.Must(p.WaitReady(rig.Deadline(r.T, rig.Patience)))
	}
	server, members := zone(r, broken, 1)
	lose(r, "the zone's server", server)
	if strings.Contains(broken.Log(), "granting leases meanwhile") {
		time.Sleep(5 * time.Second) // Such a member must fetch the new servers, and counts only after a round without it.
	}
	lose(r, "the zone's members", members...)
	time.Sleep(7 * time.Second) // The ceilings fall behind real time, and the servers give up waiting for new ones.
}
