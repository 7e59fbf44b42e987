package disks

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// The tenants come and go, and only the records of the commands grow.
func TestCommandsAreRefusedBeforeTheyTakeTheRoomForFailovers(t *testing.T) {
	r, volumes := startOnVolumes(t)
	if r == nil {
		return
	}
	for _, v := range volumes {
		v.Fill()
	}
	var passing []string
	for range 4000 {
		passing = append(passing, strconv.FormatUint(1000+rand.Uint64N(1<<52), 10))
	}
	give := func(verb string) error {
		_, err := r.Run(rig.Deadline(t, rig.Patience), append([]string{"tenant", verb, "--timeout", "3s"}, passing...)...)
		return err
	}
	var refusal error
	for i := 0; i < 120 && refusal == nil; i++ {
		refusal = give([]string{"create", "delete"}[i%2])
	}
	if refusal == nil || !strings.Contains(refusal.Error(), "keeps its last room") {
		t.Fatalf("the commands ended with %v; want a refusal that names the cause", strings.ReplaceAll(fmt.Sprint(refusal), strings.Join(passing, " "), "..."))
	}
	for range 150 { // A script that keeps trying sends more than the files hold.
		if give("create") == nil && give("delete") == nil {
			t.Fatal("the commands are served again, though the volumes are as full")
		}
	}
	if said, _ := r.Run(rig.Deadline(t, rig.Patience), "status"); !strings.Contains(string(said), "Short of room: ") {
		t.Errorf("the status does not warn:\n%s", said)
	}
	r.Operate("server drain %s", r.Servers()[0].Address)
	lose(r, "a primary", r.Primary(1))
	for p, v := range volumes {
		if strings.Contains(p.Log(), "cannot save") {
			t.Errorf("%v has failed a save", p)
		}
		r.Must(os.Remove(filepath.Join(v.Dir, "ballast")))
	}
	r.Operate("tenant create 999")
}
