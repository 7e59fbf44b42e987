package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
	"unicode"

	"google.golang.org/grpc"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	// MaxTop is how many of the busiest tenants are known for certain.
	MaxTop = msg.BusiestTenants

	// A primary reports once a second, and a tenant that it has just been asked about is in one of the next two reports.
	measureTimeout = 3 * time.Second
	measurePause   = 100 * time.Millisecond

	eventHeader = "WHEN (UTC)\tKIND\tBY\tWHAT"
)

// Subject is one tenant, one group or one server. The zero Subject is the whole cluster.
type Subject struct {
	Tenant, Group uint64
	Server        string
}

// Activity is what a subject has been doing, and what has been done to it.
type Activity struct {
	Top
	Events  []Event // Newest first.
	Samples []*tsov1.Sample
}

// Top is the load of a subject and of its parts over the last five seconds, busiest first.
type Top struct {
	Tenants []Usage `json:"tenants"`
	Groups  []Usage `json:"groups"`
	Servers []Usage `json:"servers"`
}

// Usage is the load of one tenant, group or server. Waits are those inside the server.
type Usage struct {
	Tenant uint64 `json:"tenant,omitempty"`
	Group  uint64 `json:"group,omitempty"`
	Server string `json:"server"` // The server itself, or the primary.

	Rate          float64 `json:"rate"`             // Requests a second.
	Values        float64 `json:"values,omitempty"` // Timestamps a second. Known only for a tenant.
	LongestWaitMS float64 `json:"longest_wait_ms"`
	Refused       uint64  `json:"refused"`
}

// Event is one entry of the cluster's history. The fields are those of the Admin service's Event.
type Event struct {
	Number  uint64    `json:"number"`
	Time    time.Time `json:"time"`
	Kind    string    `json:"kind"`
	What    string    `json:"what"`
	Result  string    `json:"result,omitempty"`
	Reason  string    `json:"reason,omitempty"`
	By      string    `json:"by,omitempty"`
	From    string    `json:"from,omitempty"`
	Key     string    `json:"key,omitempty"`
	Tenants []uint64  `json:"tenants"`
	Groups  []uint64  `json:"groups"`
	Servers []string  `json:"servers"`
}

// Activity returns the leader's account of a subject. If no leader answers, Activity returns any member's.
func (c Client) Activity(ctx context.Context, of Subject) (Activity, error) {
	seen, err := preferLeader(ctx, c, func(ctx context.Context, member tsov1.AdminClient, leaderOnly bool) (*tsov1.ActivityResponse, error) {
		req := of.Request()
		req.LeaderOnly = leaderOnly
		return member.Activity(ctx, req, grpc.MaxCallRecvMsgSize(MaxResponseBytes))
	})
	if err != nil {
		return Activity{}, err
	}
	return NewActivity(seen), nil
}

// Measure is Activity, but waits a moment for the first figures of a tenant, or a group's tenants, that were not being reported.
func (c Client) Measure(ctx context.Context, of Subject) (Activity, error) {
	for began := time.Now(); ; time.Sleep(measurePause) {
		a, err := c.Activity(ctx, of)
		if err != nil || len(a.Tenants) > 0 || of.Tenant == 0 && of.Group == 0 || time.Since(began) > measureTimeout {
			return a, err
		}
	}
}

// Request returns the Admin service's request for the subject's activity.
func (s Subject) Request() *tsov1.ActivityRequest {
	return &tsov1.ActivityRequest{Tenant: s.Tenant, Group: s.Group, Server: s.Server}
}

// NewActivity converts the Admin service's response.
func NewActivity(p *tsov1.ActivityResponse) Activity {
	usage := func(u *tsov1.Usage) Usage {
		return Usage{u.Tenant, u.Group, u.Server, tenths(u.Rate), tenths(u.Values), tenths(float64(u.LongestParkedUs) / 1000), u.Refused}
	}
	return Activity{
		Top:     Top{list(p.Tenants, usage), list(p.Groups, usage), list(p.Servers, usage)},
		Samples: p.Samples,
		Events:  list(p.Events, newEvent),
	}
}

func newEvent(p *tsov1.Event) Event {
	e := Event{
		Number: p.Number, Time: time.UnixMilli(p.UnixMs).UTC(), Kind: p.Kind, What: p.What, Result: p.Result, Reason: p.Reason, By: p.By, From: p.From,
		Tenants: orEmpty(p.Tenants), Groups: orEmpty(p.Groups), Servers: orEmpty(p.Servers),
	}
	if p.Key != 0 {
		e.Key = ids.KeyID(p.Key).String()
	}
	return e
}

func tenths(n float64) float64 { return math.Round(10*n) / 10 }

// Own returns the usage of the subject that t describes, or nil if there are no recent figures for the subject.
func (t Top) Own(of Subject) *Usage {
	own := t.Servers
	if of.Tenant != 0 {
		own = t.Tenants
	} else if of.Group != 0 {
		own = t.Groups
	}
	if len(own) == 0 {
		return nil
	}
	return &own[0]
}

// First returns the first rows of each list.
func (t Top) First(rows int) Top {
	return Top{t.Tenants[:min(len(t.Tenants), rows)], t.Groups[:min(len(t.Groups), rows)], t.Servers[:min(len(t.Servers), rows)]}
}

// Text formats the lists for a person.
func (t Top) Text() string {
	if len(t.Tenants)+len(t.Groups)+len(t.Servers) == 0 {
		return "No server has reported any such load in the last 5 s."
	}
	return aligned(func(w io.Writer) {
		const figures = "REQUESTS/S\tLONGEST WAIT\tREFUSED"
		fmt.Fprintln(w, "Over the last 5 s. Waits are those inside a server.")
		table(w, "TENANT\tGROUP\tPRIMARY\tTIMESTAMPS/S\t"+figures, t.Tenants, 0, func(u Usage) string {
			return fmt.Sprintf("%d\t%d\t%s\t%s\t%s", u.Tenant, u.Group, u.Server, perSecond(u.Values), u.figures())
		})
		table(w, "GROUP\tPRIMARY\t"+figures, t.Groups, 0, func(u Usage) string { return fmt.Sprintf("%d\t%s\t%s", u.Group, u.Server, u.figures()) })
		table(w, "SERVER\t"+figures, t.Servers, 0, func(u Usage) string { return u.Server + "\t" + u.figures() })
	})
}

func (u Usage) figures() string {
	return fmt.Sprintf("%s\t%gms\t%d", perSecond(u.Rate), u.LongestWaitMS, u.Refused)
}

func perSecond(rate float64) string {
	if rate < 10 {
		return fmt.Sprint(rate)
	}
	return fmt.Sprintf("%.0f", rate)
}

// EventsText formats events for a person, one to a line.
func EventsText(events []Event) string {
	return wholeTable("There are no such events.", eventHeader, events, Event.row)
}

func (e Event) row() string {
	what := e.What
	if e.Result != "" {
		what += ": " + e.Result
	}
	if e.Reason != "" {
		what += " (" + e.Reason + ")"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s", e.Time.Format(time.DateTime), e.Kind, printable(cmp.Or(e.By, "-")), printable(what))
}

// printable keeps a command's arguments from forging a line of the history, or from controlling the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, text)
}
