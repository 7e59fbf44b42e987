package listing

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// scattered returns a status whose tenants are so far apart, and are dealt at random to all but the first and last of 50 groups.
func scattered(tenants int, apart ids.TenantID) (status report.Status, rows []report.Tenant) {
	const odd = `s:"],"unlisted_tenants":1`
	random := rand.New(rand.NewPCG(1, 1))
	for id := range ids.GroupID(50) {
		status.Groups = append(status.Groups, report.Group{ID: id + 1, Primary: odd})
	}
	status.Offsets = []report.Offset{{Tenant: apart, OffsetMS: 5000}}
	for n := range ids.TenantID(tenants) {
		g, id := &status.Groups[1+random.IntN(48)], (n+1)*apart
		g.Tenants, rows = append(g.Tenants, id), append(rows, report.Tenant{ID: id, Group: g.ID, Primary: odd, OffsetMS: status.OffsetOf(id).OffsetMS})
	}
	status.Diagnose()
	return status, report.OrEmpty(rows)
}

func pagesOf(status report.Status) (pages []*tsov1.ListResponse) {
	assert.NoError(Send(status, true, func(page *tsov1.ListResponse) error {
		pages = append(pages, proto.CloneOf(page))
		return nil
	}))
	return pages
}

func receiveAll(pages []*tsov1.ListResponse, end error) (*Listing, error) {
	return Receive(true, func() (page *tsov1.ListResponse, _ error) {
		if len(pages) == 0 {
			return nil, end
		}
		page, pages = pages[0], pages[1:]
		return page, nil
	})
}

func printed(write func(io.Writer) error) string {
	var out bytes.Buffer
	assert.NoError(write(&out))
	return out.String()
}

func tableOf(rows []report.Tenant) string {
	if len(rows) == 0 {
		return "There are no tenants to list."
	}
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprint(w, "TENANT\tGROUP\tPRIMARY\tADVANCED BY")
	for _, row := range rows {
		fmt.Fprintf(w, "\n%d\t%d\t%s\t%s", row.ID, row.Group, row.Primary, map[uint64]string{0: "-", 5000: "5s"}[row.OffsetMS])
	}
	w.Flush()
	return text.String()
}

func TestAListingPrintsWhatTheWholeStatusWould(t *testing.T) {
	for _, tenants := range []int{0, 1, pageTenants, pageTenants + 1, 3 * pageTenants} {
		status, rows := scattered(tenants, 1<<40) // The later IDs are strings in JSON.
		for _, l := range []*Listing{Of(status), assert.Must(receiveAll(pagesOf(status), io.EOF))} {
			for want, got := range map[string]string{
				string(assert.Must(json.Marshal(status))):                          printed(func(w io.Writer) error { return l.WriteJSON(w, l.Status, l.Groups) }),
				string(assert.Must(json.Marshal(map[string]any{"tenants": rows}))): printed(l.WriteTenantsJSON),
				tableOf(rows): printed(l.WriteTenantsTable),
			} {
				if got != want {
					t.Errorf("with %d tenants it printed:\n%.600s\nwant:\n%.600s", tenants, got, want)
				}
			}
		}
	}
}

func TestALongListingIsKeptInAFileThatHasNoName(t *testing.T) {
	const tenants = 4 * maxHeldBytes / 8
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	var status report.Status
	for id := range ids.GroupID(30) {
		g := report.Group{ID: id + 1, Tenants: make([]ids.TenantID, tenants/30)}
		for i := range g.Tenants {
			g.Tenants[i] = ids.TenantID(30*i+int(g.ID)) * (math.MaxUint64 / tenants)
		}
		status.Groups = append(status.Groups, g)
	}
	status.Diagnose()
	pages, before := pagesOf(status), liveBytes()
	l := assert.Must(receiveAll(pages, io.EOF))
	defer l.Close()
	if grown := liveBytes() - before; grown > 3*maxHeldBytes/2 {
		t.Errorf("the listing holds %d bytes", grown)
	}
	if largest := slices.Max(report.List(pages, func(p *tsov1.ListResponse) int { return proto.Size(p) })); largest > pageBytes+16 {
		t.Errorf("a page has %d bytes", largest)
	}
	if !reflect.DeepEqual(assert.Must(l.Load()).Groups, status.Groups) || len(assert.Must(os.ReadDir(dir))) > 0 {
		t.Error("the tenants have changed, or a file is left")
	}

	t.Setenv("TMPDIR", filepath.Join(dir, "missing")) // As in the shipped pods, whose root is read-only.
	if l, err := receiveAll(pages, io.EOF); err != nil || !reflect.DeepEqual(assert.Must(l.Load()).Groups, status.Groups) {
		t.Errorf("with no room for a file, the tenants are not all there: %v", err)
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAListingThatLacksAPageIsRefused(t *testing.T) {
	status, _ := scattered(3*pageTenants, 1)
	pages := pagesOf(status)
	for kept := range pages {
		for _, end := range []error{io.EOF, errors.New("the member has died")} {
			if _, err := receiveAll(pages[:kept], end); err == nil {
				t.Errorf("%d pages of %d, and then %v, were taken for a listing", kept, len(pages), end)
			}
		}
	}
}
