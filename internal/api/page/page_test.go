package page

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/report"
)

// fixed is a Source that never changes.
type fixed struct {
	report.Status
	activity report.Activity
}

func (f fixed) Outline(report.Focus) report.Status      { return f.Status }
func (f fixed) Activity(report.Subject) report.Activity { return f.activity }
func (fixed) BusiestGroups() []report.Usage             { return nil }

func render(t *testing.T, status report.Status, query string) string {
	t.Helper()
	return renderWith(t, status, report.Activity{}, query)
}

func renderWith(t *testing.T, status report.Status, activity report.Activity, query string) string {
	t.Helper()
	w := httptest.NewRecorder()
	status.Diagnose()
	New(fixed{status, activity}).ServeHTTP(w, httptest.NewRequest("GET", "/"+query, nil))
	if html := w.Body.String(); !strings.Contains(html, "</html>") || strings.Contains(html, "ZgotmplZ") || strings.Contains(html, "NaN") {
		t.Fatalf("the page is broken:\n%s", html)
	}
	return w.Body.String()
}

func TestAMemberThatKnowsNothingSaysSoAndDeniesNoTenant(t *testing.T) {
	html := render(t, report.Status{Store: report.Store{Reporter: "a:1"}}, "?tenant=7")
	for _, want := range []string{"knows of no leader", "may be behind"} {
		if !strings.Contains(html, want) {
			t.Errorf("the page lacks %q:\n%s", want, html)
		}
	}
}

func TestWhatServersAndVisitorsSayIsEscaped(t *testing.T) {
	const attack = "`<img>`"
	status := report.Status{Servers: []report.Server{{Address: attack, Zone: attack}}, Failovers: []report.Failover{{Server: attack}}}
	if html := render(t, status, "?tenant=%22%3E%3Cimg%3E"); strings.Contains(html, "<img") {
		t.Errorf("markup got through:\n%s", html)
	}
}

func TestThePageStaysSmallWhenEverythingIsWrong(t *testing.T) {
	const maxBytes = 64 << 10
	status := report.Status{Store: report.Store{Reporter: "a:1", Leader: "b:1"}}
	for i := range 60 {
		status.Servers = append(status.Servers, report.Server{Address: ids.Address(fmt.Sprint("s:", i))})
		status.Failovers = append(status.Failovers, report.Failover{Server: ids.Address(fmt.Sprint("s:", i))})
	}
	for id := range ids.GroupID(2000) {
		status.Groups = append(status.Groups, report.Group{ID: id, Tenants: make([]ids.TenantID, 20)})
		status.Transfers = append(status.Transfers, report.Transfer{Kind: "merge", Source: id})
	}
	var activity report.Activity
	for i := range int64(300) {
		activity.Samples = append(activity.Samples, report.Sample{Time: time.Unix(i, 0), Load: report.Load{Rate: 3e6}})
	}
	html := renderWith(t, status, activity, "")
	if len(html) > maxBytes || !strings.Contains(html, "40000 tenants waiting") || !strings.Contains(html, "<output>3M<") {
		t.Errorf("want %d bytes at most, the waiting tenants and the rate; got %d:\n%s", maxBytes, len(html), html)
	}
}

func TestWhatIsTypedOpensATenantAGroupOrAServer(t *testing.T) {
	status := report.Status{
		Store:   report.Store{Reporter: "a:1", Leader: "a:1"},
		Servers: []report.Server{{Address: "s:1", Alive: true}},
		Groups:  []report.Group{{ID: 7, Primary: "s:1", Members: []ids.Address{"s:1"}, Tenants: []ids.TenantID{42}}},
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
	old, next := version.Build{Name: "v1.0.0"}, version.Build{Name: "v1.1.0"}
	html := render(t, report.Status{
		Store:   report.Store{Members: []report.Member{{Address: "a:1", State: "voter", Build: next}}},
		Servers: []report.Server{{Address: "s:1", Build: old}, {Address: "s:2", Build: next}},
	}, "")
	for _, want := range []string{"voter · v1.1.0", "<small>v1.0.0</small>", "<code>v1.1.0</code><td>2"} {
		if !strings.Contains(html, want) {
			t.Errorf("the page lacks %q:\n%s", want, html)
		}
	}
}

func TestEventsAreEscapedAndABalancersRoundHidesNoFailover(t *testing.T) {
	const attack = `"><img>:1`
	activity := report.Activity{Top: report.Rank([]report.Usage{{Subject: report.Subject{Server: attack}, Load: report.Load{Rate: 1}}})}
	for range 64 {
		activity.Events = append(activity.Events, report.Event{Kind: "move", By: "balancer", What: "hand group 7 to " + attack})
	}
	activity.Events = append(activity.Events,
		report.Event{Kind: "denied", What: attack, By: attack, From: attack, Reason: attack},
		report.Event{Kind: "failover", What: "s:1 failed"})
	html := renderWith(t, report.Status{Servers: []report.Server{{Address: attack}}}, activity, "")
	if strings.Contains(html, "<img") || !strings.Contains(html, "and 63 more") || !strings.Contains(html, "s:1 failed") || !strings.Contains(html, `href="?group=7"`) {
		t.Errorf("want no markup from events, the moves on one line, and the failover:\n%s", html)
	}
}
