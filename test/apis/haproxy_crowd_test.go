package apis

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// Each database node keeps its connection to examples/haproxy, as HTTP and gRPC libraries do.
func TestHAProxyServesAThousandNodes(t *testing.T) {
	rig.LongTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 1 --tenants 1")
	balancer := r.StartHAProxy(haproxy)
	for node := range 1000 {
		conn, err := net.Dial("tcp", balancer)
		r.Must(err)
		defer conn.Close()
		r.Must(conn.SetDeadline(time.Now().Add(rig.Promise)))
		// A refusal may be repeated, so it does not count as a failure until the deadline.
		for answers, status := bufio.NewReader(conn), 0; status != http.StatusOK; {
			fmt.Fprint(conn, "POST /v1/tenants/1/timestamps HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")
			response, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatalf("node %d was not served in %v: %v", node+1, rig.Promise, err)
			}
			status = response.StatusCode
			response.Body.Close()
		}
	}
}
