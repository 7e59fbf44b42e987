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
	return renderWith(t, status, &tsov1.ActivityResponse{}, query)
}

func renderWith(t *testing.T, status *tsov1.StatusResponse, activity *tsov1.ActivityResponse, query string) string {
	t.Helper()
	w := httptest.NewRecorder()
	report := func() admin.Report { return admin.NewReport(status) }
	New(report, func(admin.Subject) admin.Activity { return admin.NewActivity(activity) }).ServeHTTP(w, httptest.NewRequest("GET", "/"+query, nil))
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

func TestWhatIsTypedOpensATenantAGroupOrAServer(t *testing.T) {
	status := &tsov1.StatusResponse{
		Store:   &tsov1.Store{Reporter: "a:1", Leader: "a:1"},
		Servers: []*tsov1.Server{{Address: "s:1", Alive: true}},
		Groups:  []*tsov1.Group{{Id: 7, Primary: "s:1", Members: []string{"s:1"}, Tenants: []uint64{42}}},
	}
	for typed, want := range map[string]string{
		"42": "<h2>Tenant 42", "Tenant+42": "<h2>Tenant 42", "g7": "<h2>Group 7", "group+7": "<h2>Group 7", "s:1": "<h2>Server s:1",
		"7": "There is no ", "g": "Type a tenant", "x7": "Type a tenant",
	} {
		if html := render(t, status, "?find="+typed); !strings.Contains(html, want) {
			t.Errorf("the page for %q lacks %q:\n%s", typed, want, html)
		}
	}
}

func TestDuringAnUpgradeEachProcessNamesItsBuild(t *testing.T) {
	old, next := &tsov1.Build{Name: "v1.0.0"}, &tsov1.Build{Name: "v1.1.0"}
	html := render(t, &tsov1.StatusResponse{
		Store:   &tsov1.Store{Members: []*tsov1.Member{{Address: "a:1", Reachable: true, Voter: true, Build: next}}},
		Servers: []*tsov1.Server{{Address: "s:1", Build: old}, {Address: "s:2", Build: next}},
	}, "")
	for _, want := range []string{"voter · v1.1.0", "<small>v1.0.0</small>", "<code>v1.1.0</code><td>1 member and 1 server"} {
		if !strings.Contains(html, want) {
			t.Errorf("the page lacks %q:\n%s", want, html)
		}
	}
}

func TestEventsAreEscapedAndABalancersRoundHidesNoFailover(t *testing.T) {
	const attack = `"><img>:1`
	activity := &tsov1.ActivityResponse{Servers: []*tsov1.Usage{{Server: attack, Rate: 1}}}
	for range 64 {
		activity.Events = append(activity.Events, &tsov1.Event{Kind: "move", By: "balancer", What: "hand group 7 to " + attack})
	}
	activity.Events = append(activity.Events,
		&tsov1.Event{Kind: "denied", What: attack, By: attack, From: attack, Reason: attack},
		&tsov1.Event{Kind: "failover", What: "s:1 failed"})
	html := renderWith(t, &tsov1.StatusResponse{Servers: []*tsov1.Server{{Address: attack}}}, activity, "")
	if strings.Contains(html, "<img") || !strings.Contains(html, "and 63 more") || !strings.Contains(html, "s:1 failed") || !strings.Contains(html, `href="?group=7"`) {
		t.Errorf("want no markup from events, the moves on one line, and the failover:\n%s", html)
	}
}
