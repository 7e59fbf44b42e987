package recovery

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// docs/recovery.md: "Take one on a schedule, and after every advance". The answer to the scheduled backup is held up.
func TestSlowBackupDoesNotReplaceALaterOne(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	for name, slow := range map[string]bool{"control: it ends first": false, "it ends last": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
			r.Operate("init --groups 3 --tenants 9")
			file := filepath.Join(t.TempDir(), "tso.backup")
			path, answered, deliver := slowAnswer(t, r.Leader().Address)
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				r.Run(rig.Deadline(t, rig.Patience), "backup", file, "--store", path) // It is free to fail.
			}()
			finish := func() { deliver(); <-ended }
			<-answered
			if !slow {
				finish()
			}

			r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
			r.Operate("backup %s", file)
			before := r.Get(1)
			if slow {
				finish()
			}

			rig.KillAll(r.Processes())
			next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
			next.Operate(rig.RestoreCommand, file, "none") // Nothing was advanced after the last `tso backup` began.
			if after := next.Get(1); after <= before {
				t.Errorf("tenant 1 had %d, and then %d, which is %v earlier", before, after, tso.Timestamp(before).Time().Sub(tso.Timestamp(after).Time()))
			}
		})
	}
}

// Most disks are lost, and the one that is left is that of a member which was down.
func TestBackupOfAnOldDiskDoesNotReplaceALaterOne(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 9")
	r.Operate("tenant create 10")
	left := r.Leader()
	left.Kill()
	r.Operate("tenant create 1000")
	file := filepath.Join(t.TempDir(), "tso.backup")
	r.Operate("backup %s", file)

	rig.KillAll(r.Processes())
	for _, member := range rig.Without(r.Members(), left) {
		r.Must(os.RemoveAll(member.DataDir))
	}
	said, err := r.Run(rig.Deadline(t, rig.Patience), "backup", file, "--from-data", left.DataDir) // It is free to fail.
	t.Log(said, err)

	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	next.Operate(rig.RestoreCommand, file, "none")
	if next.StatusNow().GroupOf(1000).ID == 0 {
		t.Error("tenant 1000 was created and backed up, and no file or disk holds it any more")
	}
}

// slowAnswer forwards one HTTP/2 connection to an address, and holds back the first answer until deliver is called.
func slowAnswer(t *testing.T, to string) (address string, answered <-chan struct{}, deliver func()) {
	const headerBytes, dataFrame = 9, 0
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	held, mended := make(chan struct{}), make(chan struct{})
	go func() {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		defer caller.Close()
		member, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		defer member.Close()
		go io.Copy(member, caller)
		for header := make([]byte, headerBytes); ; {
			if _, err := io.ReadFull(member, header); err != nil {
				return
			}
			if header[3] == dataFrame {
				close(held)
				<-mended
				caller.Write(header)
				io.Copy(caller, member)
				return
			}
			caller.Write(header)
			io.CopyN(caller, member, int64(header[0])<<16|int64(header[1])<<8|int64(header[2]))
		}
	}()
	return listener.Addr().String(), held, func() { close(mended) }
}

// The name is a link to a file on another volume, which is the one that outlasts the machine.
func TestBackupThroughALinkReachesTheFile(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 3 --tenants 9")
	file, link := filepath.Join(t.TempDir(), "tso.backup"), filepath.Join(t.TempDir(), "tso.backup")
	r.Operate("backup %s", file)
	r.Must(os.Symlink(file, link))
	before := rig.ReadFile(t, file)
	r.Operate("tenant create 10")
	if _, err := r.Run(rig.Deadline(t, rig.Patience), "backup", link); err == nil && rig.ReadFile(t, file) == before {
		t.Error("the backup was confirmed, and the file is as it was")
	}
}
