// Package browser watches a real cluster's status page in a real browser.
package browser

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/built"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

const patience = time.Minute

// The page is loaded once, from a follower, and must keep up by itself from then on.
func TestThePageFollowsAnOutageWithoutBeingReloaded(t *testing.T) {
	tab := openTab(t)
	c, status := startCluster(t, 6)
	follower := slices.DeleteFunc(c.Members(), func(p *cluster.Process) bool { return p.Address == status.Store.Leader })[0]
	primary := c.Process(status.GroupOf(7).Primary)

	tab.do(chromedp.Navigate("http://" + follower.Address + "/"))
	tab.shows("h1", "All is well")
	tab.shows("#verdict", "40000 tenants")
	tab.shows(".zone:last-child", "zone-3")
	go func() {
		for t.Context().Err() == nil {
			c.Run(t.Context(), "get", "8")
			time.Sleep(200 * time.Millisecond)
		}
	}()
	tab.await("a rate is shown", `parseFloat(document.querySelector(".chart output").textContent) > 0`)

	tab.do(chromedp.SendKeys("form input", "7"))
	tab.shows("#answer", "Tenant 7 is in group 7, which is served by "+primary.Address)
	tab.shows(".found", primary.Address)

	// The move is sealed, and then waits for a primary that will never confirm it.
	primary.Pause()
	go c.Run(t.Context(), "tenant", "move", "7", "--to", "8")
	tab.shows("#transfers", "move tenant 7 of group 7 into group 8")
	tab.shows("#failovers", primary.Address)
	tab.shows(".zone .down", primary.Address)
	tab.shows("#answer", "Tenant 7 is in group 8")
	tab.await("the field has kept its text and its focus", `document.activeElement.value === "7"`)
	tab.do(chromedp.SendKeys(`input[name="until"]`, "2d"))
	tab.shows("#events h2", "Tenant 7 before ")
	tab.shows("#events", "None.")

	for _, server := range c.Servers() {
		server.Kill()
	}
	tab.shows("h1", "40000 tenants waiting for a primary")
	tab.shows("#risks", "no live primary")
	tab.await("nothing was fetched from elsewhere", `performance.getEntriesByType("resource").every(r => r.name.startsWith(location.origin))`)

	follower.Kill()
	tab.await("the page owns up to being stale", `!document.getElementById("lost").hidden`)
}

func build(t *testing.T) string {
	binary, err := built.TSO(t.TempDir(), false)
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

func startCluster(t *testing.T, servers int) (*cluster.Cluster, cluster.Status) {
	binary := build(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// The longest lease leaves the page several refreshes in which to show a transfer that waits it out.
	c, err := cluster.Start(ctx, cluster.Config{Binary: binary, Servers: servers, Zones: 3, Lease: lease.Max})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	if err := c.Init(ctx, 2000, 40_000); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Run(ctx, "group", "pin", "7", "8"); err != nil {
		t.Fatal(err)
	}
	status, err := c.Status(ctx)
	if err != nil {
		t.Fatal(err)
	}
	return c, status
}

type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, further ...chromedp.ExecAllocatorOption) tab {
	path, err := exec.LookPath("chromium")
	if err != nil {
		lacking.Skip(t, "the status page is not tested: there is no `chromium` on the PATH (on Debian: apt-get install chromium)")
	}
	// Its sandbox refuses to run as root, and it is shown only our own page.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.WSURLReadTimeout(patience))
	browser, closeBrowser := chromedp.NewExecAllocator(context.Background(), append(options, further...)...)
	ctx, closeTab := chromedp.NewContext(browser)
	console := chromedp.Console(ctx)
	heard := make(chan struct{})
	go func() {
		defer close(heard)
		for message, err := range console {
			if err != nil {
				return
			} else if message.Type == chromedp.ConsoleException {
				t.Errorf("the page's script failed: %s", message.Text)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		closeBrowser()
		<-heard
	})
	return tab{t, ctx}
}

func (b tab) do(action chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, action); err != nil {
		b.t.Fatal(err)
	}
}

func (b tab) shows(selector, text string) {
	b.t.Helper()
	b.await(fmt.Sprintf("%s shows %q", selector, text), fmt.Sprintf(`document.querySelector(%q)?.innerText.includes(%q)`, selector, text))
}

func (b tab) await(what, condition string) {
	b.t.Helper()
	poll := chromedp.Poll[chromedp.Void](condition, chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(patience))
	if err := chromedp.Do(b.ctx, poll); err != nil {
		text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.body.innerText`))
		b.t.Fatalf("waiting until %s: %v\nthe page reads:\n%s", what, err, text)
	}
}
