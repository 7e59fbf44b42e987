package page

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func render(t *testing.T, status *tsov1.StatusResponse, query string) string {
	t.Helper()
	w := httptest.NewRecorder()
	New(func() admin.Report { return admin.NewReport(status) }).ServeHTTP(w, httptest.NewRequest("GET", "/"+query, nil))
	if html := w.Body.String(); !strings.Contains(html, "</html>") || strings.Contains(html, "ZgotmplZ") || strings.Contains(html, "NaN") {
		t.Fatalf("the page is broken:\n%s", html)
	}
	return w.Body.String()
}

func TestAMemberThatKnowsNothingSaysSoAndDeniesNoTenant(t *testing.T) {
	html := render(t, &tsov1.StatusResponse{Store: &tsov1.Store{Reporter: "a:1"}}, "?tenant=7")
	for _, want := range []string{"knows of no leader", "may be behind"} {
		if !strings.Contains(html, want) {
			t.Errorf("the page lacks %q:\n%s", want, html)
		}
	}
}

func TestWhatServersAndVisitorsSayIsEscaped(t *testing.T) {
	const attack = "`<img>`"
	status := &tsov1.StatusResponse{Servers: []*tsov1.Server{{Address: attack, Zone: attack}}, Failovers: []*tsov1.Failover{{Server: attack}}}
	if html := render(t, status, "?tenant=%22%3E%3Cimg%3E"); strings.Contains(html, "<img") {
		t.Errorf("markup got through:\n%s", html)
	}
}

func TestThePageStaysSmallWhenEverythingIsWrong(t *testing.T) {
	const maxBytes = 64 << 10
	status := &tsov1.StatusResponse{Store: &tsov1.Store{Reporter: "a:1", Leader: "b:1"}}
	for i := range 60 {
		status.Servers = append(status.Servers, &tsov1.Server{Address: fmt.Sprint("s:", i)})
		status.Failovers = append(status.Failovers, &tsov1.Failover{Server: fmt.Sprint("s:", i)})
	}
	for id := range uint64(2000) {
		status.Groups = append(status.Groups, &tsov1.Group{Id: id, Tenants: make([]uint64, 20)})
		status.Transfers = append(status.Transfers, &tsov1.Transfer{Kind: "merge", Source: id})
	}
	for i := range int64(300) {
		status.Samples = append(status.Samples, &tsov1.Sample{UnixMs: 1000 * i, Rate: 3e6})
	}
	html := render(t, status, "")
	if len(html) > maxBytes || !strings.Contains(html, "40,000 tenants waiting") || !strings.Contains(html, "<output>3M<") {
		t.Errorf("want %d bytes at most, the waiting tenants and the rate; got %d:\n%s", maxBytes, len(html), html)
	}
}
