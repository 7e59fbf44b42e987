// Package page serves the live status page of a store member. Start reading at New.
//
// The page is one HTML document, rendered on the server, that loads no other resource. A short script fetches the
// document again every second and swaps it in. Without the script, the page shows the same content but does not
// refresh. The Go code works out the figures, and page.html alone decides which are shown and how they are labelled.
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
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

//go:embed page.html
var layout string

//go:embed page.css
var style template.CSS

//go:embed page.js
var script template.JS

var document = template.Must(template.New("page").Funcs(template.FuncMap{
	"brief": report.Brief, "count": report.Count, "compact": compact[uint64], "rate": compact[float64], "wait": milliseconds, "zone": zoneName,
	"first": first, "few": func() int { return report.MaxRows }, "many": func() int { return report.MaxLines }, "contains": slices.Contains[[]ids.Address],
	"style": func() template.CSS { return style }, "script": func() template.JS { return script },
}).Parse(layout))

// Source is the member whose page it is. See api.Store.
type Source interface {
	Summary(server ids.Address) report.Status
	Outline(focus report.Focus) report.Status
	Activity(of report.Subject) report.Activity
	BusiestGroups() []report.Usage
}

// New returns the page's handler. With ?tenant=N, ?group=N or ?server=ADDRESS, the page is about that subject.
// ?since= and ?until= narrow its events to a span of time.
func New(source Source) http.Handler {
	// Pages are rendered one at a time, so that any number of browsers take at most one core from lease renewals.
	var drawing sync.Mutex
	draw := func(query url.Values) []byte {
		drawing.Lock()
		defer drawing.Unlock()
		var html bytes.Buffer
		r := source.Summary("")
		opened := open(source, r, query)
		activity := source.Activity(opened.Subject)
		if opened.Subject.HasGroups() {
			activity.Top = activity.WithGroups(source.BusiestGroups(), opened.Subject, report.MaxRows)
		}
		if err := document.Execute(&html, newTemplateData(r, opened, activity, query)); err != nil {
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
	Alive int

	Rate, Wait  chart
	Zones       []zone
	BusiestRate uint64         // Of any server.
	Builds      map[string]int // How many processes run each version of the binary, or last ran it.
	AtRisk      []report.Group

	Typed  string // The text of the search field.
	Opened subject
	Top    report.Top

	Kinds  map[string]int // How many events there are of each kind. The empty kind stands for all.
	Kind   string         // The kind whose tab is chosen.
	Events []report.Run

	Since, Until string // The text of the fields for a span of time.
	Span         report.Span
	SpanProblem  string // Why that text is no span.
	Slowdowns    []report.Run
}

// excerpt is the first rows of a table.
type excerpt struct {
	Rows        any
	Total, Rest int
}

// first takes a slice of any type, because a template cannot call a generic function.
func first(limit int, rows any) excerpt {
	all := reflect.ValueOf(rows)
	shown := min(all.Len(), limit)
	return excerpt{all.Slice(0, shown).Interface(), all.Len(), all.Len() - shown}
}

// OutOf returns the excerpt of a table that has so many rows in all.
func (e excerpt) OutOf(total int) excerpt {
	return excerpt{e.Rows, total, max(total-(e.Total-e.Rest), 0)}
}

func newTemplateData(r report.Status, opened subject, a report.Activity, query url.Values) templateData {
	v := templateData{Status: r, Opened: opened, Top: a.First(report.MaxRows), Typed: query.Get("find"), Zones: zones(r.Servers), Builds: map[string]int{}}
	v.Opened.Usage = a.Own(opened.Subject)
	v.Rate = plot(a.Samples, opened.Failovers, r.Store.Time, func(s report.Sample) float64 { return s.Rate }, compact[float64])
	v.Wait = plot(a.Samples, opened.Failovers, r.Store.Time, func(s report.Sample) float64 { return s.LongestWaitMS }, milliseconds)
	for _, process := range r.Upgrade().Processes {
		v.Builds[cmp.Or(process.Build.Name, "unknown")]++
	}
	for _, z := range v.Zones {
		v.Alive, v.BusiestRate = v.Alive+z.Alive, max(v.BusiestRate, z.busiestRate)
	}
	v.AtRisk = report.WorstFirst(slices.DeleteFunc(slices.Clone(r.Groups), func(g report.Group) bool { return len(g.Risks) == 0 }))
	v.chooseSpan(query)
	a.Events, v.Slowdowns = v.Span.Of(a.Events), report.Runs(v.Span.Of(a.Slowdowns), false)
	v.Kinds, v.Events = map[string]int{"": len(a.Events)}, report.Runs(a.Events, true)
	for _, e := range a.Events {
		v.Kinds[e.Kind]++
	}
	if kind := query.Get("events"); kind != "" && v.Kinds[kind] > 0 {
		v.Kind, v.Events = kind, report.Runs(report.OfKinds(a.Events, kind), false)
	}
	return v
}

// chooseSpan reads ?since= and ?until=. If they make no span, the page shows all times.
func (v *templateData) chooseSpan(query url.Values) {
	v.Since, v.Until = query.Get("since"), query.Get("until")
	span, err := report.ParseSpan(v.Since, v.Until, v.Store.Time)
	v.Span = span
	if err != nil {
		v.SpanProblem = err.Error()
	}
}

type zone struct {
	Name              string
	Servers           []report.Server
	Alive             int
	Rate, busiestRate uint64
}

func zones(servers []report.Server) []zone {
	byName := map[string]zone{}
	for _, s := range servers {
		z := byName[s.Zone]
		if s.Alive {
			z.Alive++
		}
		z.Name, z.Servers = zoneName(s.Zone), append(z.Servers, s)
		z.Rate, z.busiestRate = z.Rate+s.Rate, max(z.busiestRate, s.Rate)
		byName[s.Zone] = z
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b zone) int { return cmp.Compare(a.Name, b.Name) })
}

func zoneName(zone string) string { return cmp.Or(zone, "no zone") }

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
