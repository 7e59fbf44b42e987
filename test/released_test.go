package test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/node/disk"
)

// These tests hold this build to what each release has kept in testdata/releases. A failure means that a format or a
// rule has changed without a gate: see Formats in CONTRIBUTING.md.

var keep = flag.String("keep", "", "keep this build as a release, in this directory; see testdata/releases/keep.sh")

// The files of a kept release.
const (
	diskDir     = "disk"        // A store member's data directory.
	catalogFile = "catalog"     // The snapshot of the catalog that the disk replays to.
	backupFile  = "backup"      // Taken from the same cluster.
	formatsFile = "formats.txt" // See released_formats_test.go.
	sourceFile  = "source.zip"  // Enough to build tso, and a program that uses the Go client.
)

func forEachRelease(t *testing.T, test func(t *testing.T, dir string)) {
	dirs := assert.Must(filepath.Glob("testdata/releases/v*"))
	if len(dirs) == 0 {
		t.Fatal("testdata/releases holds no release")
	}
	for _, dir := range dirs {
		t.Run(filepath.Base(dir), func(t *testing.T) { test(t, dir) })
	}
}

// replayDisk returns the catalog that a member would start with, given a copy of a data directory.
func replayDisk(t *testing.T, dir string) *catalog.Catalog {
	t.Helper()
	copied := filepath.Join(t.TempDir(), diskDir)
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

func TestReleasedDiskGivesTheCatalogThatItGave(t *testing.T) {
	forEachRelease(t, func(t *testing.T, dir string) {
		if string(replayDisk(t, filepath.Join(dir, diskDir)).Snapshot()) != readFile(t, filepath.Join(dir, catalogFile)) {
			t.Error("the disk replays to another catalog")
		}
	})
}

// The new cluster's clock is set by the test, since this machine's may be behind that of the one that took the backup.
func TestReleasedBackupRestoresEveryTenantAboveItsPast(t *testing.T) {
	forEachRelease(t, func(t *testing.T, dir string) {
		b, err := backup.Decode([]byte(readFile(t, filepath.Join(dir, backupFile))))
		if err != nil {
			t.Fatal(err)
		}
		old, restored := replayDisk(t, filepath.Join(dir, diskDir)), catalog.New()
		apply := func(command catalog.Command) {
			command.Time = b.Time
			restored.Apply(ids.Position{Term: 1, Revision: restored.Applied.Revision + 1}, &command)
		}
		apply(catalog.Command{Restart: &catalog.Restart{Cluster: 1, Version: version.Newest}})
		apply(catalog.Command{Proposal: &catalog.Proposal{Server: "s", Incarnation: 1, Register: &catalog.Register{Build: version.Named("")}}})
		apply(catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{{Kind: catalog.Restore, Backup: b}}}})
		for tenant := range old.Owners {
			was, is := old.GroupOf(tenant), restored.GroupOf(tenant)
			oldOffset, _ := old.OffsetOf(tenant)
			offset, _ := restored.OffsetOf(tenant)
			if is == nil || is.ID != was.ID || is.Pinned != was.Pinned || is.Floor+offset < was.Ceiling+oldOffset {
				t.Fatalf("tenant %d was in %+v with offset %d, and is restored to %+v with offset %d", tenant, was, oldOffset, is, offset)
			}
		}
	})
}

func TestReleasedClusterIsRestoredByTheCommandThatItsDocumentsGive(t *testing.T) {
	forEachRelease(t, func(t *testing.T, dir string) {
		released, _ := buildRelease(t, dir)
		old := start(t, shape{Config: cluster.Config{Binary: released}, idle: true})
		old.run("tenant advance 1 --to %d", old.get(1)+hour)
		last := old.get(1)
		old.tenants = nil
		old.replaceBy(startCluster(t, cluster.Config{})).getsAbove(last)
	})
}

func TestReleasedClusterIsNotSaidToKnowWhichTenantsExisted(t *testing.T) {
	forEachRelease(t, func(t *testing.T, dir string) {
		released, _ := buildRelease(t, dir)
		old := start(t, shape{Config: cluster.Config{Binary: released}, idle: true})
		for command, want := range map[string]string{
			"tenant create 1 --json": `^{"done":true}`, "tenant delete 500 --json": `^{"bound":"\d+","done":true}`,
			"tenant delete 500": "cannot tell", "tenant create 1 --must-be-new": "older than this command",
		} {
			said, _ := exec.Command(binary, words("%s --store %s", command, old.StoreFlag())...).CombinedOutput()
			if !regexp.MustCompile(want).Match(said) {
				t.Errorf("tso %s printed %s; want %s", command, said, want)
			}
		}
	})
}

// buildRelease returns a release's tso, and its test/asker. Call it before t.Parallel, like olderBuild.
func buildRelease(t *testing.T, dir string) (tso, asker string) {
	t.Helper()
	longTest(t)
	into, err := buildOnce(filepath.Base(dir), func(into string) error {
		source, err := zip.OpenReader(filepath.Join(dir, sourceFile))
		if err != nil {
			return err
		}
		defer source.Close()
		if err := os.CopyFS(into, source); err != nil {
			return err
		}
		return goBuild(into, "-buildvcs=false", "-ldflags", nameFlag(filepath.Base(dir)), "-o", "bin/", "./cmd/tso", "./test/asker")
	})
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(into, "bin", "tso"), filepath.Join(into, "bin", "asker")
}

// startAsker runs a build of test/asker. The result makes it ask once, and adds the call to the history.
func (r *rig) startAsker(asker string, flags ...string) (ask func()) {
	life, kill := context.WithCancel(r.t.Context())
	cmd := exec.CommandContext(life, asker, slices.Concat(flags, []string{"-certificates", r.Credentials().Dir()}, r.Store())...)
	cmd.Env, cmd.Stderr = append(os.Environ(), environment...), os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	r.must(errors.Join(inErr, outErr, cmd.Start()))
	r.t.Cleanup(func() { kill(); cmd.Wait() })
	return func() {
		r.t.Helper()
		defer context.AfterFunc(deadline(r.t, promise), kill)()
		call := history.Call{Client: libraryClient, Tenant: 1, Count: 1, Sent: bench.Now()}
		fmt.Fprintln(in)
		if _, err := fmt.Fscanln(out, &call.First); err != nil {
			r.t.Fatalf("the released client, with %q, was not served within %v: %v", flags, promise, err)
		}
		r.record(call)
	}
}

// The cluster has TLS, so the two builds must also agree on certificates, tickets and encrypted datagrams. The operator's
// commands are the release's throughout.
func TestReleasedClusterRollsToThisBuildAndBack(t *testing.T) {
	forEachRelease(t, func(t *testing.T, dir string) {
		released, asker := buildRelease(t, dir)
		r := start(t, shape{Config: cluster.Config{Binary: released, Secure: true}, ahead: true})
		ask, target := r.startAsker(asker), 0
		works := func() {
			target++
			r.run("tenant move 1 --to %d", 1+target%3)
			ask()
			r.servesAll()
		}
		r.roll(binary, works)
		r.roll(released, works)

		r.outage(func() { // This build restarts the store from the release's disks.
			killAll(r.Processes())
			for _, p := range r.Processes() {
				p.Binary = binary
			}
			r.restart(r.Processes()...)
		})
		r.finalize()
		works()
	})
}

// A client that cannot use datagrams falls back on streams in silence, so the test counts datagrams.
func TestReleasedClientIsServedByDatagramsAndByStreams(t *testing.T) {
	forEachRelease(t, func(t *testing.T, dir string) {
		_, asker := buildRelease(t, dir)
		r := start(t, shape{Config: secure, idle: true})
		r.startAsker(asker, "-streams")()
		ask := r.startAsker(asker)
		eventually(t, "many calls in a row take one datagram each", func() bool {
			const calls = 50
			before := r.datagramsAtServers()
			for range calls {
				ask()
			}
			return r.datagramsAtServers()-before == calls
		})
	})
}

func (r *rig) datagramsAtServers() (sum int) {
	client := &http.Client{Transport: cluster.HTTPTransport(r.Credentials(), trust.Process), Timeout: patience}
	defer client.CloseIdleConnections()
	for _, server := range r.Servers() {
		response, err := client.Get("https://" + server.Address + "/metrics")
		r.must(err)
		metrics, err := io.ReadAll(response.Body)
		r.must(errors.Join(err, response.Body.Close()))
		var count int
		_, rest, _ := strings.Cut(string(metrics), "\ntso_datagrams_total ")
		_, err = fmt.Sscan(rest, &count)
		r.must(err)
		sum += count
	}
	return sum
}

func TestKeepThisRelease(t *testing.T) {
	if *keep == "" {
		t.Skip("testdata/releases/keep.sh runs this")
	}
	r := start(t, shape{ahead: true})
	r.split(1, 1, 4)
	r.run("group merge 2 --into 3")
	r.run("tenant create 1000 1001 --above %d", r.get(1)+hour)
	r.run("tenant delete 1001")
	r.primary(1).Kill()
	r.servesAll()
	r.run("backup %s", filepath.Join(*keep, backupFile))
	member := r.leader()
	r.lose()
	r.tenants = nil

	write := func(name string, data []byte) { r.must(os.WriteFile(filepath.Join(*keep, name), data, 0o644)) }
	r.must(os.Mkdir(filepath.Join(*keep, diskDir), 0o755))
	write(filepath.Join(diskDir, filepath.Base(logOf(member))), []byte(readFile(t, logOf(member))))
	write(catalogFile, replayDisk(t, filepath.Join(*keep, diskDir)).Snapshot())
	write(formatsFile, fmt.Appendf(nil, formatsHeading+"\n%s\n", version.Newest, strings.Join(fieldsAt(version.Newest), "\n")))
	write(sourceFile, zipSource(t))
}

// zipSource returns an archive of the files from which tso and test/asker are built, on any system.
func zipSource(t *testing.T) []byte {
	const each = `{{if .Module}}{{if .Module.Main}}{{$dir := .Dir}}` +
		`{{range .GoFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}{{range .IgnoredGoFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}` +
		`{{range .SFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}{{range .IgnoredOtherFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}` +
		`{{range .EmbedFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}{{end}}{{end}}`
	listed := assert.Must(exec.Command("go", "list", "-deps", "-f", each, "../cmd/tso", "./asker").Output())
	root := assert.Must(filepath.Abs(".."))
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	for _, path := range append(strings.Split(strings.TrimSpace(string(listed)), "\n"), root+"/go.mod", root+"/go.sum") {
		if path != "" && !strings.HasSuffix(path, "_test.go") {
			assert.Must(assert.Must(w.Create(strings.TrimPrefix(path, root+"/"))).Write([]byte(readFile(t, path))))
		}
	}
	assert.NoError(w.Close())
	return archive.Bytes()
}
