package commands

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/test/rig"
)

func TestStatusNamesAServerThatCannotSaveItsFile(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	server := r.Servers()[0]
	dir := rig.StateDirOf(server)
	named := func() bool { return strings.Contains(r.Operate("status"), "wrong restores: "+server.Address+".") }
	r.AwaitMemories()
	server.Pause()
	r.Must(os.RemoveAll(dir))
	r.Must(os.WriteFile(dir, nil, 0o600))
	server.Resume()
	await := func(want bool) {
		for began := time.Now(); named() != want; time.Sleep(time.Second) {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("that the status names the server is not %v:\n%s", want, r.Operate("status"))
			}
		}
	}
	await(true)
	r.Must(os.Remove(dir))
	await(false)
}
