package apis

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/test/rig"
)

func TestBadRequestGetsAClearErrorFromEveryProcess(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	agent := r.RunAgent()
	for _, request := range []struct {
		tenant, query string
		status        int
		mention       string
	}{
		{"1", "?count=0", http.StatusBadRequest, "count"},
		{"1", "?count=65537", http.StatusBadRequest, "count"},
		{"1", "?count=4294967297", http.StatusBadRequest, "count"}, // 1, if cut to 32 bits.
		{"1", "?count=-1", http.StatusBadRequest, "count"},
		{"1", "?count=many", http.StatusBadRequest, "count"},
		{"0", "", http.StatusBadRequest, "tenant"},
		{"acme", "", http.StatusBadRequest, "tenant"},
		{"18446744073709551617", "", http.StatusBadRequest, "tenant"},
		{"7777", "", http.StatusNotFound, "tenant"},
	} {
		for _, p := range append(r.Processes(), agent) {
			got := rig.Post(rig.Deadline(t, rig.Promise), request.tenant, request.query, p.Address)
			if got.Status != request.status || !strings.Contains(got.Error, request.mention) || got.First != 0 {
				t.Errorf("%v answered %+v with %+v", p, request, got)
			}
		}
	}
	if got := rig.Post(rig.Deadline(t, rig.Promise), "1", "?count=65536", r.Store()[0]); got.Count != 65536 {
		t.Errorf("the largest count allowed got %+v", got)
	}
}

func TestClientLibraryDoesNotRetryABadRequest(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	ctx := rig.Deadline(t, rig.Promise)
	if _, err := r.Library.Next(ctx, 7777); !errors.Is(err, tso.ErrUnknownTenant) {
		t.Errorf("Next for an unknown tenant: %v; want %v", err, tso.ErrUnknownTenant)
	}
	if first, err := r.Library.Reserve(ctx, 1, 0); err == nil || ctx.Err() != nil {
		t.Errorf("Reserve of no values = %d, %v; want an error at once", first, err)
	}
	if first, err := r.Library.Reserve(ctx, 1, 65537); err == nil || ctx.Err() != nil {
		t.Errorf("Reserve of too many values = %d, %v; want an error at once", first, err)
	}
	rig.Rejects(t, r.Cluster, "get 7777", "tenant")
	rig.Rejects(t, r.Cluster, "get 1 --count 0", "count")
}

func TestGarbageOnEveryPortHarmsNobody(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}})
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	openings := []string{"", "POST /v1/tenants/1/timestamps HTTP/1.1\r\n", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"}
	// A peer's framing gets the garbage past the port, to the message decoders.
	peer, err := transport.Listen(transport.Config{Listen: "127.0.0.1:0", Receive: func([]transport.Arrival) {}, Log: slog.New(slog.DiscardHandler)})
	r.Must(err)
	defer peer.Close()
	peer.Start()
	r.ExpectNoChange(func() {
		for _, p := range r.Processes() {
			for i := range 60 {
				peer.Send(p.Address, rig.Garbage(random))
				batch := peer.NewBatch()
				batch.Post(p.Address, rig.Garbage(random), false)
				batch.Finish()
				send(t, "udp", p.Address, rig.Garbage(random))
				send(t, "tcp", p.Address, append([]byte(openings[i%len(openings)]), rig.Garbage(random)...))
			}
		}
		r.ServesAll()
	})
	r.Must(r.WaitReady(rig.Deadline(t, rig.Promise)))
}

func send(t *testing.T, network, address string, data []byte) {
	t.Helper()
	conn, err := net.Dial(network, address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write(data) // It may hang up first.
}

func TestBadFlagIsNamedAndStartsNothing(t *testing.T) {
	t.Parallel()
	c, err := cluster.New(cluster.Config{Binary: rig.Binary, Env: rig.Environment})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	member, server := c.Members()[0], c.Servers()[0]
	store, serve := strings.Join(member.Args, " "), strings.Join(server.Args, " ")
	for _, bad := range []struct{ command, mention string }{
		{store + " --lease soon", "--lease"},
		{store + " --lease 0s", "--lease"},
		{store + " --lease -1s", "--lease"},
		{store + " --listen " + server.Address, "--peers"}, // Not among them.
		{fmt.Sprintf("store --listen %s --peers %[1]s,%[1]s,%[1]s --data %s", member.Address, member.DataDir), "--peers"},
		{fmt.Sprintf("store --listen %s --peers %s", member.Address, c.StoreFlag()), "data"},
		{serve + " --listen nowhere", "--listen"},
		{serve + " --advertise 0.0.0.0:7101", "--advertise"},
		{serve + " --colour blue", "--colour"},
		{"agent --store 127.0.0.1:1 --listen 0.0.0.0:7000", "loopback"},
		{"agent --store 127.0.0.1:1 --listen :7000", "loopback"},
		{"agent --store 127.0.0.1:1 --listen 192.0.2.1:7000", "loopback"},
		{"agent --store 127.0.0.1:1 --listen unix:", "--listen"},
		{"agent --store nowhere --listen 127.0.0.1:0", "nowhere"},
		{"status --store nowhere", "--store"},
		{"get acme", "acme"},
		{"get", "tso get TENANT"},
		{"get 1 2", "tso get TENANT"},
		{"group merge --into 1", "tso group merge SOURCE..."},
		{"group merge 2 3", "into"},
		{"status now", "now"},
		{"dev --members 2", "--members"},
		{"dev --members 3", "4 or 6"},
		{"frobnicate", "frobnicate"},
	} {
		rig.Rejects(t, c, bad.command, bad.mention)
	}
}

func TestSecondMemberOnADataDirectoryIsTurnedAway(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	r.PushGroupAhead(1)
	owner, intruder := r.Members()[0], r.Members()[1]
	intruder.Kill()

	rig.Rejects(t, r.Cluster, strings.Join(intruder.Args, " ")+" --data "+owner.DataDir, "in use")

	r.Restart(intruder)
	owner.Kill()
	r.Restart(owner)
}

func TestAnotherClustersDiskIsRefusedAndLeftAlone(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	r.PushGroupAhead(1)
	other := rig.StartCluster(t, cluster.Config{Servers: 1})
	other.Close()
	member, foreign := r.Members()[0], other.Members()[0].DataDir
	member.Kill()
	before := contents(t, foreign)

	rig.Rejects(t, r.Cluster, strings.Join(member.Args, " ")+" --data "+foreign, "cluster")

	if !bytes.Equal(before, contents(t, foreign)) {
		t.Error("the other cluster's data directory was changed")
	}
	r.Restart(member)
}

// contents is all the bytes of the files in a directory.
func contents(t *testing.T, dir string) (all []byte) {
	err := filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		all = append(all, data...)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// All the store's disks are lost, and a new cluster forms at the same addresses.
// It knows nothing of the old ceilings, so the old servers must not work for it.
func TestServerDoesNotJoinAnotherClusterAtItsStoresAddresses(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, cluster.Config{Servers: 1})
	server, ctx := c.Servers()[0], rig.Deadline(t, rig.Patience)
	if err := c.Init(ctx, 1, 1); err != nil {
		t.Fatal(err)
	}
	for _, p := range c.Members() {
		p.Kill()
	}
	for _, p := range c.Members() {
		if err := errors.Join(os.RemoveAll(p.DataDir), p.Start()); err != nil {
			t.Fatal(err)
		}
	}

	rig.AwaitLog(t, server, "another cluster")
	rig.Eventually(t, "the old lease is over", func() bool { return rig.PostOnce(ctx, rig.TimestampsURL(server.Address, 1)).Status != http.StatusOK })
	status, err := c.WaitStatus(ctx, func(cluster.Status) error { return nil })
	if err != nil || len(status.Servers) > 0 {
		t.Errorf("the new cluster: %+v, %v; want no servers", status, err)
	}
}
