// Package page serves the live status page of a store member. Start reading at New.
//
// The page is one HTML document, rendered on the server, that loads no other resource. A short script fetches the
// document again every second and swaps it in. Without the script, the page shows the same content but does not
// refresh.
package page

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerline/tso/internal/core/report"
)

//go:embed page.html
var layout string

//go:embed page.css
var style template.CSS

//go:embed page.js
var script template.JS

var document = template.Must(template.New("page").Funcs(template.FuncMap{
	"brief": report.Brief, "count": count, "compact": compact[uint64], "rate": compact[float64], "wait": milliseconds, "zone": zoneName,
	"style": func() template.CSS { return style }, "script": func() template.JS { return script },
}).Parse(layout))

// New returns the page's handler. With ?tenant=N, ?group=N or ?server=ADDRESS, the page is about that subject.
func New(status func() report.Status, activity func(report.Subject) report.Activity) http.Handler {
	// Pages are rendered one at a time, so that any number of browsers take at most one core from lease renewals.
	var drawing sync.Mutex
	draw := func(query url.Values) []byte {
		drawing.Lock()
		defer drawing.Unlock()
		var html bytes.Buffer
		r := status()
		opened := open(r, query)
		if err := document.Execute(&html, newTemplateData(r, opened, activity(opened.Subject), query)); err != nil {
			return []byte("This page cannot be drawn; `tso status` says the same: " + template.HTMLEscapeString(err.Error()))
		}
		return html.Bytes()
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; connect-src 'self'; img-src data:; style-src 'unsafe-inline'; script-src 'unsafe-inline'")
		_, _ = w.Write(draw(r.URL.Query())) // Writing fails only if the browser has disconnected.
	})
}

// templateData is everything that the template renders.
type templateData struct {
	report.Status
	Tone, Headline string // The tone is "good", "warn" or "bad".
	Tenants, Alive int

	Rate, Wait chart
	Zones      []zone
	Builds     map[string]int // How many processes run each version of the binary, or last ran it.
	AtRisk     excerpt[report.Group]
	Moving     excerpt[report.Transfer]
	Failed     excerpt[report.Failover]

	Typed    string // The text of the search field.
	Opened   subject
	Rankings []ranking
	History  history
}

// excerpt is the first rows of a table.
type excerpt[T any] struct {
	Rows        []T
	Total, Rest int
}

func first[T any](rows []T, limit int) excerpt[T] {
	shown := min(len(rows), limit)
	return excerpt[T]{rows[:shown], len(rows), len(rows) - shown}
}

func newTemplateData(r report.Status, opened subject, a report.Activity, query url.Values) templateData {
	v := templateData{Status: r, Moving: first(r.Transfers, report.MaxRows), Failed: first(r.Failovers, report.MaxRows), Opened: opened}
	v.Tenants, _ = r.Totals()
	v.Typed, v.Rankings, v.History = query.Get("find"), rankings(opened.Subject, a.Top), newHistory(a.Events, query.Get("events"))
	failovers := r.Failovers
	if opened.Title != "" {
		failovers, v.Opened.Facts = opened.Failovers, opened.facts(a)
	}
	v.Rate, v.Wait = charts(a.Samples, failovers, r.Store.Time)
	v.Zones, v.Builds = zones(r, opened), map[string]int{}
	for _, process := range r.Upgrade().Processes {
		v.Builds[cmp.Or(process.Build.Name, "unknown")]++
	}
	for _, z := range v.Zones {
		v.Alive += z.Alive
	}
	v.AtRisk = first(report.WorstFirst(slices.DeleteFunc(slices.Clone(r.Groups), func(g report.Group) bool { return len(g.Risks) == 0 })), report.MaxRows)
	switch waiting := r.Waiting(); {
	case r.Store.Leader == "":
		v.Tone, v.Headline = "bad", "This member knows of no leader"
	case waiting > 0:
		v.Tone, v.Headline = "bad", count(waiting, "tenant")+" waiting for a primary"
	case len(r.Groups) == 0:
		v.Tone, v.Headline = "warn", "Nothing to serve yet"
	case len(r.Problems) > 0:
		v.Tone, v.Headline = "warn", "Serving, but needs attention"
	default:
		v.Tone, v.Headline = "good", "All is well"
	}
	return v
}

type zone struct {
	Name    string
	Servers []tile
	Alive   int
	Rate    uint64
}

// tile is one server's box on the page.
type tile struct {
	report.Server
	Load  int    // The server's load, as a percentage of the busiest server's.
	Lease int    // The percentage of the server's lease that remains.
	Role  string // See subject.role.
}

func zones(r report.Status, opened subject) []zone {
	busiest := uint64(1)
	for _, s := range r.Servers {
		busiest = max(busiest, s.Rate)
	}
	byName := map[string]zone{}
	for _, s := range r.Servers {
		t := tile{Server: s, Role: opened.role(s.Address), Load: int(100 * s.Rate / busiest)}
		z := byName[s.Zone]
		if s.Alive {
			t.Lease = int(100 - 100*s.SilenceMS/max(s.LeaseMS, 1))
			z.Alive++
		}
		z.Name = zoneName(s.Zone)
		z.Servers = append(z.Servers, t)
		z.Rate += s.Rate
		byName[s.Zone] = z
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b zone) int { return cmp.Compare(a.Name, b.Name) })
}

func zoneName(zone string) string { return cmp.Or(zone, "no zone") }

// count is report.Count with commas: "40,000 tenants".
func count(n int, noun string) string {
	digits, noun, _ := strings.Cut(report.Count(n, noun), " ")
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits + " " + noun
}

// compact formats a number with at most three digits: "950", "49.7k", "3M".
func compact[T uint64 | float64](n T) string {
	value, units := float64(n), []string{"", "k", "M", "G"}
	for value >= 999.5 && len(units) > 1 {
		value, units = value/1000, units[1:]
	}
	return fmt.Sprintf("%.3g%s", value, units[0])
}

// mention matches a piece of code between backquotes, a tenant or a group, or a word that may be a server's address.
var mention = regexp.MustCompile("`[^`]*`|\\b(tenant|group) \\d+\\b|[^\\s,(]+:\\d+")

// Prose escapes a sentence for HTML. It renders the text between backquotes as code, and links to the tenants, groups and
// servers that the sentence names.
func (v templateData) Prose(text any) template.HTML {
	return template.HTML(mention.ReplaceAllStringFunc(template.HTMLEscapeString(fmt.Sprint(text)), func(mentioned string) string {
		if strings.HasPrefix(mentioned, "`") {
			return "<code>" + strings.Trim(mentioned, "`") + "</code>"
		}
		noun, name, hasNoun := strings.Cut(mentioned, " ")
		if hasNoun {
			return fmt.Sprintf(`<a href="?%s=%s">%s</a>`, noun, name, mentioned)
		}
		if slices.ContainsFunc(v.Servers, func(s report.Server) bool { return string(s.Address) == mentioned }) {
			return fmt.Sprintf(`<a href="?server=%s">%s</a>`, url.QueryEscape(mentioned), mentioned)
		}
		return mentioned
	}))
}
