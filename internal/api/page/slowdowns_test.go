package page

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/report"
)

func TestThePageShowsOneSpanOfTimeAndKeepsTextAsText(t *testing.T) {
	const attack = `"><img>:1`
	now := time.Date(2027, 1, 10, 9, 0, 0, 0, time.UTC)
	then := now.Add(-19*time.Hour + 2*time.Minute)
	status := report.Status{Store: report.Store{Time: now}}
	activity := report.Activity{
		Events:    []report.Event{{Time: now, Kind: "failover", What: "today's failover"}, {Time: then, Kind: "move", What: "the move at 14:02"}},
		Slowdowns: []report.Event{{Time: now, Until: now, Kind: "stall", What: "today's stall"}, {Time: then, Until: then.Add(6 * time.Second), Kind: "sick", What: attack, Reason: attack}},
	}
	html := renderWith(t, status, activity, "?since=14:00&until=14:05")
	for _, want := range []string{"Jan 9 14:02:00, for 6s", "the move at 14:02", "events=move&amp;since=14%3a00&amp;until=14%3a05"} {
		if !strings.Contains(html, want) {
			t.Errorf("the page lacks %q:\n%s", want, html)
		}
	}
	if strings.Contains(html, "today") || strings.Contains(html, "<img") {
		t.Errorf("the page has markup, or events of another time:\n%s", html)
	}
	html = renderWith(t, status, activity, "?since="+url.QueryEscape(attack))
	if strings.Contains(html, "<img") || !strings.Contains(html, "is no time") || !strings.Contains(html, "s stall") {
		t.Errorf("want all events, why the time is none, and no markup:\n%s", html)
	}
}
