package test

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
)

// Each database node keeps its connection to examples/haproxy, as HTTP and gRPC libraries do.
func TestHAProxyServesAThousandNodes(t *testing.T) {
	longTest(t)
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	t.Parallel()
	r := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.run("init --groups 1 --tenants 1")
	balancer := r.startHAProxy(haproxy)
	for node := range 1000 {
		conn, err := net.Dial("tcp", balancer)
		r.must(err)
		defer conn.Close()
		r.must(conn.SetDeadline(time.Now().Add(promise)))
		// A refusal may be repeated, so it does not count as a failure until the deadline.
		for answers, status := bufio.NewReader(conn), 0; status != http.StatusOK; {
			fmt.Fprint(conn, "POST /v1/tenants/1/timestamps HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")
			response, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatalf("node %d was not served in %v: %v", node+1, promise, err)
			}
			status = response.StatusCode
			response.Body.Close()
		}
	}
}
