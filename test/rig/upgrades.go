package rig

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/node/disk"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// The files of a kept release.
const (
	DiskDir     = "disk"        // A store member's data directory.
	CatalogFile = "catalog"     // The snapshot of the catalog that the disk replays to.
	BackupFile  = "backup"      // Taken from the same cluster.
	FormatsFile = "formats.txt" // See released_formats_test.go.
	SourceFile  = "source.zip"  // Enough to build tso, and a program that uses the Go client.
)

func ForEachRelease(t *testing.T, test func(t *testing.T, dir string)) {
	dirs := assert.Must(filepath.Glob("../testdata/releases/v*"))
	if len(dirs) == 0 {
		t.Fatal("../testdata/releases holds no release")
	}
	for _, dir := range dirs {
		t.Run(filepath.Base(dir), func(t *testing.T) { test(t, dir) })
	}
}

// ReplayDisk returns the catalog that a member would start with, given a copy of a data directory.
func ReplayDisk(t *testing.T, dir string) *catalog.Catalog {
	t.Helper()
	copied := filepath.Join(t.TempDir(), DiskDir)
	assert.NoError(os.CopyFS(copied, os.DirFS(dir)))
	d, image, err := disk.Open(copied, slog.Default())
	if err != nil || image.Snapshot == nil {
		t.Fatalf("the disk is refused, or taken for empty: %v", err)
	}
	defer d.Close()
	c, err := store.Replay(image)
	if err != nil {
		t.Fatal(err)
	}
	c.History = catalog.History{} // Its words may change.
	return c
}

// BuildRelease returns a release's tso, and its test/asker. Call it before t.Parallel, so that the compiler does not run
// beside tests that keep time.
func BuildRelease(t *testing.T, dir string) (tso, asker string) {
	t.Helper()
	LongTest(t)
	into, err := BuildOnce(filepath.Base(dir), func(into string) error {
		source, err := zip.OpenReader(filepath.Join(dir, SourceFile))
		if err != nil {
			return err
		}
		defer source.Close()
		if err := os.CopyFS(into, source); err != nil {
			return err
		}
		return GoBuild(into, "-buildvcs=false", "-ldflags", NameFlag(filepath.Base(dir)), "-o", "bin/", "./cmd/tso", "./test/asker")
	})
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(into, "bin", "tso"), filepath.Join(into, "bin", "asker")
}

func (r *Rig) DatagramsAtServers(dead ...*cluster.Process) (sum int) {
	client := &http.Client{Transport: cluster.HTTPTransport(r.Credentials(), trust.Process), Timeout: Patience}
	defer client.CloseIdleConnections()
	scheme := "https://"
	if r.Credentials() == nil {
		scheme = "http://"
	}
	for _, server := range r.Servers() {
		if slices.Contains(dead, server) {
			continue
		}
		response, err := client.Get(scheme + server.Address + "/metrics")
		r.Must(err)
		metrics, err := io.ReadAll(response.Body)
		r.Must(errors.Join(err, response.Body.Close()))
		var count int
		_, rest, _ := strings.Cut(string(metrics), "\ntso_datagrams_total ")
		_, err = fmt.Sscan(rest, &count)
		r.Must(err)
		sum += count
	}
	return sum
}

func NameFlag(name string) string { return "-X " + Internal + "base/version.release=" + name }

func GoBuild(dir string, args ...string) error {
	cmd := exec.Command("go", append([]string{"build", fmt.Sprintf("-race=%t", RaceDetector())}, args...)...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	return nil
}

// RestartAs stops a process as an operator would, and starts it from another build.
func (r *Rig) RestartAs(build string, p *cluster.Process) {
	r.T.Helper()
	if p.Running() {
		status, err := p.Terminate(Deadline(r.T, Patience))
		if err != nil || status != 0 {
			r.T.Fatalf("%v exited with %d, %v", p, status, err)
		}
	}
	p.Binary = build
	r.Restart(p)
	r.AwaitVoters()
}

// RestartAllAs kills every process, and starts them all from another build.
func (r *Rig) RestartAllAs(build string) {
	r.T.Helper()
	restart := func() {
		KillAll(r.Processes())
		for _, p := range r.Processes() {
			UseBuild(build, p)
		}
		r.Restart(r.Processes()...)
	}
	if r.Clients == nil {
		restart()
	} else {
		r.Outage(restart)
	}
}

// UseBuild changes the command line of a released process, as the changelog says.
func UseBuild(build string, p *cluster.Process) {
	p.Binary, p.Args = build, slices.DeleteFunc(p.Args, func(arg string) bool { return arg == "--trust-clocks" })
}

func (r *Rig) AwaitVoters() {
	r.T.Helper()
	r.Await("every member votes", func(s cluster.Status) bool {
		return !slices.ContainsFunc(s.Store.Members, func(m cluster.Member) bool { return !m.Voter })
	})
}

// Roll restarts every process from another build, one at a time, and calls between after each.
func (r *Rig) Roll(build string, between func()) {
	r.T.Helper()
	for _, p := range r.Processes() {
		r.RestartAs(build, p)
		between()
	}
}

func (r *Rig) Upgrade() (u report.Upgrade) {
	r.T.Helper()
	r.Must(json.Unmarshal([]byte(r.Operate("upgrade status --json")), &u))
	return u
}

func (r *Rig) ExpectVersion(want version.Cluster) {
	r.T.Helper()
	if u := r.Upgrade(); u.ClusterVersion != want {
		r.T.Fatalf("the cluster is not at version %d: %+v", want, u)
	}
}

// EveryMemberReports waits until each member's own catalog meets a condition.
func (r *Rig) EveryMemberReports(what string, holds func(report.Status) bool) {
	r.T.Helper()
	for _, member := range r.Members() {
		conn, err := grpc.NewClient(member.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		r.Must(err)
		Eventually(r.T, fmt.Sprintf("%v reports %s", member, what), func() bool {
			response, _ := tsov1.NewAdminClient(conn).Status(Deadline(r.T, Promise), &tsov1.StatusRequest{})
			var status report.Status
			return json.Unmarshal([]byte(response.GetJson()), &status) == nil && holds(status)
		})
		conn.Close()
	}
}

// Insist repeats a command until it succeeds. It is for commands that are refused while a process seems to be down or
// is being revoked, which can happen at any moment on a busy machine.
func (r *Rig) Insist(format string, args ...any) {
	r.T.Helper()
	Eventually(r.T, "tso "+fmt.Sprintf(format, args...)+" succeeds", func() bool {
		_, err := r.Run(Deadline(r.T, Patience), Words(format, args...)...)
		return err == nil
	})
}

func (r *Rig) Finalize() {
	r.T.Helper()
	r.Insist("upgrade finalize")
	r.ExpectVersion(version.Newest)
}
