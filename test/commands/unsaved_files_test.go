package commands

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/test/rig"
)

func TestStatusNamesAServerThatCannotSaveItsFile(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true})
	server := r.Servers()[0]
	dir := filepath.Join(t.TempDir(), "data")
	r.Must(os.WriteFile(dir, nil, 0o600)) // No directory can be made there.
	server.Kill()
	server.Args = append(server.Args, "--data", dir)
	r.Must(server.Start())
	named := func() bool { return strings.Contains(r.Operate("status"), "wrong restores: "+server.Address+".") }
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
