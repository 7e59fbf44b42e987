package upgrades

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/test/rig"
)

// These tests hold this build to what each release has kept in testdata/releases. A failure means that a format or a
// rule has changed without a gate: see Formats in CONTRIBUTING.md.

var keep = flag.String("keep", "", "keep this build as a release, in this directory; see testdata/releases/keep.sh")

// firstRelease has only cluster version 2. Its servers keep no file, and its members no secrets.
const firstRelease = "../testdata/releases/v0.1.0"

// A search and replace across the tree reaches these files too. Only the list of formats may follow a renaming.
func TestReleasedFilesAreAsTheyWereKept(t *testing.T) {
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		if got, want := checksums(t, dir), rig.ReadFile(t, filepath.Join(dir, checksumsFile)); got != want {
			t.Errorf("the files have the checksums\n%sand were kept with\n%s", got, want)
		}
	})
}

const checksumsFile = "checksums.txt"

func checksums(t *testing.T, dir string) (list string) {
	for _, name := range []string{rig.BackupFile, rig.CatalogFile, "catalog-logs.gz", rig.DiskDir + "/raft.log", rig.SourceFile} {
		list += fmt.Sprintf("%x  %s\n", sha256.Sum256([]byte(rig.ReadFile(t, filepath.Join(dir, name)))), name)
	}
	return list
}

func TestReleasedDiskGivesTheCatalogThatItGave(t *testing.T) {
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		if string(rig.ReplayDisk(t, filepath.Join(dir, rig.DiskDir)).Snapshot()) != rig.ReadFile(t, filepath.Join(dir, rig.CatalogFile)) {
			t.Error("the disk replays to another catalog")
		}
	})
}

// The new cluster's clock is set by the test, since this machine's may be behind that of the one that took the backup.
func TestReleasedBackupRestoresEveryTenantAboveItsPast(t *testing.T) {
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		b, err := backup.Decode([]byte(rig.ReadFile(t, filepath.Join(dir, rig.BackupFile))))
		if err != nil {
			t.Fatal(err)
		}
		old, restored := rig.ReplayDisk(t, filepath.Join(dir, rig.DiskDir)), catalog.New()
		apply := func(command catalog.Command) {
			command.Time = b.Time
			restored.Apply(ids.Position{Term: 1, Revision: restored.Applied.Revision + 1}, &command)
		}
		apply(catalog.Command{Restart: &catalog.Restart{Cluster: 1, Version: version.Newest}})
		apply(catalog.Command{Proposal: &catalog.Proposal{Server: "s", Incarnation: 1, Register: &catalog.Register{Build: version.Named("")}}})
		apply(catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{{Kind: catalog.Restore, Backup: b}}}})
		for tenant := range old.Owners.All() {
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
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		released, _ := rig.BuildRelease(t, dir)
		old := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released}, Idle: true})
		old.Operate("tenant advance 1 --to %d", old.Get(1)+rig.Hour)
		last := old.Get(1)
		old.Tenants = nil
		old.ReplaceBy(rig.StartCluster(t, cluster.Config{})).GetsAbove(last)
	})
}

func TestReleasedClusterIsNotSaidToKnowWhichTenantsExisted(t *testing.T) {
	released, _ := rig.BuildRelease(t, firstRelease)
	old := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released}, Idle: true})
	old.Operate("tenant create 200 300")
	ahead := fmt.Sprint(" --above ", old.Get(1)+rig.Hour)
	for command, want := range map[string]string{
		"tenant create 1 --json": `^{"done":true}`, "tenant delete 200 --json": `^{"bound":"\d+","done":true}`,
		"tenant delete 300": "cannot tell", "tenant create 1 --must-be-new": "older than this command",
		"tenant delete 500": "no record of tenant 500", "tenant create 1" + ahead: "older than this command",
		"tenant create 600" + ahead: "^created tenant 600",
	} {
		said, _ := exec.Command(rig.Binary, rig.Words("%s --store %s", command, old.StoreFlag())...).CombinedOutput()
		if !regexp.MustCompile(want).Match(said) {
			t.Errorf("tso %s printed %s; want %s", command, said, want)
		}
	}
}

// startAsker runs a build of test/asker. The result makes it ask once, and adds the call to the history.
func startAsker(r *rig.Rig, asker string, flags ...string) (ask func()) {
	life, kill := context.WithCancel(r.T.Context())
	cmd := exec.CommandContext(life, asker, slices.Concat(flags, []string{"-certificates", r.Credentials().Dir()}, r.Store())...)
	cmd.Env, cmd.Stderr = append(os.Environ(), rig.Environment...), os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	r.Must(errors.Join(inErr, outErr, cmd.Start()))
	r.T.Cleanup(func() { kill(); cmd.Wait() })
	return func() {
		r.T.Helper()
		defer context.AfterFunc(rig.Deadline(r.T, rig.Promise), kill)()
		call := history.Call{Client: rig.LibraryClient, Tenant: 1, Count: 1, Sent: bench.Now()}
		fmt.Fprintln(in)
		if _, err := fmt.Fscanln(out, &call.First); err != nil {
			r.T.Fatalf("the released client, with %q, was not served within %v: %v", flags, rig.Promise, err)
		}
		r.Record(call)
	}
}

// The cluster has TLS, so the two builds must also agree on certificates, tickets and encrypted datagrams. The operator's
// commands are the release's throughout. A release from before the floor goes by way of the later ones.
func TestReleasedClusterRollsToThisBuildAndBack(t *testing.T) {
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		released, asker := rig.BuildRelease(t, dir)
		third, _ := rig.BuildRelease(t, thirdRelease)
		atFloor, _ := rig.BuildRelease(t, floorRelease)
		r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released, Secure: true}, Ahead: true})
		ask, target := startAsker(r, asker), 0
		works := func() {
			target++
			r.Operate("tenant move 1 --to %d", 1+target%3)
			ask()
			r.ServesAll()
		}
		finalizeAt := func(v version.Cluster, build string) {
			if r.Upgrade().ClusterVersion < v {
				released = build
				r.Roll(released, works)
				r.Insist("upgrade finalize")
			}
		}
		finalizeAt(version.Fourth, third)
		finalizeAt(version.Floor, atFloor)
		r.Roll(rig.Binary, works)
		r.Roll(released, works)

		r.RestartAllAs(rig.Binary) // This build restarts the store from the release's disks.
		r.Finalize()
		works()
	})
}

// A client that cannot use datagrams falls back on streams in silence, so the test counts datagrams.
func TestReleasedClientIsServedByDatagramsAndByStreams(t *testing.T) {
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		_, asker := rig.BuildRelease(t, dir)
		r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
		startAsker(r, asker, "-streams")()
		expectOneDatagramForEachCall(r, startAsker(r, asker))
	})
}

func expectOneDatagramForEachCall(r *rig.Rig, ask func(), dead ...*cluster.Process) {
	rig.Eventually(r.T, "many calls in a row take one datagram each", func() bool {
		const calls = 50
		before := r.DatagramsAtServers(dead...)
		for range calls {
			ask()
		}
		return r.DatagramsAtServers(dead...)-before == calls
	})
}

func TestKeepThisRelease(t *testing.T) {
	if *keep == "" {
		t.Skip("../testdata/releases/keep.sh runs this")
	}
	r := rig.Start(t, rig.Shape{Ahead: true})
	r.Split(1, 1, 4)
	r.Operate("group merge 2 --into 3")
	r.Operate("tenant create 1000 1001 --above %d", r.Get(1)+rig.Hour)
	r.Operate("tenant delete 1001")
	r.Primary(1).Kill()
	r.ServesAll()
	r.Operate("backup %s", filepath.Join(*keep, rig.BackupFile))
	member := r.Leader()
	r.Lose()
	r.Tenants = nil

	write := func(name string, data []byte) { r.Must(os.WriteFile(filepath.Join(*keep, name), data, 0o644)) }
	r.Must(os.Mkdir(filepath.Join(*keep, rig.DiskDir), 0o755))
	write(filepath.Join(rig.DiskDir, filepath.Base(rig.LogOf(member))), []byte(rig.ReadFile(t, rig.LogOf(member))))
	write(rig.CatalogFile, rig.ReplayDisk(t, filepath.Join(*keep, rig.DiskDir)).Snapshot())
	write(rig.FormatsFile, fmt.Appendf(nil, formatsHeading+"\n%s\n", version.Newest, strings.Join(fieldsAt(version.Newest), "\n")))
	write(rig.SourceFile, zipSource(t))
	write(checksumsFile, []byte(checksums(t, *keep)))
}

// zipSource returns an archive of the files from which tso and test/asker are built, on any system.
func zipSource(t *testing.T) []byte {
	const each = `{{if .Module}}{{if .Module.Main}}{{$dir := .Dir}}` +
		`{{range .GoFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}{{range .IgnoredGoFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}` +
		`{{range .SFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}{{range .IgnoredOtherFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}` +
		`{{range .EmbedFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}{{end}}{{end}}`
	listed := assert.Must(exec.Command("go", "list", "-deps", "-f", each, "../../cmd/tso", "../asker").Output())
	root := assert.Must(filepath.Abs("../.."))
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	for _, path := range append(strings.Split(strings.TrimSpace(string(listed)), "\n"), root+"/go.mod", root+"/go.sum") {
		if path != "" && !strings.HasSuffix(path, "_test.go") {
			assert.Must(assert.Must(w.Create(strings.TrimPrefix(path, root+"/"))).Write([]byte(rig.ReadFile(t, path))))
		}
	}
	assert.NoError(w.Close())
	return archive.Bytes()
}
