package kubernetes

import (
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestAPodStartsWhateverTheAPIServerSaysOfItsZone(t *testing.T) {
	s := newShell(t)
	var calls atomic.Int32
	api := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch node := filepath.Base(r.URL.Path); {
		case node == "bare":
			fmt.Fprint(w, `{"metadata": {}}`)
		case node == "late" && calls.Add(1) > 1:
			fmt.Fprint(w, `{"metadata": {"labels": {"topology.kubernetes.io/zone": "east"}}}`)
		default:
			http.Error(w, `{"message": "not yet"}`, http.StatusForbidden)
		}
	}))
	defer api.Close()
	s.write("token", "test")
	s.write("ca.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: api.Certificate().Raw})))
	for _, step := range []struct{ args, zone, says string }{ // They share one file.
		{"forbidden --timeout 1s", "", "without a zone"},
		{"bare --timeout 1m", "", "has no label"},
		{"late --timeout 1m", "east", ""},
		{"forbidden --timeout 1s", "east", ""},
	} {
		said := s.run("KUBERNETES_SERVICE_HOST=127.0.0.1 KUBERNETES_SERVICE_PORT=%d tso node-zone %s zone --account . 2>&1", api.Listener.Addr().(*net.TCPAddr).Port, step.args)
		if zone := rig.ReadFile(t, filepath.Join(s.dir, "zone")); zone != step.zone || !strings.Contains(said, step.says) {
			t.Errorf("%+v: the zone is %q, and it said %q", step, zone, said)
		}
	}
}

func TestProcessesTakeTheirZoneFromAFileAndStatusNamesAServerWithNone(t *testing.T) {
	dir := t.TempDir()
	r := rig.StartBare(t, cluster.Config{Prepare: func(p *cluster.Process) {
		file, zone := filepath.Join(dir, p.Name), "zone-of-"+p.Name
		switch p.Name {
		case "server-2":
			zone = ""
		case "server-3":
			p.Env = append(p.Env, "TSO_ZONE=from-label")
		}
		assert.NoError(os.WriteFile(file, []byte(zone), 0o644))
		p.Env = append(p.Env, "TSO_ZONE_FILE="+file)
	}})
	for _, mention := range []string{"zone-of-store-1", "zone-of-server-1", "from-label", "No zone: server " + r.Servers()[1].Address + ","} {
		r.StatusSays(mention)
	}
}
