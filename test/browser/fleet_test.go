package browser

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

var (
	// -pictures has no gain to measure, and is off because a test should leave no files. Turn it on after a change to
	// the page, to renew the documents' pictures. No journal entry covers it.
	pictures = flag.String("pictures", "", "a directory for a picture of each view; docs/images/status-page.png is one")
	linger   = flag.Duration("linger", 0, "how long to let the charts fill before each picture")
)

// An operator starts from the busiest tenant, and clicks through to its group and its server, in a fleet of 60 servers,
// 2,000 groups and 40,000 tenants.
func TestAnOperatorFindsWhoIsBusyAndWhoDidWhat(t *testing.T) {
	if testing.Short() {
		t.Skip("a long test")
	}
	const busiest, quiet = 42, 39_999
	tab := openTab(t)
	c, status := startCluster(t, 60)
	run := func(args ...string) {
		t.Helper()
		if _, err := c.Run(t.Context(), args...); err != nil {
			t.Fatal(err)
		}
	}
	run("group", "pin", "42", "1999")
	client, err := tso.Dial(t.Context(), c.Store())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.2, 1, 30_000)
	go keepAsking(t.Context(), client, time.Millisecond, func() uint64 { return (busiest-1+zipf.Uint64()*7919)%(quiet-1) + 1 })
	go keepAsking(t.Context(), client, 200*time.Millisecond, func() uint64 { return quiet })

	follower := slices.DeleteFunc(c.Members(), func(p *cluster.Process) bool { return p.Address == status.Store.Leader })[0]
	tab.do(chromedp.EmulateViewport(1440, 900))
	tab.do(chromedp.Navigate("http://" + follower.Address + "/"))
	tab.await("every server has a tile", `document.querySelectorAll(".zone li").length === 60`)
	tab.await("the busiest tenant leads its table", `document.querySelector("#busiest-tenants td")?.innerText === "42"`)
	tab.await("its group leads the next", `document.querySelector("#busiest-groups td")?.innerText === "42"`)
	tab.shows("#builds", "\t64")

	run("tenant", "move", "2042", "--to", "8")
	c.Run(t.Context(), "group", "merge", "7", "--into", "9999")
	tab.shows("#events", "move tenants 2042 --to 8 done")
	tab.shows("#events", "there is no group 9999")
	time.Sleep(*linger)
	lost := c.Process(status.Group(busiest).Primary)
	lost.Kill()
	tab.click(`#events nav a[href*="failover"]`)
	tab.shows("#events", lost.Address+" failed, as primary of")
	tab.click("#home")
	tab.shows(".zone .down", lost.Address)
	tab.picture("cluster")

	tab.click(`#busiest-tenants a[href="?tenant=42"]`)
	tab.shows("#answer h2", "Tenant 42")
	tab.shows("#events", lost.Address+" failed")
	tab.await("the tenant's rate is shown", `parseFloat(document.querySelector("#answer dd").innerText) > 0`)
	tab.picture("tenant")

	tab.click(`#answer a[href="?group=42"]`)
	tab.shows("#answer h2", "Group 42")
	tab.shows("#group-members", "primary")
	tab.shows("#events", "move tenant 2042 from group 42 to group 8")
	tab.await("the group's tenants are listed", `document.querySelectorAll("#parts a").length === 19`)
	tab.picture("group")

	tab.click("#group-members a")
	tab.shows("#answer h2", "Server 127.0.0.1:")
	tab.await("the server's busiest tenant is shown", `document.querySelector("#busiest-tenants td")?.innerText === "42"`)
	tab.picture("server")

	tab.do(chromedp.SendKeys("form input", fmt.Sprint(quiet)))
	tab.shows("#answer h2", "Tenant 39999")
	tab.await("a quiet tenant's own rate is shown", `parseFloat(document.querySelector("#answer dd").innerText) > 0`)
	tab.shows("#answer", "longest wait")
	tab.await("the page is small", `performance.getEntriesByType("resource").every(r => r.decodedBodySize < 100_000)`)
}

// keepAsking begins a call for the next tenant at each interval, until ctx ends. It skips a turn while many calls wait.
func keepAsking(ctx context.Context, client *tso.Client, interval time.Duration, next func() uint64) {
	waiting := make(chan struct{}, 256)
	for ; ctx.Err() == nil; time.Sleep(interval) {
		select {
		case waiting <- struct{}{}:
			tenant := tso.TenantID(next())
			go func() {
				client.Next(ctx, tenant)
				<-waiting
			}()
		default:
		}
	}
}

// click follows a link, once the page has it, and waits for the new page.
func (b tab) click(selector string) {
	b.t.Helper()
	link := fmt.Sprintf("document.querySelector(%q)", selector)
	b.await(selector+" is there", "window.leaving = "+link+"?.href")
	b.do(chromedp.Evaluate[chromedp.Void]("void setTimeout(() => " + link + " ? " + link + ".click() : location.assign(leaving))"))
	for began := time.Now(); time.Since(began) < patience; time.Sleep(50 * time.Millisecond) {
		// Evaluating fails while the old page is being replaced.
		arrived, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`!window.leaving && document.readyState === "complete"`))
		if err == nil && arrived {
			return
		}
	}
	b.t.Fatalf("a click on %s led nowhere", selector)
}

func (b tab) picture(name string) {
	b.t.Helper()
	if *pictures == "" {
		return
	}
	time.Sleep(*linger / 5)
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*pictures, name+".png"), png, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
