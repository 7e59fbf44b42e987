package manage

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// ahead returns a timestamp that lies some time ahead. It is odd, so that a float cannot hold it.
func ahead(by time.Duration) uint64 {
	return uint64(time.Now().Add(by).UnixMilli())*uint64(stamp.Millisecond) | 1
}

func number(text string) uint64 { return assert.Must(strconv.ParseUint(text, 10, 64)) }

func TestATenantLivesItsWholeLifeByHTTPAndEveryCallCanBeRepeated(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{Secure: true})
	c := startManager(r)
	const id = "18446744073709551613"
	next := func() uint64 {
		return number(strings.Fields(r.Operate("get %s", id))[0])
	}
	first, later := ahead(time.Hour), ahead(48*time.Hour)

	c.expect("GET "+id, 404, "no tenant")
	for _, code := range []int{201, 200} {
		if got := c.expect(fmt.Sprintf(`PUT %s {"above": "%d"}`, id, first), code, "").field("id"); got != id {
			t.Errorf("JavaScript reads the ID as %s", got)
		}
	}
	if got := next(); got <= first {
		t.Errorf("a tenant that was created above %d got %d", first, got)
	}
	c.expect("PUT "+id, 200, "")
	c.expect("PUT "+id+` {"must_be_new": true}`, 409, `leave out "must_be_new"`)
	c.expect(fmt.Sprintf(`PUT %s {"above": "%d"}`, id, ahead(2*time.Hour)), 409, "advance")

	c.expect(fmt.Sprintf(`POST %s/advance {"to": "%d"}`, id, later), 400, `add "force": true`)
	for range 2 {
		c.expect(fmt.Sprintf(`POST %s/advance {"to": "%d", "force": true}`, id, later), 200, "")
		c.expect("PUT "+id+`/limit {"requests": 700, "values": 9000}`, 200, "")
	}
	last, shown := next(), c.expect("GET "+id, 200, "")
	if last <= later || number(shown.field("ceiling")) < last || shown.field("limit") != "map[requests:700 values:9000]" {
		t.Errorf("after an advance to %d and a limit, the tenant got %d, and is shown as %s", later, last, shown.text)
	}
	c.expect("PUT "+id+`/limit {"values": 0}`, 200, "")
	if got := c.expect("GET "+id, 200, "").field("limit"); got != "map[requests:0 values:0]" {
		t.Errorf("a limit that was lifted is %s", got)
	}

	for range 2 {
		if bound := number(c.expect("DELETE "+id, 200, "").field("bound")); bound < last {
			t.Errorf("the bound %d is below the tenant's timestamp %d", bound, last)
		}
	}
	c.expect("GET "+id, 404, "deleted")
	c.expect("PUT "+id+`/limit {"values": 1}`, 404, "")
	c.expect(fmt.Sprintf(`POST %s/advance {"to": "%d"}`, id, first), 404, "")
	c.expect("DELETE 77", 404, "no record")
	c.expect("PUT "+id+` {"must_be_new": true}`, 409, "deleted")
	c.expect("PUT "+id+` {"must_be_new": true, "force": true}`, 201, "")
	if got := next(); got <= last {
		t.Errorf("the tenant had %d before its deletion, and %d after", last, got)
	}

	for _, path := range c.spec.Paths.Map() {
		for _, operation := range path.Operations() {
			for code := range operation.Responses.Map() {
				if _, seen := c.seen.Load(operation.OperationID + " " + code); !seen && (code < "300" || code == "404") {
					t.Errorf("openapi.yaml has the answer %s to %s, which no call has had", code, operation.OperationID)
				}
			}
		}
	}
}

func TestBadInputIsRefusedWithItsCauseAndChangesNothing(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{})
	c := startManager(r)
	c.expect(`PUT 1/limit {"requests": 5}`, 200, "")
	soon := ahead(time.Hour)
	for call, cause := range map[string]string{
		"PUT 0":                    "from 1",
		"PUT -1":                   "no tenant",
		"GET 1e+21":                "whole number",
		"PUT 18446744073709551616": "2^64-1",
		"PUT 3f2b8c1e-7d4a-4b6e-9c1d-2a5e8f7b0c3d": "UUID",

		fmt.Sprint("PUT 50?above=", soon):                          "no query",
		fmt.Sprintf(`PUT 50 {"above": %d}`, soon):                  "JavaScript",
		fmt.Sprintf(`PUT 50 {"abov": "%d"}`, soon):                 `no field "abov"`,
		fmt.Sprintf(`PUT 50 {"above": "%d", "above": "0"}`, soon):  "repeated",
		fmt.Sprintf(`PUT 50 above=%d`, soon):                       "no JSON object",
		fmt.Sprintf(`PUT 50 {"above": "%d"}`, time.Now().Unix()):   `"force": true`,
		fmt.Sprintf(`PUT 50 {"above": "%d"}`, ahead(99*time.Hour)): `"force": true`,

		`PUT 50 {"above": null}`:               `"above" is null`,
		`PUT 50 {"above": ""}`:                 "decimal digits",
		`PUT 50 {"above": "4.716e+17"}`:        "decimal digits",
		`PUT 50 {"force": "yes"}`:              "true or false",
		`PUT 50 null`:                          "no JSON object",
		`PUT 50 {} {}`:                         "no JSON object",
		"PUT 50 " + strings.Repeat(" ", 1<<11): "at most",

		`PUT 1/limit`:                          `give "requests"`,
		`PUT 1/limit {"requests": -1}`:         "whole number",
		`PUT 1/limit {"requests": 4294967296}`: "whole number",
		`POST 1/advance {}`:                    `give "to"`,
		`DELETE 1?dry_run=true`:                "no query",
		`DELETE 1 {"dry_run": true}`:           "no body",
		`POST 1/advance {"to": "18446744073709551615", "force": true}`: "",
	} {
		c.expect(call, 400, cause)
	}
	c.expect("PUT 50", 400, "must_be_new", "If-None-Match", "*")
	c.expect("DELETE 1", 400, "--cluster", "Tso-Cluster", "0123456789abcdef")
	for _, misspelt := range []string{"tso_cluster", "X-Tso-Cluster", "tso-cluster-id"} {
		c.expect("DELETE 1", 400, "names the cluster", misspelt, "0123456789abcdef")
	}
	body := fmt.Sprintf(`{"above": "%d"}`, soon)
	conn := c.write("PUT /v1/tenants/50 HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	if got := assert.Must(http.ReadResponse(bufio.NewReader(conn), nil)); got.StatusCode != http.StatusBadRequest {
		t.Errorf("chunks in HTTP/1.0 got %s", got.Status)
	}
	c.expect("GET 50", 404, "")
	if shown := c.expect("GET 1", 200, ""); shown.field("limit") != "map[requests:5 values:0]" || number(shown.field("ceiling")) > soon {
		t.Errorf("refused calls have changed a tenant: %s", shown.text)
	}
}

// With must_be_new, a retry that the agent did not hide would be refused.
func TestCreationsOutliveTheStoresLeader(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{})
	c, leader := startManager(r), r.Leader()
	const callers, each = 8, 8
	var creating sync.WaitGroup
	for caller := range callers {
		creating.Go(func() {
			for i := range each {
				if caller == 0 && i == 2 {
					leader.Kill()
				}
				c.expect(fmt.Sprintf(`PUT %d {"must_be_new": true}`, 100+caller*each+i), 201, "")
			}
		})
	}
	creating.Wait()
	for i := range callers * each {
		c.expect(fmt.Sprint("GET ", 100+i), 200, "")
	}
}

func TestACallIsToBeRepeatedWhileTheStoreIsDown(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{})
	c := startManager(r)
	for _, member := range r.Members() {
		member.Kill()
	}
	var calling sync.WaitGroup
	for _, call := range []string{"PUT 50", "GET 1", "DELETE 1", `PUT 1/limit {"values": 1}`, fmt.Sprintf(`POST 1/advance {"to": "%d"}`, ahead(time.Hour))} {
		calling.Go(func() { c.expect(call, http.StatusServiceUnavailable, "") })
	}
	calling.Wait()
}
